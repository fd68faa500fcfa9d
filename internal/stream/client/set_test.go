package client

import (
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
