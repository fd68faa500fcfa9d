package client

import (
	"slices"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestASetEndsIfAnExtentWasSealedShortOfWhatItWrote(t *testing.T) {
	withOwner(t, func(c *cluster, _ *machine, set *Set) {
		id, err := set.WriteTable(c.ctx, make([]byte, 1000))
		c.must(err)
		c.must(set.Commit([]byte("root"), nil))
		set.seal(id, stream.StoredBytes(2000))
		committed := make(chan error, 1)
		go func() { committed <- set.Commit([]byte("later"), nil) }()
		select {
		case err := <-committed:
			if err == nil || set.Context().Err() == nil {
				t.Errorf("the commit gave %v, and the set's end is %v", err, set.Context().Err())
			}
		case <-time.After(time.Minute):
			t.Error("the commit is still being repeated")
		}
	})
}

func TestASetOutlivesARootThatIsLargerThanOneCall(t *testing.T) {
	withOwner(t, func(c *cluster, _ *machine, set *Set) {
		if err := set.Commit(make([]byte, rpc.MaxBodyBytes+1), nil); rpc.CodeOf(err) != rpc.Invalid {
			t.Fatalf("the commit gave %v", err)
		}
		c.must(set.Commit([]byte("smaller"), nil))
	})
}

// The drop has yet to be committed, so only the last commit can tell the manager of the reader.
func TestAYieldKeepsADroppedExtentForItsReader(t *testing.T) {
	withOwner(t, func(c *cluster, _ *machine, set *Set) {
		log, _, err := set.ReplayLog(0, func([]byte) error { return nil })
		c.must(err)
		blobs := set.OpenBlobs()
		span, err := blobs.Write(c.ctx, []byte("blob"))
		c.must(err)
		set.KeepForReader([]stream.Span{span})
		set.mu.Lock() // As Drop does, but with no commit to follow.
		set.drops = append(set.drops, span.Extent)
		set.mu.Unlock()
		last, err := set.Yield(log, blobs)
		c.must(err)
		if want := []stream.Kept{{Extent: span.Extent, For: stream.HoldDuration}}; !slices.Equal(last.Keep, want) {
			t.Errorf("it drops %v and keeps %v, want %v", last.Drop, last.Keep, want)
		}
	})
}

// A read may still be running when the last commit is made up.
func TestASetThatHasBeenHandedBackKeepsNothingMore(t *testing.T) {
	for story, handBack := range map[string]func(*Set, *Log, *BlobWriter) error{
		"yielded": func(set *Set, log *Log, blobs *BlobWriter) error {
			_, err := set.Yield(log, blobs)
			return err
		},
		"released": func(set *Set, log *Log, blobs *BlobWriter) error {
			log.Close()
			blobs.Close()
			_, err := set.HandBack([]byte("root"), nil)
			return err
		},
	} {
		withOwner(t, func(c *cluster, _ *machine, set *Set) {
			log, _, err := set.ReplayLog(0, func([]byte) error { return nil })
			c.must(err)
			blobs := set.OpenBlobs()
			span, err := blobs.Write(c.ctx, []byte("blob"))
			c.must(err)
			c.must(handBack(set, log, blobs))
			if set.KeepForReader([]stream.Span{span}) {
				t.Errorf("a set that was %s says that it keeps an extent", story)
			}
		})
	}
}

func TestATableThatACommitDropsIsForgotten(t *testing.T) {
	withOwner(t, func(c *cluster, own *machine, set *Set) {
		id, err := set.WriteTable(c.ctx, make([]byte, 1000))
		c.must(err)
		c.must(set.Commit([]byte("root"), nil))
		c.must(set.Commit([]byte("later"), []stream.ExtentID{id}))
		if own.client.locations.get(id) != nil {
			t.Error("it still knows where the table was")
		}
	})
}

// A full cache forgets at random, and then only the manager knows where the extent is.
func TestAnOwnerLearnsAgainWhatItsCacheHasLost(t *testing.T) {
	withOwner(t, func(c *cluster, own *machine, set *Set) {
		id, err := set.WriteTable(c.ctx, make([]byte, 1000))
		c.must(err)
		c.must(set.Commit([]byte("root"), nil))
		ids, table := []stream.ExtentID{id}, set.describe(id)
		own.client.locations.forget(ids)
		if time.Sleep(2 * moveCheckInterval); own.client.locations.get(id) == nil {
			t.Error("its next read must ask the manager")
		}
		c.must(set.Commit([]byte("later"), ids))
		own.client.locations.forget(ids)
		if own.client.noteMoves([]stream.Extent{table}); own.client.locations.get(id) != nil {
			t.Error("a late answer brought back a dropped extent")
		}
	})
}

func TestAnOwnerDropsOnlyTheOutdatedExtentsThatItNeverHeardOf(t *testing.T) {
	withOwner(t, func(c *cluster, own *machine, set *Set) {
		known, err := set.allocate(c.ctx, stream.AllocateRequest{Kind: stream.Log})
		c.must(err)
		_, err = askManager(c.ctx, own.client, stream.Allocate, stream.AllocateRequest{Owner: set.owner, Kind: stream.Log})
		c.must(err)
		expectLeft := func(count int) {
			t.Helper()
			c.must(set.DropOutdatedStrays(c.ctx))
			c.must(set.Commit([]byte("root"), nil))
			state, err := askManager(c.ctx, own.client, stream.Preview, set.owner.Set)
			if err != nil || len(state.Extents) != count || state.Extents[0].ID != known.extent.ID {
				t.Fatalf("the set lists %v (%v), want %d from extent %d on", state.Extents, err, count, known.extent.ID)
			}
		}
		expectLeft(2)
		set.Outdate(known.extent.KeyNumber + 1)
		set.allocating++ // Its answer may be on the way.
		expectLeft(2)
		set.allocating--
		expectLeft(1)
	})
}
