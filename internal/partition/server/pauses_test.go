package server

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

// withSuspensions gives a test a function that suspends the server's machine. Its monotonic clock misses that, but its kernel does not.
func withSuspensions(t *testing.T, test func(b *bench, r *Range, pause func())) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
		test(b, r, func() { b.suspended.Add(int64(time.Minute)) })
	})
}

// withStoppedClocks gives a test a function that pauses every machine with all its clocks, except those at some addresses.
func withStoppedClocks(t *testing.T, test func(b *bench, r *Range, pause func(by time.Duration, running ...string))) {
	var missed atomic.Int64
	withBench(t, 0, func() int64 { return trueTime() + missed.Load() }, func(b *bench) {
		r := b.open()
		b.must(b.putAs(r, b.server.readClock()))
		test(b, r, func(by time.Duration, running ...string) {
			missed.Add(int64(by))
			for _, addr := range running {
				b.leads[addr].Add(int64(by))
			}
		})
	})
}

// putAs sends a write that lives for a second from the given reading.
func (b *bench) putAs(r *Range, sent partition.ClockReading) error { return b.putterAs(r, sent)() }

// putterAs returns a function that does the same, and that several goroutines may call at once.
func (b *bench) putterAs(r *Range, sent partition.ClockReading) func() error {
	put := &partition.Command{Op: 0x7f, Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		return []byte(putting(leithRow)(tx)), nil
	}}
	b.server.commands[put.Op] = put
	return func() error {
		envelope := partition.Envelope{Assignment: r.assignment, Op: put.Op, Attempt: sent.Attempt(0, time.Second), Request: partition.Request{Key: leithRow}}
		_, err := b.server.config.Endpoint.Peer(serverAddr).Call(b.Context(), partition.Execute, envelope.AppendHead(nil), nil)
		return err
	}
}

func TestAnOwnerThatWasSuspendedTakesNoWriteFromBefore(t *testing.T) {
	withSuspensions(t, func(b *bench, r *Range, pause func()) {
		sent := b.server.readClock()
		pause()
		if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
			b.Errorf("a write that lay in its socket got %v", err)
		}
		_, err := b.start(r, partition.Writes, leithRow, time.Second, func(tx partition.Tx) string {
			pause()
			return putting(leithRow)(tx)
		})()
		if rpc.CodeOf(err) != rpc.Expired {
			b.Errorf("a write that was running got %v", err)
		}
		b.must(b.putAs(r, b.server.readClock()))
	})
}

func TestAWriteThatWasPendingThroughASuspensionIsOverdue(t *testing.T) {
	withSuspensions(t, func(b *bench, r *Range, pause func()) {
		b.slowDisks(500 * time.Millisecond)
		written := b.start(r, partition.Writes, leithRow, time.Second, putting(leithRow))
		time.Sleep(10 * time.Millisecond)
		for _, step := range []struct {
			before func()
			key    []byte
			want   string
		}{{func() {}, leithRow, ""}, {pause, hullRow, ""}, {func() {}, leithRow, "new"}} {
			step.before()
			if got, err := b.start(r, partition.Reads, step.key, time.Minute, getting(step.key, time.Time{}))(); got != step.want || err != nil {
				b.Errorf("a read got %q, %v, and not %q", got, err, step.want)
			}
		}
		_, err := written()
		b.must(err)
	})
}

// The write is the first thing that it hears after the pause.
func TestAnOwnerWhoseClocksBothStoodStillTakesNoWriteFromBefore(t *testing.T) {
	for name, tc := range map[string]struct {
		idle, pause time.Duration
		running     []string
	}{
		"alone":                        {0, time.Minute, []string{"b", "c"}},
		"briefly, after a quiet spell": {10 * time.Minute, 300 * time.Millisecond, []string{"b", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
				time.Sleep(tc.idle)
				sent := b.server.readClock()
				time.Sleep(time.Second - tc.pause + 50*time.Millisecond) // The pause must outlast what is left of the write's second.
				pause(tc.pause, tc.running...)
				if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
					b.Errorf("it got %v", err)
				}
				b.must(b.putAs(r, b.server.readClock()))
			})
		})
	}
}

func TestAReadAfterAPauseOfAllClocksOvertakesNoPendingWrite(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
		b.slowDisks(500 * time.Millisecond)
		written := b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
		time.Sleep(10 * time.Millisecond)
		pause(time.Minute, "b", "c")
		got, err := b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))()
		if rpc.CodeOf(err) == rpc.Expired { // A router sends it again.
			got, err = b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))()
		}
		if got != "new" || err != nil {
			b.Errorf("the read got %q, %v", got, err)
		}
		_, err = written()
		b.must(err)
	})
}

