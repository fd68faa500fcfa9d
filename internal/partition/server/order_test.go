package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/test/must"
)

var orderedRow = keys.AppendRow([]byte("perth"), "17")

// writing locks orderedRow, and gives it a value.
func writing(value string) func(partition.Tx) string {
	return func(tx partition.Tx) string {
		tx.Lock(orderedRow)
		tx.Put(orderedRow, partition.Row{Value: []byte(value)})
		return ""
	}
}

// inspecting is a command that may write, and only looks at orderedRow, as one does whose condition fails.
func inspecting(tx partition.Tx) string {
	tx.Lock(orderedRow)
	return getting(orderedRow, time.Time{})(tx)
}

func scanningOrderedRow(tx partition.Tx) string {
	rows := tx.Scan(keys.Interval{Start: orderedRow})
	if rows.Next() {
		return string(rows.Row().Value)
	}
	return ""
}

// laterRequest is invoked after an older write has been given up on. It returns the value that orderedRow then has for good.
type laterRequest func(*bench, *Range) (string, error)

func laterCommand(effect partition.Effect, key []byte, run func(partition.Tx) string, leaves string) laterRequest {
	return func(b *bench, r *Range) (string, error) {
		got, err := b.start(r, effect, key, 5*time.Second, run)()
		return got + leaves, err
	}
}

// An old write, with a second to live, is somewhere on its way when every machine but one replica is paused for a minute.
// A later request comes first after the pause. Whatever that shows or writes must be the row's value for good.
func TestNoOverdueWriteTakesEffectBehindALaterRequestToItsKey(t *testing.T) {
	const runsFor, awayFor = 200 * time.Millisecond, 600 * time.Millisecond
	slowly := func(tx partition.Tx) string {
		time.Sleep(runsFor)
		return writing("old")(tx)
	}
	type oldWrite struct {
		key    []byte
		run    func(partition.Tx) string
		before time.Duration // It arrives so long before the pause,
		after  time.Duration // or so long after the later request,
		last   bool          // or as soon as that has been answered.
	}
	olds := map[string]oldWrite{
		"running":                       {key: orderedRow, run: slowly, before: 10 * time.Millisecond},
		"pending":                       {key: orderedRow, run: writing("old"), before: 10 * time.Millisecond},
		"just behind":                   {key: orderedRow, run: writing("old"), after: time.Millisecond},
		"in a socket":                   {key: orderedRow, run: writing("old"), last: true},
		"running on another key":        {key: hullRow, run: slowly, before: 10 * time.Millisecond},
		"running again for another key": {key: hullRow, run: slowly, before: 2*runsFor - 10*time.Millisecond},
		"pending on another key":        {key: hullRow, run: writing("old"), before: 10 * time.Millisecond},
		"just behind, on another key":   {key: hullRow, run: writing("old"), after: time.Millisecond},
	}
	laters := map[string]laterRequest{
		"a write":                      laterCommand(partition.Writes, orderedRow, writing("new"), "new"),
		"a write from another key":     laterCommand(partition.Writes, leithRow, writing("new"), "new"),
		"a refused write":              laterCommand(partition.Writes, orderedRow, inspecting, ""),
		"a write that looks elsewhere": laterCommand(partition.Writes, leithRow, inspecting, ""),
		"a read":                       laterCommand(partition.Reads, orderedRow, getting(orderedRow, time.Time{}), ""),
		"a scan":                       laterCommand(partition.Reads, leithRow, scanningOrderedRow, ""),
		"a read by stamps":             func(b *bench, r *Range) (string, error) { return b.readByStamps(r, orderedRow) },
	}
	isRead := func(what string) bool { return !strings.Contains(what, "write") }
	try := func(b *bench, r *Range, pause func(time.Duration, ...string), old oldWrite, later laterRequest, away []string) {
		b.slowDisks(50 * time.Millisecond)
		sent := b.server.readClock()
		send := func() { b.startAs(r, sent, partition.Writes, old.key, time.Second, old.run) }
		if old.before > 0 {
			send()
			time.Sleep(old.before)
		}
		pause(time.Minute, "c")
		if len(away) == 2 { // Either may be heard first when they are back.
			pause(time.Minute, "b")
		}
		// The replica that ran is heard last. The manager, which was paused too, confirms reads meanwhile.
		b.network.SetLatency(func(from, _ string) time.Duration { return map[string]time.Duration{"c": 20 * time.Millisecond}[from] })
		for _, addr := range away {
			b.network.Isolate(addr)
		}
		time.AfterFunc(awayFor, b.network.Heal)
		if old.after > 0 {
			time.AfterFunc(old.after, send)
		}
		want, err := later(b, r)
		for tries := 0; err != nil && rpc.NotApplied(err) && tries < 3; tries++ { // A router sends it again.
			want, err = later(b, r)
		}
		b.must(err)
		if old.last {
			send()
		}
		time.Sleep(3 * time.Second)
		if got, err := b.start(r, partition.Reads, orderedRow, time.Second, getting(orderedRow, time.Time{}))(); got != want || err != nil {
			b.Errorf("the later request left %q, and then the row had %q, %v", want, got, err)
		}
	}
	for where, old := range olds {
		for what, later := range laters {
			for _, away := range [][]string{nil, {"c"}, {"b", "c"}} {
				if len(away) == 1 && isRead(what) && !old.last {
					continue // Such a read goes on with two racks, and so meets only machines that were paused.
				}
				t.Run(fmt.Sprintf("%s/%s/away=%v", where, what, away), func(t *testing.T) {
					t.Parallel()
					withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
						try(b, r, pause, old, later, away)
					})
				})
			}
		}
	}
}

