package router_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/partitiontest"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wire"
	"strake/test/must"
)

// patientCaller has not been seen to hang up.
type patientCaller struct{ arrived time.Time }

func (c patientCaller) Arrived() time.Time     { return c.arrived }
func (patientCaller) Confirm(time.Time) bool   { return true }
func (patientCaller) Left() bool               { return false }
func (patientCaller) Leaving() <-chan struct{} { return nil }

// slowCaller was let in before its last byte came.
type slowCaller struct {
	patientCaller
	began time.Time
}

func (c slowCaller) Began() time.Time { return c.began }

// clockedOwner goes by its deadline clock, as a real one does. It calls apply for each write that is in time.
func clockedOwner(t *testing.T, network *rpctest.Network, addr string, apply func(partition.Envelope)) *rpc.Endpoint {
	endpoint := network.Endpoint(t, addr)
	now := func() partition.ClockReading {
		return partition.ClockReading{ProcessIncarnation: 1, Uptime: endpoint.Clock().Now()}
	}
	partition.ServeClock(endpoint, func() partition.ClockReport {
		return partition.ClockReport{Reading: now()}
	})
	endpoint.Handle(partition.Execute, func(call rpc.Call, body []byte) {
		switch envelope := must.Get(partition.ParseEnvelope(body)); {
		case envelope.Attempt.ID == 0:
			succeed(call, nil)
		case envelope.Attempt.Deadline(partition.Writes, now()) <= now().Uptime:
			failWith(rpc.Expired)(call, nil)
		default:
			apply(envelope)
			succeed(call, nil)
		}
	})
	partitiontest.ConfirmReads(endpoint)
	return endpoint
}

// runAhead is a pause of every machine but these, since virtual time is everybody's monotonic clock.
func runAhead(pause time.Duration, endpoints ...*rpc.Endpoint) {
	for _, e := range endpoints {
		e.Clock().Observe(e.Clock().Now() + pause)
	}
}

func TestAWriteAgesByWhatItsOwnersClockShows(t *testing.T) {
	const pausedAt, justAfter = time.Second, 1500 * time.Millisecond
	for name, tc := range map[string]struct {
		pause, letIn, arrives time.Duration
		want                  rpc.Code
	}{
		"a long pause":                       {time.Minute, 0, 0, rpc.Expired},
		"a pause of years":                   {1 << 58, 0, 0, rpc.Expired},
		"a short one":                        {3 * time.Second, 0, 0, rpc.OK},
		"a write that comes just afterwards": {time.Minute, justAfter, justAfter, rpc.Expired},
		"one whose body comes later":         {time.Minute, 0, 4 * time.Second, rpc.Expired},
		"one that comes later":               {time.Minute, 4 * time.Second, 4 * time.Second, rpc.OK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				var applied atomic.Int64
				network, began := rpctest.NewNetwork(), time.Now()
				next := clockedOwner(t, network, "new", func(partition.Envelope) { applied.Add(1) })
				front := network.Endpoint(t, "front")
				newOwner(t, network, "old", failWith(rpc.NotOwner))
				r, manager := start(t, front)
				manager <- ownedBy("old", 1)
				time.AfterFunc(pausedAt, func() {
					runAhead(tc.pause, next)
					manager <- ownedBy("new", 2)
					_, _ = r.Execute(t.Context(), read, partition.Request{}) // Somebody else's request shows the pause.
				})
				time.Sleep(tc.arrives)
				caller := slowCaller{patientCaller{time.Now()}, began.Add(tc.letIn)}
				_, err := r.Execute(partition.WithCaller(t.Context(), caller), write, partition.Request{})
				if rpc.CodeOf(err) != tc.want || (applied.Load() > 0) != (tc.want == rpc.OK) {
					t.Errorf("it got %v, and was applied %d times", err, applied.Load())
				}
				time.Sleep(2 * time.Second)
				must.Get(r.Execute(partition.WithCaller(t.Context(), patientCaller{time.Now()}), write, partition.Request{}))
			})
		})
	}
}

func TestJoiningAnOldClusterAgesNoLaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		network := rpctest.NewNetwork()
		front := network.Endpoint(t, "front")
		r, manager := start(t, front)
		runAhead(24*time.Hour, front, clockedOwner(t, network, "owner", func(partition.Envelope) {})) // The manager's answer does that.
		manager <- ownedBy("owner", 1)
		synctest.Wait()
		must.Get(r.Execute(partition.WithCaller(t.Context(), patientCaller{time.Now()}), write, partition.Request{}))
	})
}

