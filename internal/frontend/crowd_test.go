package frontend

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/test/must"
)

// crowdedRouter serves the bodies of blobs whose names have "crowd" in them at a fixed rate.
type crowdedRouter struct {
	*site
	turns <-chan time.Time
}

func (r crowdedRouter) RangeStart(key []byte) []byte {
	starts := r.Boundaries(keys.Interval{End: key})
	return starts[len(starts)-1]
}

func (r crowdedRouter) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if len(request.Body) > 0 && bytes.Contains(request.Key, []byte("crowd")) {
		select {
		case <-r.turns:
		case <-time.After(limits.Command):
			return nil, rpc.Errorf(rpc.Busy, "its turn has not come")
		}
	}
	return r.site.Execute(ctx, command, request)
}

func (s *site) keepUploading(ctx context.Context, target string, body []byte) {
	for wait.Sleep(ctx, time.Second) == nil {
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodPut, target, bytes.NewReader(body)))
		request.Header.Set("x-ms-blob-type", "BlockBlob")
		if response, err := s.stale.Do(request); err == nil {
			response.Body.Close()
		}
	}
}

// moodyRouter lets a test delay or refuse the commands that have bodies.
type moodyRouter struct {
	*site
	before func(partition.Request) error
}

func (r moodyRouter) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if len(request.Body) > 0 {
		if err := r.before(request); err != nil {
			return nil, err
		}
	}
	return r.site.Execute(ctx, command, request)
}

var errBusy = rpc.Errorf(rpc.Busy, "too many wait")

// Far more come than are served while one may wait. At the back of the queue, each retry would be a lottery.
func TestUploadsThatAreRefusedAtTheGateEndInTheOrderInWhichTheyCame(t *testing.T) {
	const clients, interval = 150, 200 * time.Millisecond
	atSite(t, func(s *site) {
		s.memoryBytes = 64 << 20
		turns := time.Tick(interval)
		s.stale = s.serve(moodyRouter{s, func(request partition.Request) error {
			if len(request.Body) < 1<<20 {
				s.Errorf("a chunk has only %d bytes", len(request.Body))
			}
			<-turns
			return nil
		}})
		signature, body, began := s.accountSignature(0), noise(1<<20), time.Now()
		put := func(name string) int {
			return s.stream(s.Context(), http.MethodPut, blobURL+"box/"+name+"?"+signature, bytes.NewReader(body), len(body))
		}
		var crowd sync.WaitGroup
		for i := range clients {
			crowd.Go(func() {
				inTurn := time.Duration(i+1) * interval
				for ; put(fmt.Sprint(i)) != http.StatusCreated; inTurn += time.Second { // Others may pass while it is away.
					time.Sleep(time.Second)
				}
				if took := time.Since(began); took > inTurn+time.Second {
					s.Errorf("upload %d ended after %v, and its turn came after %v", i, took, inTurn)
				}
				put(fmt.Sprint(i, "-later"))
			})
			time.Sleep(time.Millisecond)
		}
		crowd.Wait()
	})
}

func TestAnUploadIsRefusedBeforeItsFirstChunkOrNotAtAll(t *testing.T) {
	atSite(t, func(s *site) {
		s.memoryBytes = 256 << 20
		var mu sync.Mutex
		var sent int
		var refuses func(partition.Request) bool
		s.stale = s.serve(moodyRouter{s, func(request partition.Request) error {
			mu.Lock()
			defer mu.Unlock()
			if sent++; refuses(request) {
				return errBusy
			}
			return nil
		}})
		put := func(chunks int, policy func(partition.Request) bool) (status int, took time.Duration) {
			mu.Lock()
			sent, refuses = 0, policy
			mu.Unlock()
			began, body := time.Now(), make([]byte, chunks*partition.MaxBlobBytes)
			return s.stream(s.Context(), http.MethodPut, blobURL+"box/a?"+s.accountSignature(0), bytes.NewReader(body), len(body)), time.Since(began)
		}

		// Were the refusal prompt, a client could spend the front-end's link on bodies that are all refused.
		if status, took := put(2, func(partition.Request) bool { return true }); status != http.StatusServiceUnavailable || sent != 1 || took < 3*time.Second || took > limits.Command {
			s.Errorf("an upload to a busy owner got %d after %v, and sent %d chunks", status, took, sent)
		}
		if status, _ := put(4, func(partition.Request) bool { return sent > 2 && sent < 12 }); status != http.StatusCreated {
			s.Errorf("an upload whose owner became busy got %d", status)
		}
		if status, _ := put(4, func(r partition.Request) bool { return sent > 2 && !r.Finishing }); status != http.StatusCreated {
			s.Errorf("an upload whose owner serves only what has begun got %d", status)
		}
	})
}

func TestACrowdOfUploadsHoldsUpNoOtherKeyOrRange(t *testing.T) {
	const clients = 500
	for name, tc := range map[string]struct {
		blobs, bytes int
		neighbour    string // The container is split at "m".
	}{
		"another key":            {1, 1 << 20, "box/d"},
		"another range":          {clients, 1 << 20, "box/z"},
		"bodies of a small size": {clients, 200 << 10, "box/z"},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.memoryBytes = 128 << 20
				s.stale = s.serve(crowdedRouter{s, time.Tick(50 * time.Millisecond)})
				signature, body := s.accountSignature(0), noise(tc.bytes)
				upload := func() {
					s.expect(http.StatusCreated, "PUT "+blobURL+tc.neighbour+"?"+signature, string(body), asBlock...)
				}
				upload()

				ctx, stop := context.WithCancel(s.Context())
				var crowd sync.WaitGroup
				for i := range clients {
					crowd.Go(func() { s.keepUploading(ctx, fmt.Sprintf("%sbox/crowd%d?%s", blobURL, i%tc.blobs, signature), body) })
				}
				time.Sleep(5 * time.Second)
				for range 3 {
					began := time.Now()
					if upload(); time.Since(began) > 3*time.Second {
						s.Errorf("the neighbour's upload took %v", time.Since(began))
					}
				}
				stop()
				crowd.Wait()
				time.Sleep(5 * time.Minute) // The last chunks are given up.
			})
		})
	}
}
