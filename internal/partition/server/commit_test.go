package server

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/guards"
	"strake/internal/partition/server/maintenance"
	"strake/internal/partition/server/outbox"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
)

// pipelineRig is a commit pipeline with no range around it. The test says when records become durable, and what time it is.
type pipelineRig struct {
	*commitPipeline
	now     time.Duration
	logged  uint64
	visible uint64
	stuck   bool
	blocked uint64
}

func (g *pipelineRig) Append(_, _ []byte) uint64     { g.logged++; return g.logged }
func (g *pipelineRig) Stuck() bool                   { return g.stuck }
func (g *pipelineRig) Apply(uint64, lsm.Batch) error { return nil }
func (g *pipelineRig) SetDurable(sequence uint64)    { g.visible = sequence }
func (g *pipelineRig) Freeze()                       {}
func (g *pipelineRig) Revives([]byte) bool           { return false }
func (g *pipelineRig) Admit(collector.Write) error   { return nil }
func (g *pipelineRig) Expect(time.Time)              {}
func (g *pipelineRig) NextExpiry() time.Time         { return time.Time{} }

func newPipelineRig(ctx context.Context) *pipelineRig {
	g, shared := new(pipelineRig), new(maintenance.Shared)
	shared.Init(1<<30, maintenance.ValueLimits{}, nil, nil, nil)
	g.commitPipeline = newCommitPipeline(commitConfig{
		life: newLifecycle(ctx, firstRange.Assignment()), clock: rangetime.NewClock(rangetime.NewCluster(func() time.Duration { return 0 })),
		versions: guards.New(firstRange.Epoch), shared: shared, outbox: outbox.New(nil, firstRange.Bounds, nil),
		readClock:     func() partition.ClockReading { return partition.ClockReading{Uptime: g.now} },
		uptime:        func() time.Duration { return g.now },
		onReadBlocked: func(sequence uint64) { g.blocked = sequence },
	})
	g.restore(new(records.Checkpoint), g)
	g.endReplay(g, g)
	g.life.startServing()
	return g
}

func (g *pipelineRig) newJob(effect partition.Effect, key []byte) *job {
	return &job{
		command: &partition.Command{Op: 0x80, Effect: effect}, request: partition.Request{Key: key},
		attempt: partition.Attempt{ID: partition.AttemptID(rand.Uint64() | 1), Timeout: time.Second}, deadline: g.now + time.Second,
	}
}

func (g *pipelineRig) put(j *job) (disposition, error) {
	e := effects{seen: g.logged}
	e.record.Batch.Delete(j.request.Key)
	return g.commitWrite(j, &e)
}

func (g *pipelineRig) read(j *job) (disposition, error) {
	e := effects{seen: g.visible}
	if j.seesLatest {
		e.seen = g.logged
	}
	g.beginRead(j, &e, g.readClock())
	return g.commitRead(j, &e)
}

func TestThePipelineHandsEachJobBackOnceAndOnlyWhenAllItSawIsDurable(t *testing.T) {
	for seed := range uint64(200) {
		random, g := rand.New(rand.NewPCG(seed, 0)), newPipelineRig(t.Context())
		needs := map[*job]uint64{} // The record that each job waits for.
		for range 100 {
			switch j := g.newJob(partition.Writes, leithRow); random.IntN(3) {
			case 0:
				if outcome, err := g.put(j); outcome != appended || err != nil {
					t.Fatalf("seed %d: a write gave %v, %v", seed, outcome, err)
				}
				needs[j] = g.logged
			case 1:
				j.refusal = &partition.Refusal{}
				outcome, err := g.put(j)
				if (outcome == answerNow) != (g.visible == g.logged) || outcome == appended || err != nil {
					t.Fatalf("seed %d: with %d of %d records durable, a refusal gave %v, %v", seed, g.visible, g.logged, outcome, err)
				}
				if outcome == awaitsDurable {
					needs[j] = g.logged
				}
			case 2:
				before, through := g.visible, random.Uint64N(g.logged+1) // Reports may come out of order.
				for _, w := range g.markDurable(through) {
					if needed, waiting := needs[w.job]; !waiting || needed > g.visible {
						t.Fatalf("seed %d: a job that needs record %d came back at %d", seed, needed, g.visible)
					}
					delete(needs, w.job)
				}
				if g.visible != max(before, through) {
					t.Fatalf("seed %d: reads see record %d, after reports of %d and %d", seed, g.visible, before, through)
				}
			}
		}
		abandoned := g.close()
		for _, w := range abandoned {
			if needs[w.job] <= g.visible || w.wrote != (w.job.refusal == nil) {
				t.Errorf("seed %d: %+v was still waiting at record %d", seed, w, g.visible)
			}
		}
		if len(abandoned) != len(needs) {
			t.Errorf("seed %d: %d of %d waiting jobs came back", seed, len(abandoned), len(needs))
		}
	}
}