// The owner's clock has been ejected, and is an hour ahead of all others. Only the owner is then paused.
func TestAnOwnerWhoseClockIsEjectedTakesNoOverdueWriteBehindALaterRequest(t *testing.T) {
	for what, later := range map[string]laterRequest{
		"a write":          laterCommand(partition.Writes, orderedRow, writing("new"), "new"),
		"a read by stamps": func(b *bench, r *Range) (string, error) { return b.readByStamps(r, orderedRow) },
	} {
		for where, pending := range map[string]bool{"pending": true, "in a socket": false} {
			t.Run(where+"/"+what, func(t *testing.T) {
				withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
					b.server.deadlines.Eject(true)
					b.leads[serverAddr].Add(int64(time.Hour))
					b.must(b.putAs(r, b.server.readClock()))
					b.slowDisks(50 * time.Millisecond)
					sent := b.server.readClock()
					send := func() { b.startAs(r, sent, partition.Writes, orderedRow, time.Second, writing("old")) }
					if pending {
						send()
						time.Sleep(10 * time.Millisecond)
					}
					pause(time.Minute, "b", "c")
					want, err := later(b, r)
					if rpc.CodeOf(err) == rpc.Expired { // A router sends it again.
						want, err = later(b, r)
					}
					b.must(err)
					if !pending {
						send()
					}
					time.Sleep(3 * time.Second)
					if got, err := b.start(r, partition.Reads, orderedRow, time.Second, getting(orderedRow, time.Time{}))(); got != want || err != nil {
						b.Errorf("the later request left %q, and then the row had %q, %v", want, got, err)
					}
				})
			})
		}
	}
}

// sendRead sends partition.Read, with the group of these nodes.
func (b *bench) sendRead(r *Range, nodes []rpc.Node, key []byte, run func(partition.Tx, partition.Request) ([]byte, error)) ([]byte, *partition.Refusal, partition.Confirmation, error) {
	var asked stamps.Group
	if len(nodes) > 0 {
		var ids []string
		for _, node := range nodes {
			ids = append(ids, node.ID)
		}
		asked = stamps.GroupOf(ids)
	}
	envelope := partition.Envelope{
		Assignment: r.assignment, Op: b.register(partition.Reads, run), Attempt: partition.Attempt{Timeout: 5 * time.Second}, Request: partition.Request{Key: key},
	}
	body, err := b.endpoints[serverAddr].Peer(serverAddr).Call(b.Context(), partition.Read, envelope.AppendHead(partition.AppendGroup(nil, asked)), nil)
	if err != nil {
		return nil, nil, partition.Confirmation{}, err
	}
	return partition.ParseConfirmed(body)
}

// readByStamps plays a router on the owner's machine, which asks for the stamps only once it has the owner's answer.
func (b *bench) readByStamps(r *Range, key []byte) (string, error) {
	get := func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		return []byte(getting(key, time.Time{})(tx)), nil
	}
	nodes := r.Log.ProofNodes()
	reply, _, c, err := b.sendRead(r, nodes, key, get)
	if err != nil || c.Proof == 0 {
		return string(reply), err
	}
	read, front := stamps.Begin(len(nodes), 0), b.endpoints[serverAddr]
	for _, node := range nodes {
		stamp, _ := front.Peer(node.Addr).Call(b.Context(), stream.ReadStamp, nil, nil) // A failure is no stamp.
		read.Stamped(stamps.Parse(stamp), b.endpoints[node.Addr].Clock().Now())
	}
	if read.Decide(c.Proof, c.RanAt, 0) != stamps.Accept {
		reply, _, _, err = b.sendRead(r, nil, key, get)
	}
	return string(reply), err
}

