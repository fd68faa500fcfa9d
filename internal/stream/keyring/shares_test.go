package keyring

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/test/must"
)

func TestAnyMajorityOfTheSharesMakesTheKeyAndNoMinorityDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	keys := [][]byte{make([]byte, stream.KeyBytes), bytes.Repeat([]byte{0xff}, stream.KeyBytes)}
	for range 10 {
		keys = append(keys, make([]byte, stream.KeyBytes))
		random.Read(keys[len(keys)-1])
	}
	for i, key := range keys {
		whole, members := newMaster(key), 3+2*(i%2)
		for present := uint(1); present < 1<<members; present++ {
			var text string
			for member := range members {
				if present&(1<<member) != 0 {
					text += strings.Repeat(" "+whole.ShareFor(fmt.Sprint("c", member), members/2+1), 2) + "# A share counts once.\r\n"
				}
			}
			got := must.Get(ParseMasters(text))
			if len(got) != 1 || got[0].ID != whole.ID || bytes.Equal(got[0].key, key) != (bits.OnesCount(present) > members/2) {
				t.Fatalf("the shares %b of %d give %+v", present, members, got)
			}
		}
	}
}

// A replacement's share must fit those that any earlier build has made.
func TestSharesAreMadeAsTheyAlwaysWere(t *testing.T) {
	const want = "share ARA5NDkwN2QwZDY1ZWMzOGZmIL4fFU184/jnbUYrKG8kcRSjOM3tMvjrwpvidlg4KYM8AwJjMTBRD+y4TAiyNm3dxy3LL1vwBxg7+AwHiBNi2mFlGvZ3uoTZci5VmRtMvOI7gM66gY/N2ZyEBQ==\n"
	if got := Holding("AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=").Held()[0].ShareFor("c1", 3); got != want {
		t.Errorf("%q", got)
	}
}

func TestADamagedShareIsRefusedAndNotQuoted(t *testing.T) {
	sound := must.Get(base64.StdEncoding.DecodeString(strings.TrimPrefix(Holding(NewMasterText()).Held()[0].ShareFor("c1", 2), sharePrefix)))
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:i]} {
			if _, err := ParseMasters(sharePrefix + base64.StdEncoding.EncodeToString(damaged)); !strings.HasPrefix(fmt.Sprint(err), "line 1 is ") || len(err.Error()) > 70 {
				t.Errorf("damage at byte %d gives %v", i, err)
			}
		}
	}
}

// holders are five coordinators with a share each, of which none runs at first.
type holders struct {
	t       *testing.T
	network *rpctest.Network
	whole   Master
}

func (h holders) start(name, text string) *Masters {
	endpoint := h.network.Endpoint(h.t, name)
	masters := Holding(text)
	masters.Others = func() (others []rpc.Caller) {
		for i := range 5 {
			if other := fmt.Sprint("c", i); other != name {
				others = append(others, endpoint.Peer(other))
			}
		}
		return others
	}
	stream.AskForShare.Serve(endpoint, func(_ context.Context, id string) ([]byte, error) { return masters.Tell(id) })
	return masters
}

func (h holders) startWithShare(name string) *Masters {
	return h.start(name, h.whole.ShareFor(name, 3))
}

func (h holders) expectKey(masters *Masters, within time.Duration) {
	h.t.Helper()
	began := time.Now()
	if found, err := masters.Find(h.whole.ID); err != nil || !bytes.Equal(found.key, h.whole.key) || time.Since(began) > within {
		h.t.Fatalf("after %v: %v", time.Since(began), err)
	}
}

func withHolders(t *testing.T, test func(holders)) {
	synctest.Test(t, func(t *testing.T) { test(holders{t, rpctest.NewNetwork(), Holding(NewMasterText()).Held()[0]}) })
}

func TestAKeyIsGatheredAsSoonAsAMajorityRuns(t *testing.T) {
	withHolders(t, func(h holders) {
		first := h.startWithShare("c0")
		h.startWithShare("c1")
		h.start("c2", NewMasterText())
		if _, err := first.Find(h.whole.ID); !strings.Contains(fmt.Sprint(err), "only 2 of the 3 shares") || !strings.Contains(err.Error(), "has nothing of that key") {
			h.t.Fatalf("two shares and another key give %v", err)
		}
		time.AfterFunc(time.Second, func() { h.startWithShare("c3") })
		h.expectKey(first, 2*time.Second)
		must.Get(first.Reload())
		first.Others = nil
		h.expectKey(first, 0)
	})
}

func TestOneCoordinatorWithTheWholeKeyIsEnough(t *testing.T) {
	withHolders(t, func(h holders) {
		whole := h.start("c0", base64.StdEncoding.EncodeToString(h.whole.key))
		h.expectKey(h.startWithShare("c1"), gatherPause)
		told := must.Get(whole.Tell(h.whole.ID))
		if bytes.Contains(told, h.whole.key) || bytes.Contains(told, []byte(base64.StdEncoding.EncodeToString(h.whole.key))) {
			h.t.Error("any node that asks can read the key")
		}
	})
}
