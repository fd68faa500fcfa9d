package server

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

func TestARowThatReusesADiscardedKeyOutlivesTheDiscard(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		withBench(t, 0, trueTime, func(b *bench) {
			r, key := b.open(), keys.AppendRow([]byte("acct/queue"), "m1")
			put := func(key []byte) error {
				return r.runAs(partition.Command{}, func(tx partition.Tx) { tx.Put(key, partition.Row{}) })
			}
			b.must(r.write(func(tx partition.Tx) { tx.Discard(keys.Prefixed(key[:len(key)-1])) }))
			b.must(put(keys.AppendRow([]byte("acct/queue"), "other")))
			if takeover {
				r = b.takeOver()
			}
			if err := put(key); rpc.CodeOf(err) == rpc.Unavailable {
				time.Sleep(time.Second)
				b.must(put(key))
			}
			b.must(r.maintenance.Checkpoints.CheckpointOnce())
			b.must(b.takeOver().write(func(tx partition.Tx) {
				if !tx.Scan(keys.Prefixed(key)).Next() {
					t.Error("the row has gone")
				}
			}))
		})
	}
}
