package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
)

// masterKeyFile is what every coordinator reads its master keys from.
type masterKeyFile struct {
	mu   sync.Mutex
	text string
}

func (f *masterKeyFile) add() (id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.text = keyring.NewMasterText() + f.text
	return keyring.Holding(f.text).Held()[0].ID
}

func (f *masterKeyFile) open() *keyring.Masters {
	masters := &keyring.Masters{Name: "the simulation", Fetch: func() (string, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.text, nil
	}}
	must(masters.Reload())
	return masters
}

// planRotations replaces the master key amid the faults, and begins a rewrite. That also encrypts a cluster whose upgrade has been finalized.
func (s *storm) planRotations(random *rand.Rand) {
	for range 3 {
		s.after(upTo(random, stormDuration), func() {
			s.orders.Go(func() {
				if _, err := ask(s.cluster, stream.UseMasterKey, s.masterKeys.add()); err == nil {
					s.count("master keys replaced", 1)
					_ = s.rewriteOutdated()
				}
			})
		})
	}
}

// rewriteOutdated fails unless there was nothing left to rewrite.
func (c *cluster) rewriteOutdated() error {
	state, err := ask(c, stream.DescribeEncryption, rpc.None{})
	if err != nil || state.OutdatedExtents == 0 {
		return err
	}
	status, err := ask(c, partition.Status, rpc.None{})
	for _, r := range status.Ranges {
		if r.Owner.Addr != "" {
			_, failure := call(c, r.Owner.Peer(c.operator.endpoint), partition.Rekey, partition.RekeyRequest{Assignment: r.Assignment(), Key: state.DataKey})
			err = cmp.Or(err, failure)
		}
	}
	return fmt.Errorf("%+v, %v", state, err)
}

func (c *cluster) checkRewrite() {
	c.await("all data gets the newest key", garbageLimit+time.Minute, c.rewriteOutdated)
}

// checkDisksForPlaintext looks for the start of what each of the latest writes has put in its row and in its blob.
// A cluster that began without encryption shows that the search finds them.
func (c *cluster) checkDisksForPlaintext() {
	const markerBytes, latest = 16, 64
	c.history.mu.Lock()
	writes := len(c.history.writes)
	c.history.mu.Unlock()
	for id := max(1, writes-latest); id <= writes; id++ {
		marker := blobContent(writeID(id), markerBytes)
		for _, n := range c.nodes {
			for _, d := range n.disks {
				if !d.Holds(marker) {
					continue
				}
				if !c.Upgrading {
					c.violation("disks hold no plaintext", "%s has that of write %d", n.addr, id)
				}
				c.count("markers found without encryption", 1)
			}
		}
	}
}