func TestASignatureThatAPauseMayHaveEndedIsCheckedAgain(t *testing.T) {
	for name, tc := range map[string]struct {
		left, pause time.Duration
		want        error
	}{
		"it outlasts the pause": {5 * time.Second, 2 * time.Second, nil},
		// This is an assumption of the guarantees: its end came in a pause that no clock shows.
		"every machine that it meets was paused": {time.Millisecond, 0, nil},
		"it ends in the pause":                   {time.Second, 2 * time.Second, partition.ErrCredentialLapsed},
		"it ends in a very short one":            {300 * time.Millisecond, 400 * time.Millisecond, partition.ErrCredentialLapsed},
	} {
		for _, command := range []*partition.Command{read, write} {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				var applied atomic.Int64
				network := rpctest.NewNetwork()
				owner := clockedOwner(t, network, "owner", func(partition.Envelope) { applied.Add(1) })
				r, manager := start(t, network.Endpoint(t, "front"))
				manager <- ownedBy("owner", 1)
				must.Get(r.Execute(t.Context(), write, partition.Request{}))
				runAhead(tc.pause, owner)
				_, err := r.Execute(t.Context(), command, partition.Request{Expiry: partition.Expiry{Checked: time.Now(), Left: tc.left}})
				if err != tc.want || tc.want != nil && applied.Load() > 1 {
					t.Errorf("%s: with effect %d it got %v, after %d writes", name, command.Effect, err, applied.Load())
				}
			})
		}
	}
}

// An owner cannot tell a pause of some tens of milliseconds, and its deadlines are then that much late.
func TestAWriteIsDeadWellBeforeItsOutcomeIsCalledUnknown(t *testing.T) {
	for name, tc := range map[string]struct{ refusedFor, givenUpAfter, replicaRoundTrip time.Duration }{
		"its time runs out":                                       {5 * time.Second, time.Minute, 0},
		"its request is cut short":                                {0, time.Second / 2, 0},
		"its time runs out, and the replicas are far away":        {5 * time.Second, time.Minute, 400 * time.Millisecond},
		"its request is cut short, and the replicas are far away": {0, time.Second / 2, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				var deadline atomic.Int64
				network, started := rpctest.NewNetwork(), time.Now()
				owner := newOwner(t, network, "owner", func(call rpc.Call, body []byte) {
					now := partition.ClockReading{ProcessIncarnation: 1, Uptime: time.Since(started)}
					if envelope := must.Get(partition.ParseEnvelope(body)); now.Uptime < tc.refusedFor {
						failWith(rpc.Unavailable)(call, nil)
					} else if envelope.Op == write.Op {
						deadline.Store(int64(envelope.Attempt.Deadline(partition.Writes, now)))
					}
				})
				partition.ServeClock(owner, func() partition.ClockReport {
					return partition.ClockReport{Reading: partition.ClockReading{ProcessIncarnation: 1, Uptime: time.Since(started)}, ReplicaRoundTrip: tc.replicaRoundTrip}
				})
				r, manager := start(t, network.Endpoint(t, "front"))
				manager <- ownedBy("owner", 1)
				ctx, cancel := context.WithCancel(partition.WithCaller(t.Context(), patientCaller{time.Now()}))
				defer time.AfterFunc(tc.givenUpAfter, cancel).Stop()
				_, err := r.Execute(ctx, write, partition.Request{})
				if margin := time.Since(started) - time.Duration(deadline.Load()); rpc.CodeOf(err) != rpc.Unknown || margin < 250*time.Millisecond+tc.replicaRoundTrip {
					t.Errorf("%v after its deadline it got %v", margin, err)
				}
			})
		})
	}
}

// An owner that was paused with its router may have started a timer from before the pause. It would say so, but the next owner cannot.
func TestAfterAPauseOnlyAWritesOwnOwnerMakesASuccessOfIt(t *testing.T) {
	for name, tc := range map[string]struct {
		pause    time.Duration
		replaced bool
		want     rpc.Code
	}{
		"a failover":                   {0, true, rpc.OK},
		"a pause":                      {time.Second, false, rpc.OK},
		"a pause, and then a failover": {time.Second, true, rpc.Unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			network := rpctest.NewNetwork()
			r, manager := start(t, network.Endpoint(t, "front"))
			answerer := newOwner(t, network, "old", resolving(partition.Applied, func(call rpc.Call, body []byte) {
				time.AfterFunc(time.Second, func() { failWith(rpc.Unknown)(call, body) })
			}))
			manager <- ownedBy("old", 1)
			if tc.replaced {
				answerer = newOwner(t, network, "new", resolving(partition.Applied, succeed))
				time.AfterFunc(100*time.Millisecond, func() { manager <- ownedBy("new", 2) })
			}
			time.AfterFunc(50*time.Millisecond, func() { runAhead(tc.pause, answerer) })
			if _, err := r.Execute(t.Context(), write, partition.Request{}); rpc.CodeOf(err) != tc.want {
				t.Errorf("%s: it got %v", name, err)
			}
		})
	}
}

