package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// slowExtent takes appends, each of which lasts for delay.
type slowExtent struct {
	delay time.Duration
	err   error

	mu      sync.Mutex
	stored  []byte
	appends int
}

func (e *slowExtent) append(ctx context.Context, payloads ...[]byte) (stream.Position, error) {
	if err := errors.Join(wait.Sleep(ctx, e.delay), e.err); err != nil {
		return stream.Position{}, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	start, blocks := stream.Position{Extent: 7, Offset: int64(len(e.stored))}, asBlocks(payloads...)
	stream.Key(nil).Place(blocks, start)
	e.stored, e.appends = append(e.stored, blocks...), e.appends+1
	return start, nil
}

func (e *slowExtent) holds(at stream.Position, payload []byte) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return bytes.HasPrefix(e.stored[at.Offset:], stream.AppendBlocks(nil, payload, at))
}

func TestSmallBlobsShareAppendsAndEachLearnsItsOwnPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobs = 300
		groups, extent, random := newBlobGroups(make(turns, 1)), &slowExtent{delay: 5 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
		var writers sync.WaitGroup
		for i := range blobs {
			size := []int{0, stream.BlockPayloadBytes, random.IntN(10_000), random.IntN(300_000)}[i%4]
			writers.Go(func() {
				payload := bytes.Repeat([]byte{byte(i)}, size)
				if at, err := groups.write(t.Context(), payload, extent.append); err != nil || !extent.holds(at, payload) {
					t.Errorf("blob %d, of %d bytes, is not at %v: %v", i, size, at, err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		writers.Wait()
		if inFlight := len(groups.turns[0]) + len(groups.turns[1]); extent.appends > blobs/4 || inFlight != 0 || groups.gathering != nil {
			t.Errorf("there were %d appends, and %d are left in flight", extent.appends, inFlight)
		}
	})
}

func TestABlobWaitsOnlyBehindAnotherAndOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups, quick, stuck := newBlobGroups(make(turns, 1)), new(slowExtent), &slowExtent{delay: time.Hour}
		for _, want := range []time.Duration{0, maxGatherTime} {
			began := time.Now()
			if _, err := groups.write(t.Context(), []byte("a"), quick.append); err != nil || time.Since(began) != want {
				t.Errorf("it took %s, and not %s: %v", time.Since(began), want, err)
			}
			go groups.write(t.Context(), []byte("b"), stuck.append)
			synctest.Wait()
		}
	})
}

func TestAGroupSharesItsFailureButNotItsWritersCancellation(t *testing.T) {
	for _, failure := range []error{nil, errors.New("the disk failed")} {
		synctest.Test(t, func(t *testing.T) {
			groups, extent := newBlobGroups(make(turns, 1)), &slowExtent{delay: 10 * time.Millisecond, err: failure}
			patience := time.Hour
			if failure == nil {
				patience = 15 * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for range 2 { // One is in flight, and the other gathers.
				go groups.write(ctx, []byte("a"), extent.append)
				synctest.Wait()
			}
			if at, err := groups.write(t.Context(), []byte("b"), extent.append); !errors.Is(err, failure) || err == nil && !extent.holds(at, []byte("b")) {
				t.Errorf("got %v, %v; want %v", at, err, failure)
			}
		})
	}
}

func TestMoreSetsDoNotMakeMoreAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sets, blobs, gap = 8, 800, 100 * time.Microsecond
		shared, extent := make(turns, maxGroupsInFlight), &slowExtent{delay: 2 * time.Millisecond}
		var groups [sets]*blobGroups
		for i := range groups {
			groups[i] = newBlobGroups(shared)
		}
		var writers sync.WaitGroup
		for i := range blobs {
			writers.Go(func() {
				payload := []byte{byte(i)}
				if at, err := groups[i%sets].write(t.Context(), payload, extent.append); err != nil || !extent.holds(at, payload) {
					t.Errorf("blob %d is not at %v: %v", i, at, err)
				}
			})
			time.Sleep(gap)
		}
		writers.Wait()
		if most := maxGroupsInFlight*int(blobs*gap/extent.delay) + 2*sets; extent.appends > most {
			t.Errorf("there were %d appends, and not at most %d", extent.appends, most)
		}
	})
}

func TestBlobsThatComeSinglyDoNotWaitForOtherSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, extent := make(turns, maxGroupsInFlight), &slowExtent{delay: 10 * time.Millisecond}
		var writers sync.WaitGroup
		for range 100 {
			writers.Go(func() {
				groups := newBlobGroups(shared)
				for range 3 {
					began := time.Now()
					if _, err := groups.write(t.Context(), []byte("a"), extent.append); err != nil || time.Since(began) != extent.delay {
						t.Errorf("it took %s: %v", time.Since(began), err)
					}
				}
			})
		}
		writers.Wait()
	})
}

func TestAStuckGroupGivesUpItsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups, stuck := newBlobGroups(make(turns, 1)), &slowExtent{delay: time.Hour}
		groups.crowded.Store(true)
		go groups.write(t.Context(), []byte("a"), stuck.append)
		for _, want := range []int{2, 0} {
			synctest.Wait()
			if taken := len(groups.turns[0]) + len(groups.turns[1]); taken != want {
				t.Errorf("%d turns are taken, and not %d", taken, want)
			}
			time.Sleep(maxTurnTime)
		}
	})
}
