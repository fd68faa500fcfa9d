package server

import (
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
)

func TestATenantsRowsExpireByItsOwnRunTimeUnderAnyOwner(t *testing.T) {
	for _, by := range []time.Duration{-25 * 365 * 24 * time.Hour, -time.Hour, time.Hour} {
		var expiries atomic.Int64
		withBench(t, 0, trueTime, func(b *bench) {
			r, key := b.open(), []byte("acct/row")
			earlier := partition.Skew{}.Then(24 * time.Hour)
			for _, skew := range []partition.Skew{earlier.Then(by), earlier} {
				b.must(r.write(func(tx partition.Tx) { tx.RaiseMinVersion(partition.Skews.Guard("acct", skew)) }))
			}
			b.must(r.runInternal("put", key, func(tx partition.Tx) error {
				if off := tx.RunTime().Sub(tx.Now()); off != by || tx.RunTime().Sub(tx.LeastRunTime()).Abs() > time.Second {
					t.Errorf("run time is off by %v, want %v", off, by)
				}
				tx.Put(key, partition.Row{ExpiresAt: tx.TimerStart().Add(time.Minute)})
				return nil
			}))
			b.must(r.maintenance.Checkpoints.CheckpointOnce())
			b.takeOver()
			for want := range int64(2) {
				if time.Sleep(50 * time.Second); expiries.Load() != want {
					t.Errorf("with a skew of %v there have been %d expiries, want %d", by, expiries.Load(), want)
				}
			}
		}, func(s *Server) {
			s.config.Application.Expire = func(tx partition.Tx, key []byte) error {
				expiries.Add(1)
				tx.Delete(key)
				return nil
			}
		})
	}
}