// Every machine was paused, and only the wall clock shows it.
func TestAWriteAgesByAStepOfTheWallClock(t *testing.T) {
	for step, want := range map[time.Duration]rpc.Code{time.Minute: rpc.Expired, 3 * time.Second: rpc.OK, -time.Hour: rpc.OK} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			var stepped, applied atomic.Int64
			network, manager := rpctest.NewNetwork(), make(maps)
			clockedOwner(t, network, "owner", func(partition.Envelope) { applied.Add(1) })
			r := router.New(router.Config{
				Endpoint: network.Endpoint(t, "front"), Leader: manager, Log: slog.New(slog.DiscardHandler),
				WallClock: func() time.Time { return time.Now().Add(time.Duration(stepped.Load())) },
			})
			go r.Run(t.Context())
			manager <- ownedBy("owner", 1)
			caller := patientCaller{time.Now()}
			stepped.Store(int64(step))
			if _, err := r.Execute(partition.WithCaller(t.Context(), caller), write, partition.Request{}); rpc.CodeOf(err) != want || (applied.Load() > 0) != (want == rpc.OK) {
				t.Errorf("after a step of %v it got %v, and was applied %d times", step, err, applied.Load())
			}
			time.Sleep(2 * time.Second)
			must.Get(r.Execute(partition.WithCaller(t.Context(), patientCaller{time.Now()}), write, partition.Request{}))

			stepped.Add(int64(step)) // One that comes while the router is idle costs no later write.
			time.Sleep(time.Minute)
			must.Get(r.Execute(partition.WithCaller(t.Context(), patientCaller{time.Now()}), write, partition.Request{}))
		})
	}
}

// reservingIf answers partition.Reserve for a write that is in time by the owner's clock.
func reservingIf(now func() partition.ClockReading) rpc.Handler {
	return func(call rpc.Call, body []byte) {
		request, clock := wire.NewReader(body), now()
		_, _ = request.Uint(), request.Int()
		if must.Get(partition.ParseEnvelope(request.Rest())).Attempt.Deadline(partition.Writes, clock) <= clock.Uptime {
			failWith(rpc.Expired)(call, nil)
		} else {
			granting(call).Reply(wire.AppendUint(nil, 1))
		}
	}
}

func sendLargeWrite(t *testing.T, r *router.Router) error {
	_, err := r.Execute(partition.WithCaller(t.Context(), patientCaller{time.Now()}), write, partition.Request{Args: make([]byte, 2*partition.SmallRequestBytes)})
	return err
}

// A pause of the owner, or its restart, voids the router's reading. A large write hears of that as it reserves its memory.
func TestALargeWriteGetsPastAVoidReadingOfItsOwnersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var boot atomic.Uint64
		network := rpctest.NewNetwork()
		owner := newOwner(t, network, "owner", succeed)
		now := func() partition.ClockReading {
			return partition.ClockReading{ProcessIncarnation: boot.Load(), Uptime: owner.Clock().Now()}
		}
		partition.ServeClock(owner, func() partition.ClockReport { return partition.ClockReport{Reading: now()} })
		owner.Handle(partition.Reserve, reservingIf(now))
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		for range 2 {
			boot.Add(1)
			if err := sendLargeWrite(t, r); err != nil {
				t.Errorf("in run %d of the owner's clock, it got %v", boot.Load(), err)
			}
		}
	})
}

// All the router's clocks stand still while a large write asks for its memory.
func TestANewReadingGivesALargeWriteNoNewLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var applied, asked atomic.Int64
		network := rpctest.NewNetwork()
		owner := clockedOwner(t, network, "owner", func(partition.Envelope) { applied.Add(1) })
		owner.Handle(partition.Reserve, reservingIf(func() partition.ClockReading {
			if asked.Add(1) == 1 {
				runAhead(time.Minute, owner)
			}
			return partition.ClockReading{ProcessIncarnation: 1, Uptime: owner.Clock().Now()}
		}))
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		if err := sendLargeWrite(t, r); rpc.CodeOf(err) != rpc.Expired || applied.Load() > 0 {
			t.Errorf("it got %v, and was applied %d times", err, applied.Load())
		}
		time.Sleep(2 * time.Second)
		if err := sendLargeWrite(t, r); err != nil {
			t.Errorf("a new one got %v", err)
		}
	})
}
