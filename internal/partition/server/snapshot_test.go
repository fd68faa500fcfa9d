package server

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/must"
)

func TestAPauseOfMovesIsOneBackupsAndOneTenants(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		tell := func(id uint64, end bool) {
			must.Get(r.server.pauseMoves(b.Context(), partition.Pause{Tenant: "acme", ID: id, End: end}))
		}
		expect := func(when, key string, paused bool) {
			ran, outcome := false, make(chan error, 1)
			command := &partition.Command{Effect: partition.Reads, BeginsMove: true, Run: func(partition.Tx, partition.Request) ([]byte, error) {
				ran = true
				return nil, nil
			}}
			(&job{r: r, command: command, request: partition.Request{Key: []byte(key)}, finished: func(err error) { outcome <- err }}).Run()
			if b.must(<-outcome); ran == paused {
				b.Errorf("%s, a move of %s ran: %t", when, key, ran)
			}
		}
		tell(1, false)
		tell(2, false)
		expect("at first", "acme2/blob/lake", false)
		must.Get(r.snapshot(b.Context()))
		tell(2, true)
		expect("after another backup", "acme/blob/lake", true)
		for range 3 {
			time.Sleep(partition.MovePause / 2)
			tell(1, false)
		}
		expect("after renewals", "acme/blob/lake", true)
		tell(1, true)
		expect("after its end", "acme/blob/lake", false)
		tell(3, false)
		time.Sleep(partition.MovePause)
		expect("after it has lapsed", "acme/blob/lake", false)
	})
}

func TestRenamesThatWaitForABackupAreNoLoad(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		move := &partition.Command{Op: 1, Effect: partition.Reads, BeginsMove: true, Run: func(partition.Tx, partition.Request) ([]byte, error) { return nil, nil }}
		b.server.commands[move.Op] = move
		b.must(b.send(r, move, time.Second))
		must.Get(r.server.pauseMoves(b.Context(), partition.Pause{Tenant: "account"}))
		err := b.send(r, move, time.Second)
		if err == nil || r.load.RequestCount() != 1 {
			b.Errorf("the paused move gave %v, and %d requests were counted", err, r.load.RequestCount())
		}
	})
}
