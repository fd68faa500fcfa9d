package server

import (
	"context"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/guards"
	"strake/internal/partition/server/maintenance"
)

// The catalog's range has forgotten a delete, and this one has not.
func TestADiscardFromBeforeARecoveryTakesNoLaterWrite(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		table, minVersion := keys.Prefixed([]byte("table/")), partition.Guard{Scope: "tables", Version: 2}
		b.must(b.open().write(func(tx partition.Tx) {
			tx.RaiseMinVersion(minVersion)
			tx.Discard(table)
		}))
		r := b.openRange(partition.Range{ID: firstRange.ID, Epoch: coordinator.RecoveryStride})
		for version, refused := range map[uint64]bool{minVersion.Version: true, coordinator.RecoveryStride: false} {
			if err := r.versions.Check(&partition.Request{Guard: partition.Guard{Scope: minVersion.Scope, Version: version}}, false, new(guards.Passed)); (err != nil) != refused {
				t.Errorf("version %d: refused is not %t", version, refused)
			}
		}
		b.must(r.write(func(tx partition.Tx) { tx.Put(keys.AppendRow([]byte("table/p"), "row"), partition.Row{}) }))
		b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
		snapshot := r.Tree.Latest(b.Context())
		defer snapshot.Release()
		if !snapshot.Scan(table).Next() {
			t.Error("the row is gone")
		}
	})
}

const afterALoss = 1 << 32

// writeGuarded is a client's write of one row, with a guard.
func (r *Range) writeGuarded(ctx context.Context, key []byte, version uint64) error {
	command := &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		tx.Lock(key)
		tx.Put(key, partition.Row{})
		return nil, nil
	}}
	outcome := make(chan error, 1)
	request := partition.Request{Key: key, Guard: partition.Guard{Scope: "tables", Version: version}}
	(&job{r: r, command: command, request: request, finished: func(err error) { outcome <- err }}).Run()
	return maintenance.AwaitDurable(ctx, outcome)
}

func TestADiscardFromBeforeALossTakesNoLaterWrite(t *testing.T) {
	for _, reopened := range []bool{false, true} {
		withBench(t, 0, trueTime, func(b *bench) {
			table, row, r := keys.Prefixed([]byte("table/")), keys.AppendRow([]byte("table/p"), "row"), b.open()
			b.must(r.write(func(tx partition.Tx) {
				tx.RaiseMinVersion(partition.Guard{Scope: "tables", Version: 2})
				tx.Discard(table)
			}))
			if reopened {
				r.life.end(context.Canceled)
			}
			b.server.raiseBase(afterALoss)
			if reopened {
				r = b.openRange(partition.Range{ID: firstRange.ID, Epoch: 2})
			}
			if err := r.writeGuarded(b.Context(), row, 2); err != guards.ErrBelowMinVersion {
				t.Errorf("a write with an old guard said %v", err)
			}
			for r.writeGuarded(b.Context(), row, afterALoss) == guards.ErrBaseRaised {
				time.Sleep(time.Millisecond)
			}
			r = b.openRange(partition.Range{ID: firstRange.ID, Epoch: 3})
			snapshot := r.Tree.Latest(b.Context())
			defer snapshot.Release()
			if !snapshot.Scan(table).Next() {
				t.Error("the row is gone")
			}
		})
	}
}

func TestNoRowsChangeUnderTheLeastVersionOnceItHasBeenRead(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, row := b.open(), keys.AppendRow([]byte("catalog"), "version")
		if err := r.write(func(tx partition.Tx) {
			tx.LeastVersion()
			b.server.raiseBase(afterALoss)
			tx.Put(row, partition.Row{})
		}); err != guards.ErrBaseRaised {
			t.Errorf("a write that went by the old least version said %v", err)
		}

		read := func() (err error) {
			t := beginTx(&job{r: r, command: &partition.Command{Effect: partition.Reads}}, 0)
			defer t.finish()
			t.LeastVersion()
			return t.failure
		}
		b.slowDisks(50 * time.Millisecond)
		written := make(chan error)
		go func() { written <- r.write(func(tx partition.Tx) { tx.Put(row, partition.Row{}) }) }()
		time.Sleep(time.Millisecond)
		b.server.raiseBase(2 * afterALoss)
		if read() == nil {
			t.Error("a read was given the new least version ahead of an earlier write")
		}
		b.must(<-written)
		b.must(read())
	})
}

// The revocation comes while the command runs, after the range has first let it pass.
func TestNoCommandOutlastsTheRevocationOfItsCredential(t *testing.T) {
	for _, effect := range []partition.Effect{partition.Reads, partition.Writes} {
		withBench(t, 0, trueTime, func(b *bench) {
			r, row := b.open(), keys.AppendRow([]byte("acme/queue/jobs"), "row")
			run := func(version uint64, meanwhile func()) error {
				command := &partition.Command{Effect: effect, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
					if effect == partition.Writes {
						tx.Lock(row)
						tx.Put(row, partition.Row{})
					}
					meanwhile()
					return nil, nil
				}}
				outcome := make(chan error, 1)
				request := partition.Request{Key: row, Credentials: []partition.Guard{{Scope: "acme/keys", Version: version}}}
				(&job{r: r, command: command, request: request, finished: func(err error) { outcome <- err }}).Run()
				return maintenance.AwaitDurable(b.Context(), outcome)
			}
			expectStale := func(when string, err error) {
				if scope, stale := partition.ParseFailure(err).(partition.StaleCredential); !stale || scope != "acme/keys" {
					t.Errorf("effect %d, %s: got %v", effect, when, err)
				}
			}
			expectStale("during the command", run(1, func() {
				b.must(r.write(func(tx partition.Tx) { tx.RaiseMinVersion(partition.Guard{Scope: "acme/keys", Version: 2}) }))
			}))
			r = b.openRange(partition.Range{ID: firstRange.ID, Epoch: 2})
			expectStale("under the next owner", run(1, func() { t.Error("the command ran") }))
			b.must(run(2, func() {}))
		})
	}
}