// A newer write comes first after the pause, and nothing that the owner hears at first shows it.
func TestNoOverdueWriteFollowsANewerOne(t *testing.T) {
	for name, silent := range map[string][]string{"the quicker replica was paused too": {"c"}, "none is in reach": {"b", "c"}} {
		for where, wasRunning := range map[string]bool{"it lay in a socket": false, "it was running": true} {
			t.Run(name+"/"+where, func(t *testing.T) {
				withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
					sendOld := func() func() (string, error) {
						defer time.Sleep(time.Millisecond)
						return b.start(r, partition.Writes, leithRow, time.Second, func(tx partition.Tx) string {
							time.Sleep(3 * replicaTimeout)
							tx.Lock(leithRow)
							tx.Put(leithRow, partition.Row{Value: []byte("old")})
							return ""
						})
					}
					var old func() (string, error)
					if wasRunning {
						old = sendOld()
					}
					pause(time.Minute, silent...)
					for _, node := range silent {
						b.network.Isolate(node)
					}
					newer := b.start(r, partition.Writes, leithRow, time.Second, putting(leithRow))
					if time.Sleep(time.Millisecond); !wasRunning {
						old = sendOld()
					}
					time.Sleep(6 * replicaTimeout)
					b.network.Heal()
					_, _ = old() // It may have been first.
					if _, err := newer(); rpc.CodeOf(err) == rpc.Expired {
						b.must(b.putAs(r, b.server.readClock()))
					}
					time.Sleep(time.Second)
					if got, err := b.start(r, partition.Reads, leithRow, time.Minute, getting(leithRow, time.Time{}))(); got != "new" || err != nil {
						b.Errorf("a read got %q, %v", got, err)
					}
				})
			})
		}
	}
}

// Its own front-end may have let the write in by a signature that has expired.
func TestAPausedOwnerTakesNotEvenOneWriteBeforeTwoRacksHaveBeenHeard(t *testing.T) {
	for name, silent := range map[string][]string{"the quicker replica was paused too": {"c"}, "none is in reach": {"b", "c"}} {
		t.Run(name, func(t *testing.T) {
			withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
				pause(time.Minute, silent...)
				for _, node := range silent {
					b.network.Isolate(node)
				}
				written := b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
				time.Sleep(3 * replicaTimeout)
				b.network.Heal()
				if _, err := written(); err == nil || !rpc.NotApplied(err) {
					b.Errorf("the write got %v", err)
				}
			})
		})
	}
}

// The write's client has had 500 from another front-end. The manager confirms the reads.
func TestAPausedOwnerWhoseReplicasAreAwayHidesNoWriteThatShowsLater(t *testing.T) {
	for name, silent := range map[string][]string{"one is in reach": {"c"}, "none is": {"b", "c"}} {
		for where, runsFor := range map[string]time.Duration{"it was pending": 0, "it was running": 300 * time.Millisecond} {
			t.Run(name+"/"+where, func(t *testing.T) {
				withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
					b.slowDisks(50 * time.Millisecond)
					written := b.start(r, partition.Writes, hullRow, time.Second, func(tx partition.Tx) string {
						time.Sleep(runsFor)
						return putting(hullRow)(tx)
					})
					time.Sleep(10 * time.Millisecond)
					pause(time.Minute, "b", "c")
					for _, node := range silent {
						b.network.Isolate(node)
					}
					time.AfterFunc(5*time.Second, b.network.Heal)
					read := func() (string, error) {
						return b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))()
					}
					first, firstErr := read()
					_, _ = written()
					time.Sleep(10 * time.Second)
					if last, err := read(); err != nil || firstErr == nil && first != last {
						b.Errorf("a read got %q, and a later one %q, %v", first, last, err)
					}
				})
			})
		}
	}
}

// The replicas have answered before the pause, and the write hears them after it. The manager confirms the read between.
func TestAPausedOwnerHidesNoWriteWhoseAnswersWereOnTheirWay(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
		read := func() (string, error) {
			return b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))()
		}
		time.Sleep(2 * time.Second) // No earlier write is in time.
		b.network.SetLatency(func(from, to string) time.Duration {
			if to == serverAddr && (from == "b" || from == "c") {
				return 700 * time.Millisecond
			}
			return 0
		})
		written := b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
		time.Sleep(10 * time.Millisecond)
		pause(time.Minute, "b", "c")
		first, firstErr := read()
		_, _ = written()
		b.network.SetLatency(func(_, _ string) time.Duration { return 0 })
		time.Sleep(10 * time.Second)
		if last, err := read(); err != nil || firstErr == nil && first != last {
			b.Errorf("a read got %q, and a later one %q, %v", first, last, err)
		}
	})
}