func TestWhichWritesThePipelineGivesNoPlace(t *testing.T) {
	for name, tc := range map[string]struct {
		before func(*pipelineRig, *job)
		want   rpc.Code
	}{
		"its deadline has come": {func(g *pipelineRig, j *job) { g.now = j.deadline }, rpc.Expired},
		"its deadline is by another run of the clock": {
			func(_ *pipelineRig, j *job) { j.attempt.Sent.ProcessIncarnation++ }, rpc.Expired,
		},
		"it was said not to be applied": {func(g *pipelineRig, j *job) {
			g.resolve(partition.InDoubtWrite{Assignment: firstRange.Assignment(), Attempt: j.attempt})
		}, rpc.Expired},
		"its guard is out of date": {func(g *pipelineRig, j *job) {
			j.request.Guard = partition.Guard{Scope: "tables", Version: 1}
			g.versions.ApplyLocked(partition.Guard{Scope: "tables", Version: 2}, "")
		}, rpc.Stale},
		"the range is closing": {func(g *pipelineRig, _ *job) { g.close() }, rpc.NotOwner},
	} {
		g := newPipelineRig(t.Context())
		j := g.newJob(partition.Writes, leithRow)
		tc.before(g, j)
		if _, err := g.put(j); rpc.CodeOf(err) != tc.want || g.logged != 0 {
			t.Errorf("%s: got %v, and %d records", name, err, g.logged)
		}
	}
}

func TestThePipelineHoldsAReadBehindAnOverdueWriteToItsKey(t *testing.T) {
	g := newPipelineRig(t.Context())
	expect := func(what string, j *job, want disposition, wantErr error) {
		t.Helper()
		if got, err := g.read(j); got != want || err != wantErr {
			t.Errorf("%s: got %v, %v", what, got, err)
		}
	}
	write := g.newJob(partition.Writes, leithRow)
	if _, err := g.put(write); err != nil {
		t.Fatal(err)
	}
	read := g.newJob(partition.Reads, leithRow)
	expect("while the write is in time", read, answerNow, nil)
	g.now = write.deadline
	expect("of another key", g.newJob(partition.Reads, hullRow), answerNow, nil)
	expect("once the write is overdue", read, answerNow, errOvertakes)
	read.seesLatest, g.stuck = true, true
	expect("on the latest state, with a log that is stuck", read, answerNow, errOvertakes)
	if g.blocked != 1 {
		t.Errorf("the log is watched for record %d", g.blocked)
	}
	g.stuck = false
	expect("on the latest state", read, awaitsDurable, nil)
	if ready := g.markDurable(1); len(ready) != 2 || ready[0].job != write || ready[1].job != read {
		t.Errorf("got back %+v", ready)
	}
}

func TestACheckpointCoversOnlyWhatHasBeenFlushed(t *testing.T) {
	g := newPipelineRig(t.Context())
	put := func() {
		if _, err := g.put(g.newJob(partition.Writes, leithRow)); err != nil {
			t.Fatal(err)
		}
	}
	put()
	durable := g.commitPipeline.Freeze()
	put()
	if len(durable) > 0 || g.NextCheckpoint().Logged != 0 {
		t.Fatal("a frozen record counts as durable or flushed")
	}
	ready := g.markDurable(2)
	ready[1].job.succeed()
	g.MarkFlushed()
	if err := <-durable; err != nil || g.NextCheckpoint().Logged != 1 {
		t.Errorf("got %v, and a checkpoint up to record %d", err, g.NextCheckpoint().Logged)
	}
}
