package blob

import (
	"errors"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func (f *fixture) acquire(seconds int64) error {
	_, err := f.ref.Lease(f.Context(), LeaseRequest{Action: Acquire, Proposed: "mine", Seconds: seconds}, Conditions{})
	return err
}

func TestTheLeaseOfUncommittedBlocksHoldsAgainstEveryWriter(t *testing.T) {
	for name, write := range map[string]func(*fixture, Conditions) error{
		"block": func(f *fixture, k Conditions) error {
			return f.ref.PutBlock(f.Context(), []byte("b"), Body{Last: []byte("b")}, k)
		},
		"list": func(f *fixture, k Conditions) error {
			_, err := f.ref.PutBlockList(f.Context(), []BlockChoice{{[]byte("a"), Latest}}, Attributes{}, k)
			return err
		},
		"put": func(f *fixture, k Conditions) error {
			_, err := f.put(Creation{Type: AppendBlob, Conditions: k})
			return err
		},
		"copy": func(f *fixture, k Conditions) error {
			_, err := f.ref.Copy(f.Context(), Properties{Type: BlockBlob}, nil, k)
			return err
		},
		"delete": func(f *fixture, k Conditions) error {
			return f.ref.Delete(f.Context(), &Deletion{Conditions: k})
		},
	} {
		f := newFixture(t)
		if err := f.acquire(0); !errors.Is(err, errNotFound) {
			t.Errorf("the lease of nothing gives %v", err)
		}
		f.stage("a")
		must.Succeed(t, f.acquire(0))
		if err := write(f, Conditions{}); !errors.Is(err, errLeaseMissing) {
			t.Errorf("%s without the lease gives %v", name, err)
		}
		if err := write(f, Conditions{LeaseID: "other"}); err == nil || errors.Is(err, errNotFound) {
			t.Errorf("%s with another lease gives %v", name, err)
		}
		must.Succeed(t, write(f, Conditions{LeaseID: "mine"}))
		if err := f.ref.PutBlock(t.Context(), []byte("c"), Body{Last: []byte("c")}, Conditions{}); (err == nil) != (name == "delete") {
			t.Errorf("after %s, a block without the lease gives %v", name, err)
		}
	}
}

func TestTheLeaseOfUncommittedBlocksLapsesAndProlongsNothing(t *testing.T) {
	f := newFixture(t)
	f.stage("a")
	f.collectAfter(stageLife - time.Minute)
	must.Succeed(t, f.acquire(15))
	f.ok(f.ref.BlockList(t.Context(), 0, Latest, Conditions{LeaseID: "mine"}))
	f.collectAfter(16 * time.Second)
	if _, err := f.ref.BlockList(t.Context(), 0, Latest, Conditions{LeaseID: "mine"}); !errors.Is(err, errLeaseLost) {
		t.Errorf("a lease that has lapsed gives %v", err)
	}
	f.collectAfter(time.Minute)
	f.expectRows(0)
}

func TestUncommittedBlocksAreNotLeasedBeforeFormat9(t *testing.T) {
	f := newFixture(t)
	f.store.Format = format.NewGate(format.V8)
	f.stage("a")
	if err := f.acquire(0); !errors.Is(err, errNotFound) {
		t.Errorf("got %v", err)
	}
}

func TestAnUndeletedBlobTakesTheLeaseOfItsUncommittedBlocks(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: time.Hour}
	f.ok(f.put(Creation{Type: BlockBlob}))
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{}))
	f.stage("a")
	must.Succeed(t, f.acquire(0))
	must.Succeed(t, f.ref.Undelete(t.Context()))
	if got := must.Get(f.ref.Stat(t.Context(), 0, Conditions{})).Lease; got.ID != "mine" {
		t.Errorf("its lease is %+v", got)
	}
}

func TestARestoreMovesTheLeaseOfUncommittedBlocks(t *testing.T) {
	for _, tc := range []struct{ before, after stage }{
		{stage{blocks: 1}, stage{blocks: 1}},
		{stage{blocks: 1, start: 7}, stage{blocks: 1, start: 7}},
		{stage{blocks: 1, lease: Lease{"mine", 15, 5, false}}, stage{blocks: 1, lease: Lease{"mine", 15, 5 + ticksPerSecond, false}}},
	} {
		key := keys.AppendRow([]byte("account/blob/scans/1/a"), []byte{stageRow})
		row := partition.Row{Value: appendEncoded([]byte{formatVersion}, &record{&tc.before, nil})}
		row.Value = must.Get(ShiftTimers(key, row, time.Second))
		var got stage
		if must.Get(parseRow(row, &got)); got != tc.after {
			t.Errorf("%+v has become %+v", tc.before, got)
		}
	}
}

func TestACopyNeedsAnInfiniteLeaseOnUncommittedBlocksToo(t *testing.T) {
	f := newFixture(t)
	f.stage("a")
	must.Succeed(t, f.acquire(15))
	_, err := f.ref.Copy(t.Context(), Properties{Type: BlockBlob, Origin: Origin{ID: "id"}}, nil, Conditions{LeaseID: "mine"})
	f.refused(err, errFiniteLease)
}
