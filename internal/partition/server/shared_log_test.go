package server

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/backups"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

// splitWithLog does what the manager would, and returns the two parts once they serve.
func (b *bench) splitWithLog(r *Range, at []byte) (parts []*Range) {
	last, err := r.yield(partition.Order{NoFlush: true})
	b.must(err)
	made := []partition.Range{
		{ID: r.assignment.Range + 1, Epoch: 1, Bounds: keys.Interval{Start: r.bounds.Start, End: at}},
		{ID: r.assignment.Range + 2, Epoch: 1, Bounds: keys.Interval{Start: at, End: r.bounds.End}},
	}
	split := stream.Handover{Last: []stream.CommitRequest{last.CommitRequest}, Replaces: []stream.Owner{r.owner()}, SharesLog: true}
	for _, part := range made {
		split.Successors = append(split.Successors, stream.Successor{Owner: stream.Owner{Set: stream.SetID(part.ID), Epoch: part.Epoch}})
	}
	b.must(b.streams.HandOver(split))
	for _, part := range made {
		parts = append(parts, b.openRange(part))
	}
	return parts
}

// The server is busy enough to leave values in its logs, and these rows make up nearly all of the shared one.
func TestNoPartKeepsASharedLogOrTakesItsSecretsIntoABackup(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const rows = 20
		r, secret := b.open(), []byte("an account's key")
		b.must(r.write(func(tx partition.Tx) { tx.Put(partition.Secrets.Start, partition.Row{Value: secret}) }))
		for i := range rows {
			b.must(r.send(fmt.Append(nil, "account/", i), 1000))
		}
		time.Sleep(2 * maintenance.TickInterval)
		shared := r.Set.Extents(stream.Log)

		for _, part := range b.splitWithLog(r, []byte("account")) {
			snapshot, err := part.snapshot(b.Context())
			b.must(err)
			tables, err := backups.SnapshotTables(snapshot.Root)
			b.must(err)
			for _, table := range tables {
				stored, err := part.Tables.Read(context.Background(), table.ID, table.Bytes, 0, table.Bytes)
				if err != nil || bytes.Contains(stored, secret) {
					b.Errorf("the backup of %v would copy extent %d, which has the secret or is a log: %v", part.bounds, table.ID, err)
				}
			}
			for _, log := range shared {
				if part.Set.Lists(log.ID) {
					b.Errorf("%v still lists extent %d of the shared log", part.bounds, log.ID)
				}
			}
			if isEmpty := part.bounds.Overlaps(partition.Secrets); (len(tables) == 0) != isEmpty {
				b.Errorf("the backup of %v has %d tables", part.bounds, len(tables))
			}
		}
	}, func(s *Server) { s.shared.Values.Limits.BusyBytesPerSecond = 100 })
}
