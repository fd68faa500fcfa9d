package cache

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamOfBlocksEvictsNeitherHotBlocksNorMetadata(t *testing.T) {
	const capacity, pieceBytes, kept = 4 << 20, 4 << 10, 50
	c := New(capacity)
	var hot, metadata [kept]Slot[int]
	for i := range kept {
		hot[i].Fill(c, &i, pieceBytes, Data)
		metadata[i].Fill(c, &i, pieceBytes, Metadata)
	}
	for n := range 20_000 {
		new(Slot[int]).Fill(c, &n, pieceBytes, Data)
		if hot[n%kept].Get(Data) == nil {
			t.Fatalf("a hot block was gone after %d others", n)
		}
		if n%50 == 0 && metadata[n/50%kept].Get(Metadata) == nil {
			t.Fatalf("seldom used metadata was gone after %d blocks", n)
		}
	}
	if bytes := c.Bytes(); bytes > capacity || bytes < capacity*9/10 {
		t.Errorf("holds %d bytes of %d", bytes, capacity)
	}
}

func TestOversizedAndEvictedPiecesAreNotKept(t *testing.T) {
	c := New(1 << 20)
	var oversized, evicted Slot[int]
	oversized.Fill(c, new(int), 1<<19, Data)
	evicted.Fill(c, new(int), 1<<10, Data)
	evicted.Evict(c)
	evicted.Evict(c)
	if oversized.Peek() != nil || evicted.Peek() != nil || c.Bytes() != 0 {
		t.Errorf("holds %d bytes", c.Bytes())
	}
}

func TestFullRootOutlivesItsUsers(t *testing.T) {
	c := New(1 << 20)
	Root[int](c, 1).Fill(c, new(int), 1, Metadata)
	runtime.GC()
	if Root[int](c, 1).Peek() == nil || Root[int](c, 2).Peek() != nil {
		t.Error("a root has the wrong piece")
	}
}

func TestConcurrentMissesShareAFetchButNotItsFailure(t *testing.T) {
	const callers = 10
	for _, failure := range []error{nil, errors.New("unreadable")} {
		synctest.Test(t, func(t *testing.T) {
			c := New(1 << 20)
			var slot Slot[int]
			var fetches, failures atomic.Int32
			fetch := func() (*int, error) {
				first := fetches.Add(1) == 1
				if time.Sleep(loadPatience / 2); first && failure != nil {
					return nil, failure
				}
				return slot.Fill(c, new(int), 1, Data), nil
			}
			var group sync.WaitGroup
			for range callers {
				group.Go(func() {
					if _, err := slot.Load(c, fetch); err != nil {
						failures.Add(1)
					}
				})
			}
			group.Wait()
			if failure == nil && fetches.Load() != 1 || failure != nil && failures.Load() != 1 {
				t.Errorf("with failure %v: %d fetches, %d failures", failure, fetches.Load(), failures.Load())
			}
		})
	}
}