// withDistantReplicas runs a test on a log whose replicas are a round trip away, and whose disks take no time.
func withDistantReplicas(t *testing.T, test func(b *bench, r *Range, roundTrips func(func()) int)) {
	const roundTrip = 10 * time.Millisecond
	withBench(t, 0, trueTime, func(b *bench) {
		b.slowDisks(0)
		b.network.SetLatency(func(_, _ string) time.Duration { return roundTrip / 2 })
		r := b.open()
		for range 20 { // The log learns how long to wait for a replica.
			must.Get(b.start(r, partition.Reads, leithRow, time.Second, scanning)())
			b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) }))
		}
		b.must(b.putAs(r, b.server.readClock()))
		time.Sleep(time.Minute)
		test(b, r, func(f func()) int {
			began := time.Now()
			f()
			return int((time.Since(began) + roundTrip/2) / roundTrip)
		})
	})
}

func TestHowManyRoundTripsToTheReplicasAWriteTakes(t *testing.T) {
	withDistantReplicas(t, func(b *bench, r *Range, roundTrips func(func()) int) {
		expect := func(what string, want int, key []byte, run func(partition.Tx) string) {
			if got := roundTrips(func() { must.Get(b.start(r, partition.Writes, key, time.Second, run)()) }); got != want {
				b.Errorf("%s took %d, and not %d", what, got, want)
			}
		}
		expect("a write", 2, orderedRow, writing("new"))
		expect("the same client's next", 2, orderedRow, writing("new"))
		expect("a refused write", 2, orderedRow, inspecting)
		expect("a write beyond its key", 3, leithRow, writing("new"))
		other := b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
		expect("a write beside one to another key", 2, orderedRow, writing("new"))
		must.Get(other())
		other = b.start(r, partition.Writes, orderedRow, time.Second, writing("old"))
		expect("a write beside one to its own key", 2, orderedRow, writing("new"))
		must.Get(other())
	})
}

func TestAnOwnerAnswersAtOnceOnlyAReadThatNamesItsReplicas(t *testing.T) {
	long := string(make([]byte, 2*partition.LongReplyBytes))
	withDistantReplicas(t, func(b *bench, r *Range, roundTrips func(func()) int) {
		// The idle log has moved to a new extent. A router's first read learns its nodes, and the owner their stamps.
		_, _, first, err := b.sendRead(r, nil, leithRow, func(partition.Tx, partition.Request) ([]byte, error) { return nil, nil })
		b.must(err)
		replicas := first.Replicas
		for name, nodes := range map[string][]rpc.Node{"its replicas": replicas, "too few": replicas[1:], "none": nil} {
			for _, want := range []string{"", "short", long, "refused"} {
				stamped := len(nodes) == len(replicas)
				took := roundTrips(func() {
					reply, refusal, c, err := b.sendRead(r, nodes, leithRow, func(partition.Tx, partition.Request) ([]byte, error) {
						if want == "refused" {
							return nil, &partition.Refusal{Code: want}
						}
						return []byte(want), nil
					})
					b.must(err)
					if refusal != nil {
						reply = []byte(refusal.Code)
					}
					if string(reply) != want || (refusal != nil) != (want == "refused") || (c.Proof != 0) != stamped || !stamped && len(c.Replicas) != len(replicas) {
						b.Errorf("naming %s: got %d bytes of %d, %v, %+v", name, len(reply), len(want), refusal, c)
					}
				})
				if (took == 0) != stamped || took > 1 {
					b.Errorf("naming %s: it took %d round trips", name, took)
				}
			}
		}
	})
}

func TestAWriteSentAsAReadIsRefused(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		op := b.register(partition.Writes, func(tx partition.Tx, _ partition.Request) ([]byte, error) { return []byte(putting(leithRow)(tx)), nil })
		envelope := partition.Envelope{Assignment: r.assignment, Op: op, Attempt: b.server.readClock().Attempt(0, time.Second), Request: partition.Request{Key: leithRow}}
		_, err := b.endpoints[serverAddr].Peer(serverAddr).Call(b.Context(), partition.Read, envelope.AppendHead(partition.AppendGroup(nil, 0)), nil)
		if rpc.CodeOf(err) != rpc.Invalid || r.commits.lastApplied() != 0 {
			b.Errorf("got %v, and %d records", err, r.commits.lastApplied())
		}
	})
}
