package client

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/stream"
)

// withOwner runs test on a cluster of four racks, in which node a owns the set.
func withOwner(t *testing.T, test func(*cluster, *machine, *Set)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour) // The disks wake.
		defer stop()
		c := newCluster(ctx, t)
		c.do("cluster", []string{"a", "b", "c", "d"})
		set, _, err := c.nodes["a"].client.Acquire(ctx, stream.Owner{Set: storySet, Epoch: 1})
		c.must(err)
		test(c, c.nodes["a"], set)
	})
}

func TestReadsGoOnWhileTheOwnDiskHangsEvenForWhatIsCached(t *testing.T) {
	withOwner(t, func(c *cluster, own *machine, set *Set) {
		table := bytes.Repeat([]byte("row"), 1000)
		id, err := set.WriteTable(c.ctx, table)
		c.must(err)
		own.disk.StallCache(time.Minute)
		var readers sync.WaitGroup
		for range 100 { // More than the node has workers.
			readers.Go(func() {
				began, span := time.Now(), stream.Span{Extent: id, Length: int64(len(table))}
				got, err := own.client.ReadToKeep(c.ctx, nil, span, 0, span.Length)
				if took := time.Since(began); !bytes.Equal(got, table) || took > time.Second {
					t.Errorf("a read took %v, and gave %d bytes and %v", took, len(got), err)
				}
			})
		}
		readers.Wait()
	})
}

func TestAFlushLeavesAHungDiskOfAHealthyNode(t *testing.T) {
	withOwner(t, func(c *cluster, own *machine, set *Set) {
		var hang sync.Once
		ctx := WithClass(c.ctx, func() admission.Class { // First asked once the extent has been made.
			hang.Do(func() { own.disk.Stall(10 * time.Minute) })
			return admission.Flush
		})
		began := time.Now()
		_, err := set.WriteTable(ctx, make([]byte, 1000))
		if took := time.Since(began); err != nil || took > 10*time.Second {
			t.Errorf("the table took %v, and gave %v", took, err)
		}
	})
}
