package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"

	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
)

// TestStories runs each script in testdata on real extent nodes and a real stream manager, in
// virtual time. After a change of behaviour, run it with -rewrite and review the difference.
//
//	cluster a b c ...    starts nodes, each in a rack of its own
//	open a               takes the set over on that node, and shows what it replays
//	append r1 r2 ...     appends records one by one, waiting for each
//	append-large 5000    appends one of that many KiB
//	send r1 r2 ...       appends them without waiting
//	await                waits for all that was sent
//	read                 has the owner confirmed, as an owner does after a read
//	stamps e             compares the owner's proof with the stamps that this node hears, as a router does
//	blob, table          writes one, and reads it back
//	reread a             reads the last of those again, from that node
//	avoided a            shows whose replicas that node reads last
//	garble a b           flips a bit of it on those nodes' disks
//	roll                 does to the log what a checkpoint does
//	checkpoint           is roll, and drops the records so far
//	extents              shows the manager's record of the set's logs
//	counts               shows the owner's hedges, and the extents that it gave up
//	slow-disk b 100ms    and cold-disk b, stall b, kill b, restart b, cut a b, delay b 60ms, heal, wait 1s
//
// A command may end in on=a, to be run by an earlier owner, and within=10ms, to bound its time.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
			defer stop()
			s := &story{cluster: newCluster(ctx, t), owners: map[string]*owner{}}
			datadriven.RunTest(t, path, s.run)
		})
	})
}

// timeout is how long a story waits before it says that something has not happened.
const timeout = 3 * time.Second

type story struct {
	*cluster
	owners map[string]*owner // By node.
	latest string
	epoch  stream.Epoch

	span    stream.Span // Of the last blob or table.
	payload []byte
}

type owner struct {
	set     *Set
	log     *Log
	blobs   *BlobWriter
	sent    uint64
	durable atomic.Uint64
}

func (s *story) run(_ *testing.T, d *datadriven.TestData) string {
	var words []string
	on, within := s.latest, time.Hour
	for _, arg := range d.CmdArgs {
		switch arg.Key {
		case "on":
			on = arg.Vals[0]
		case "within":
			within = s.duration(arg.Vals[0])
		default:
			words = append(words, arg.Key)
		}
	}
	began := time.Now()
	output := s.do(d.Cmd, words, s.owners[on])
	if took := time.Since(began); took > within {
		output += fmt.Sprintf(", but it took %v", took)
	}
	return output
}

func (s *story) do(command string, words []string, o *owner) string {
	switch command {
	case "open":
		return s.open(words[0])
	case "append":
		for _, record := range words {
			o.send(record)
			o.await()
		}
		return o.await()
	case "append-large":
		kibibytes, err := strconv.Atoi(words[0])
		s.must(err)
		o.send(strings.Repeat("x", kibibytes<<10))
		return o.await()
	case "send":
		for _, record := range words {
			o.send(record)
			time.Sleep(2 * time.Millisecond) // Each is a batch of its own.
		}
	case "await":
		return o.await()
	case "read":
		return o.read()
	case "stamps":
		return o.compareStamps(s.ctx, s.nodes[words[0]].client.config.Endpoint)
	case "blob":
		return s.stored(o, 100<<10, o.blobs.Write)
	case "table":
		return s.stored(o, 8<<20, func(ctx context.Context, payload []byte) (stream.Span, error) {
			id, err := o.set.WriteTable(ctx, payload)
			return stream.Span{Extent: id, Length: int64(len(payload))}, err
		})
	case "reread":
		return s.reread(s.nodes[words[0]].client)
	case "avoided":
		return s.avoided(s.nodes[words[0]].client)
	case "garble":
		return s.garble(words)
	case "checkpoint":
		s.must(o.log.Roll(s.ctx))
		s.must(o.set.Commit(strconv.AppendUint(nil, o.sent, 10), o.log.Unneeded(o.sent)))
	case "roll":
		s.must(o.log.Roll(s.ctx))
		s.must(o.set.Commit([]byte("0"), nil))
	case "roll-without-commit":
		s.must(o.log.Roll(s.ctx))
	case "yield":
		last, err := o.set.Yield(o.log, o.blobs)
		s.must(err)
		_, err = stream.Commit.Call(s.ctx, o.set.client.config.Leader, last)
		s.must(err)
	case "appends":
		return fmt.Sprint(o.set.client.Stats().LogAppends)
	case "extents":
		return s.extents(o)
	case "counts":
		stats := o.set.client.Stats()
		return fmt.Sprintf("hedges: %d, extents given up: %d", stats.HedgedAppends, stats.LogSwitches)
	default:
		s.cluster.do(command, words)
	}
	return "ok"
}

