package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/backup/place"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/must"
)

func newArchive(t *testing.T) *Archive {
	return must.Get(OpenOrCreate(t.Context(), must.Get(place.Open(place.Address{Location: t.TempDir()})), nil))
}

func TestAnyStretchOfAFileCanBeRead(t *testing.T) {
	a, random := newArchive(t), rand.New(rand.NewPCG(1, 2))
	for _, size := range []int64{1, segmentBytes - 1, segmentBytes, segmentBytes + 1, 3*segmentBytes + 17} {
		content := must.Get(io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), size)))
		must.Succeed(t, a.write(t.Context(), "extents/file", size, bytes.NewReader(content)))
		if stored := must.Get(a.place.List(t.Context(), "extents"))["extents/file"]; stored != storedBytes(size) || plainBytes(stored) != size {
			t.Errorf("%d bytes are stored as %d", size, stored)
		}
		for range 50 {
			offset := random.Int64N(size)
			got := make([]byte, 1+random.Int64N(size-offset))
			if err := a.readAt(t.Context(), "extents/file", size, got, offset); err != nil || !bytes.Equal(got, content[offset:][:len(got)]) {
				t.Fatalf("%d bytes at %d of %d: %v", len(got), offset, size, err)
			}
		}
	}
}

func TestAFileCannotPassForAnother(t *testing.T) {
	a, ctx := newArchive(t), t.Context()
	must.Succeed(t, a.write(ctx, "one", 2*segmentBytes, bytes.NewReader(make([]byte, 2*segmentBytes))))
	stored := must.Get(io.ReadAll(must.Get(a.place.Open(ctx, "one", 0, 0))))
	for story, tc := range map[string]struct {
		name    string
		content []byte
	}{
		"renamed":           {"two", stored},
		"cut at a segment":  {"one", stored[:sealedBytes]},
		"segments reversed": {"one", append(bytes.Clone(stored[sealedBytes:]), stored[:sealedBytes]...)},
	} {
		must.Succeed(t, a.place.Put(ctx, tc.name, bytes.NewReader(tc.content)))
		if err := a.readAt(ctx, tc.name, plainBytes(int64(len(tc.content))), make([]byte, 1), 0); rpc.CodeOf(err) != rpc.Corrupt {
			t.Errorf("%s: got %v", story, err)
		}
	}
	if a.write(ctx, "short", 10, bytes.NewReader(nil)) == nil {
		t.Error("a source that ended early made a file")
	}
}

// stalling takes a random time over every step.
type stalling struct {
	place.Place
	random *rand.Rand
}

func (s stalling) stall() { time.Sleep(time.Duration(1+s.random.IntN(1000)) << s.random.IntN(8)) }

func (s stalling) Put(ctx context.Context, name string, content io.Reader) error {
	s.stall()
	return s.Place.Put(ctx, name, content)
}

func (s stalling) List(ctx context.Context, folder string) (map[string]int64, error) {
	s.stall()
	defer s.stall()
	return s.Place.List(ctx, folder)
}

func (s stalling) Remove(ctx context.Context, name string) error {
	time.Sleep(time.Duration(1+rand.IntN(1000)) << rand.IntN(10)) // Many run at once, and so cannot share random.
	return s.Place.Remove(ctx, name)
}

// backUp does all that Create does to an archive, for a cluster that has one extent.
func backUp(ctx context.Context, a *Archive, id ID) error {
	s := &survey{pieces: []piece{{extents: []stream.ExtentID{1}}}, extents: map[stream.ExtentID]stream.Extent{1: {Length: 1}}}
	m := new(manifest)
	if err := a.propose(ctx, id, m, s); err != nil {
		return err
	}
	if f := m.Ranges[0].Extents[0]; f.CopiedBy == id {
		if err := a.write(ctx, f.name(), 1, bytes.NewReader([]byte{7})); err != nil {
			return err
		}
	}
	return a.complete(ctx, id, m)
}

// The only backup is pruned while two more, which would share its file, are being made.
func TestPruningNeverHarmsABackupThatIsKept(t *testing.T) {
	id := func(n int) ID { return ID(fmt.Sprintf("20270101T00000%d.000Z-AAAA", n)) }
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			a, ctx := newArchive(t), t.Context()
			must.Succeed(t, backUp(ctx, a, id(0)))
			for i, act := range []func(*Archive){
				func(a *Archive) { _ = backUp(ctx, a, id(1)) },
				func(a *Archive) { _ = backUp(ctx, a, id(2)) },
				func(a *Archive) { _, _ = a.Prune(ctx, 0, []ID{id(0)}) },
				func(a *Archive) { _, _ = a.Prune(ctx, 1, nil) },
			} {
				go act(&Archive{place: stalling{a.place, rand.New(rand.NewPCG(seed, uint64(i)))}})
			}
			time.Sleep(time.Minute)
			kept := 0
			for _, l := range must.Get(a.listings(ctx)) {
				if !l.Pending {
					kept++
					must.Succeed(t, a.checkPresent(ctx, filesOf(must.Get(a.readManifest(ctx, l)).Ranges)))
				}
			}
			if kept == 0 {
				t.Errorf("seed %d: no backup is left", seed)
			}
		})
	}
}
