package manager

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator/coordinatortest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

// manyRanges returns ranges 1 to n, dealt out among servers.
func manyRanges(n, servers int) []partition.Range {
	ranges := make([]partition.Range, n)
	for i := range ranges {
		id := fmt.Sprint("server-", i%servers)
		ranges[i] = partition.Range{ID: partition.RangeID(i + 1), Epoch: 1, Owner: rpc.Node{ID: id, Addr: id}}
		if i > 0 {
			ranges[i].Bounds.Start = fmt.Appendf(nil, "account/table/tracking/depot-%05d", i)
			ranges[i-1].Bounds.End = ranges[i].Bounds.Start
		}
	}
	return ranges
}

func TestRoutersGetOnlyWhatTheyLack(t *testing.T) {
	var routes []partition.Route
	for _, r := range manyRanges(100, 10) {
		routes = append(routes, r.Route())
	}
	p := newPublisher(routes, 100)
	reassign := func() uint64 {
		routes[5].Assignment.Epoch++
		return p.stage([]partition.Route{routes[5]})
	}
	expect := func(who string, p *publisher, version partition.MapVersion, want int) {
		t.Helper()
		update, err := partition.ParseMapUpdate(p.updateFor(partition.MapRequest{Version: version}))
		got := 0
		for _, change := range update.Changes {
			got += len(change)
		}
		if err != nil || got != want {
			t.Errorf("%s got %d routes (%v), want %d", who, got, err, want)
		}
	}
	first, firstAssignment := p.version, routes[5].Assignment
	staged := reassign()
	expect("before the sync, a current router", p, first, 0)
	if p.supersedes(firstAssignment) {
		t.Error("an assignment was superseded by one that is not durable")
	}
	p.publish(staged)
	p.publish(reassign())
	expect("a router two changes behind", p, first, 2)
	expect("a new router", p, 0, 100)
	expect("in a new term, a current router", newPublisher(routes, 100), p.version, 0)
	expect("in a new term, one that is behind", newPublisher(routes, 100), first, 100)
	for range maxHistory {
		p.publish(reassign())
	}
	expect("a router far behind", p, first, 100)

	for assignment, want := range map[partition.Assignment]bool{
		firstAssignment: true, routes[5].Assignment: false, {Range: 6, Epoch: 1 << 20}: false, {Range: 101, Epoch: 1}: false,
	} {
		if p.supersedes(assignment) != want {
			t.Errorf("assignment %v: superseded is not %t", assignment, want)
		}
	}
}

func TestABurstOfChangesMakesFewBroadcasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routers, changes = 600, 1000 // In one second.
		route := manyRanges(1, 1)[0].Route()
		p, endpoint := newPublisher([]partition.Route{route}, 1), rpctest.NewNetwork().Endpoint(t, "manager")
		endpoint.Handle(partition.WatchMap, p.watch)
		var updates, current atomic.Int64
		for range routers {
			go func() {
				for version := partition.MapVersion(0); ; updates.Add(1) {
					body, err := endpoint.Peer("manager").Call(t.Context(), partition.WatchMap, nil, partition.MapRequest{Version: version}.Encode())
					update, _ := partition.ParseMapUpdate(body)
					if version = update.Version; err != nil {
						return
					} else if last := update.Changes[len(update.Changes)-1]; last[0].Assignment.Epoch > changes {
						current.Add(1)
					}
				}
			}()
		}
		for range changes {
			time.Sleep(time.Millisecond)
			route.Assignment.Epoch++
			p.publish(p.stage([]partition.Route{route}))
		}
		time.Sleep(3 * routers * pausePerWatch)
		if most := int64(time.Second/pausePerWatch) * 3 / 2; updates.Load() > most || current.Load() != routers {
			t.Errorf("%d updates, where %d are enough, left %d of %d routers current", updates.Load(), most, current.Load(), routers)
		}
	})
}

func TestAFewChangesAreToldAtOnceAndAStormAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routers, storm = 200, 5 * time.Second
		route := manyRanges(1, 1)[0].Route()
		p, endpoint := newPublisher([]partition.Route{route}, 1), rpctest.NewNetwork().Endpoint(t, "manager")
		endpoint.Handle(partition.WatchMap, p.watch)
		var updates atomic.Int64
		for range routers {
			go func() {
				for version := partition.MapVersion(0); ; updates.Add(1) {
					body, err := endpoint.Peer("manager").Call(t.Context(), partition.WatchMap, nil, partition.MapRequest{Version: version}.Encode())
					if err != nil {
						return
					}
					update, _ := partition.ParseMapUpdate(body)
					version = update.Version
				}
			}()
		}
		change := func(times int, apart time.Duration) (told int64) {
			before := updates.Load()
			for range times {
				route.Assignment.Epoch++
				p.publish(p.stage([]partition.Route{route}))
				time.Sleep(apart)
			}
			return updates.Load() - before
		}
		time.Sleep(time.Second)
		if told := change(5, time.Millisecond); told != 5*routers {
			t.Errorf("five changes made %d updates", told)
		}
		if told, most := change(200, storm/200), int64((storm+2*maxUpdateDebt)/updateCost); told > most {
			t.Errorf("a storm made %d updates, where %d are enough", told, most)
		}
	})
}

type writableStreams struct{ Streams }

func (writableStreams) Writable() bool { return true }

// BenchmarkOneSecond does a second's work for 1,000 servers and 10,000 ranges,
// apart from the network and decoding.
func BenchmarkOneSecond(b *testing.B) {
	const servers, rangeCount = 1000, 10000
	var state coordinatortest.Memory
	term := state.Begin(b.Context())
	reports := make([]partition.ServerReport, servers)
	for i, r := range manyRanges(rangeCount, servers) {
		term.Submit((&record{Range: r}).put())
		report := &reports[i%servers]
		report.Node, report.ProcessIncarnation = r.Owner, 1
		report.Ranges = append(report.Ranges, partition.RangeReport{
			Assignment: partition.Assignment{Range: r.ID, Epoch: 1}, State: partition.Serving, RequestsPerSecond: 15, Load: 0.001,
		})
	}
	term.Submit((&settings{LastID: rangeCount}).put())
	if err := term.Sync(b.Context()); err != nil {
		b.Fatal(err)
	}
	config := Config{Endpoint: rpctest.NewNetwork().Endpoint(b, "manager"), Log: slog.New(slog.DiscardHandler)}
	standby := NewService(config).Standby()
	if err := state.Load(standby); err != nil {
		b.Fatal(err)
	}
	m, err := standby.Lead(term, writableStreams{})
	if err != nil {
		b.Fatal(err)
	}
	for _, report := range reports {
		m.locked(func() { _, _ = m.heartbeat(report) })
	}
	next := 0
	for b.Loop() {
		for i := range time.Second / tickInterval {
			for range servers * tickInterval / partition.HeartbeatInterval {
				m.locked(func() { _, _ = m.heartbeat(reports[next%servers]) })
				next++
			}
			m.locked(func() { m.tick(time.Now(), int(i)) })
		}
	}
}