func TestTheManagerAloneConfirmsReadsOnceNoWriteIsInTime(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, _ func(time.Duration, ...string)) {
		b.network.Isolate("b")
		b.network.Isolate("c")
		for range 100 { // They never stop.
			b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
			time.Sleep(50 * time.Millisecond)
		}
		if got, err := b.start(r, partition.Reads, leithRow, time.Second, getting(leithRow, time.Time{}))(); got != "new" || err != nil {
			b.Errorf("a read got %q, %v", got, err)
		}
	})
}

// No write goes ahead until two racks have been heard, the first time that one is away or the second.
// The manager moves a range away from a cut link only if its log is stuck.
func TestALogIsFoundToBeStuckThoughNoWriteMayGoAhead(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, _ func(time.Duration, ...string)) {
		put := func() error { return b.putAs(r, b.server.readClock()) }
		b.must(put())
		b.network.Isolate("c")
		written := b.start(r, partition.Writes, leithRow, time.Minute, putting(leithRow))
		time.Sleep(time.Minute)
		b.network.Heal()
		if _, err := written(); rpc.CodeOf(err) != rpc.Unavailable {
			b.Fatalf("with a rack away, a write got %v", err)
		}
		time.Sleep(time.Minute)
		b.must(put())

		b.network.Isolate("c")
		for began := time.Now(); r.report(false).State != partition.ReadOnly; {
			if time.Since(began) > 3*time.Second {
				b.Fatalf("its writes get %v, and it says that it serves", put())
			}
			go func() { _ = put() }()
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A router has a write dead a margin before it gives up on it. The write hears the replicas with a moment to live.
func TestAnOwnerThatWasPausedBrieflyTakesNoWriteThatWasGivenUpOn(t *testing.T) {
	const margin, moment = 250 * time.Millisecond, 30 * time.Millisecond
	for _, latency := range []time.Duration{35 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint("a round trip takes ", 2*latency), func(t *testing.T) {
			withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
				b.network.SetLatency(func(from, to string) time.Duration {
					if from == "b" || from == "c" || to == "b" || to == "c" {
						return latency
					}
					return 0
				})
				time.Sleep(time.Minute + time.Second)
				report := b.server.reportClock()
				time.Sleep(time.Second - 2*latency - moment)
				pause(margin+report.ReplicaRoundTrip+moment, "b", "c")
				if err := b.putAs(r, report.Reading); rpc.CodeOf(err) != rpc.Expired {
					b.Errorf("a write that its router has given up on got %v", err)
				}
			})
		})
	}
}

// This is an assumption of the guarantees. If every machine that a write meets was paused with its clocks, each sees
// just what it would with no pause, and must take the write. Any one machine that ran, once heard, ends that.
func TestOnlyAPauseOfEveryMachineThatAWriteMeetsGoesUnseen(t *testing.T) {
	for _, heard := range []string{"", "front", coordinatorAddr, "a", "b", "c"} {
		t.Run("running: "+heard, func(t *testing.T) {
			withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
				b.listen(b.Context(), "front")
				sent, want := b.server.readClock(), rpc.OK
				if heard == "" {
					pause(time.Minute)
				} else {
					pause(time.Minute, heard)
					must.Get(partition.ReadClock.Call(b.Context(), b.endpoints[heard].Peer(serverAddr), rpc.None{}))
					want = rpc.Expired
				}
				if err := b.putAs(r, sent); rpc.CodeOf(err) != want {
					b.Errorf("the write from before got %v", err)
				}
				b.must(b.putAs(r, b.server.readClock()))
			})
		})
	}
}

// Front-ends judge signatures by the time that the accounts' owner tells them, and they may have run through its pause.
func TestAPausedOwnerSaysHowFarItsTimeMayBeBehind(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
		expect := func(when string, behind, uncertainty time.Duration) {
			_, err := b.start(r, partition.Reads, leithRow, time.Hour, func(tx partition.Tx) string {
				present, got := tx.Present()
				if off := time.Unix(0, trueTime()).Add(time.Minute).Sub(present); off.Round(time.Second) != behind || got.Round(time.Second) != uncertainty {
					b.Errorf("%s its time is %v behind, and uncertain by %v", when, off, got)
				}
				return ""
			})()
			b.must(err)
		}
		b.network.Isolate(coordinatorAddr)
		pause(time.Minute, "b", "c")
		expect("on waking", time.Minute, time.Minute)
		time.Sleep(5 * time.Second)
		expect("with no manager", time.Minute, time.Minute)
		b.network.Heal()
		time.Sleep(10 * time.Second)
		expect("after a heartbeat", 0, 0)
	})
}