func (s *story) open(node string) string {
	s.epoch++
	set, roots, err := s.nodes[node].client.Acquire(s.ctx, stream.Owner{Set: storySet, Epoch: s.epoch})
	s.must(err)
	covered, _ := strconv.ParseUint(string(bytes.Join(roots, nil)), 10, 64) // With no root, it is 0.
	o := &owner{set: set, blobs: set.OpenBlobs()}
	replayed := []string{"replayed:"}
	giveUp := time.AfterFunc(timeout, func() { set.end(context.DeadlineExceeded) })
	defer giveUp.Stop()
	o.log, _, err = set.ReplayLog(covered, func(record []byte) error {
		if len(record) >= 1<<10 {
			record = fmt.Appendf(nil, "(%d KiB of x)", bytes.Count(record, []byte("x"))>>10)
		}
		replayed = append(replayed, string(record))
		return nil
	})
	if err == nil {
		err = o.log.Secure(func(through uint64) { o.durable.Store(max(o.durable.Load(), through)) })
	}
	if err != nil {
		return "it does not open"
	}
	s.owners[node], s.latest = o, node
	return strings.Join(replayed, " ")
}

func (o *owner) send(record string) { o.sent = o.log.Append(nil, []byte(record)) }

func (o *owner) await() string {
	for began := time.Now(); o.durable.Load() < o.sent; time.Sleep(100 * time.Microsecond) {
		if time.Since(began) > timeout {
			return fmt.Sprintf("not durable; stuck: %t", o.log.Stuck())
		}
	}
	return "durable; the tail is on " + sorted(o.log.Replicas())
}

func (o *owner) read() string {
	manager, confirmed := o.set.client.config.Leader.(*countedLeader), make(chan error)
	before := manager.confirmations.Load()
	o.log.WhenConfirmed(func(_ bool, err error) { confirmed <- err })
	switch {
	case <-confirmed != nil:
		return "refused"
	case manager.confirmations.Load() == before:
		return "confirmed by replicas"
	}
	return "confirmed by the manager"
}

func (o *owner) compareStamps(ctx context.Context, router *rpc.Endpoint) string {
	var ids []string
	var heard stamps.Proof
	for _, node := range o.log.ProofNodes() {
		body, _ := node.Peer(router).Call(ctx, stream.ReadStamp, nil, nil) // A failure gives no stamp.
		ids, heard = append(ids, node.ID), heard.With(stamps.Parse(body))
	}
	switch proof, ok := o.log.Proof(stamps.GroupOf(ids)); {
	case !ok:
		return "the owner has no proof"
	case proof != heard:
		return "a stamp differs"
	}
	return "confirmed by the stamps of " + sorted(ids)
}

func (s *story) stored(o *owner, size int, write func(context.Context, []byte) (stream.Span, error)) string {
	payload := make([]byte, size)
	_, _ = rand.Read(payload) // It never fails.
	span, err := write(s.ctx, payload)
	s.must(err)
	s.span, s.payload = span, payload
	if outcome := s.reread(o.set.client); outcome != intact {
		return outcome
	}
	nodes := o.set.client.locations.get(span.Extent).nodes()
	if harmed := slices.DeleteFunc(nodes, func(node string) bool { return !s.harmed[node] }); len(harmed) > 0 {
		return "stored, with a replica on " + sorted(harmed)
	}
	return "stored on sound nodes"
}

const intact = "it is intact"

func (s *story) reread(reader *Client) string {
	switch got, err := reader.Read(s.ctx, nil, s.span, 0, s.span.Length); {
	case err != nil:
		return "the read fails"
	case !bytes.Equal(got, s.payload):
		return "the read gives other bytes"
	}
	return intact
}

func (s *story) avoided(reader *Client) string {
	avoided := []string{"avoided:"}
	for _, r := range reader.locations.get(s.span.Extent).replicas {
		if r.health.AvoidedUntil(health.Read) > reader.uptime() {
			avoided = append(avoided, r.node)
		}
	}
	return strings.Join(avoided, " ")
}

func (s *story) garble(nodes []string) string {
	start, garbled := s.payload[:64], 0
	for _, node := range nodes {
		if s.nodes[node].disk.Replace(start, append([]byte{start[0] ^ 1}, start[1:]...)) {
			garbled++
		}
	}
	return fmt.Sprint("good replicas garbled: ", garbled)
}

func (s *story) extents(o *owner) string {
	time.Sleep(100 * time.Millisecond) // Allocations and commits in the background end.
	var ids []stream.ExtentID
	for _, extent := range o.set.Extents(stream.Log) {
		ids = append(ids, extent.ID)
	}
	extents, err := askManager(s.ctx, o.set.client, stream.Locate, ids)
	s.must(err)
	var lines []string
	for _, extent := range extents {
		state := map[bool]string{false: "open", true: "sealed"}[extent.Sealed]
		if extent.Sealed && extent.Length == 0 {
			continue
		}
		lines = append(lines, fmt.Sprintf("%s on %s", state, sorted(o.set.client.learn(extent).nodes())))
	}
	return strings.Join(lines, "\n")
}

func sorted(nodes []string) string { return strings.Join(slices.Sorted(slices.Values(nodes)), " ") }
