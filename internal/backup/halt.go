package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/halt"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
	"strake/internal/wire"
)

// From format 8 on, an account whose renames or events have crossed the snapshots is taken again during a halt. That ends
// only once the snapshots have been taken, by the backup or else by a HaltWatcher, so no stall, restart or failover lets
// a rename begin too soon. Only progress depends on it: whoever takes the snapshots compares the Moves around them.

const (
	haltsAtOnce = 16

	// maxHalt bounds the wait for the moves that had begun before a halt.
	maxHalt = 10 * time.Minute
)

var (
	errAnothersTurn = errors.New("another is taking the snapshots of this halt")
	errHaltOver     = errors.New("the halt has ended")
)

// standstill is an account's snapshots that nothing has crossed, and the names that go with them. It is the result of a halt.
type standstill struct {
	WithEvents bool            `cbor:"WithEvents"`
	Pieces     []piece         `cbor:"Pieces"` // They cover the haltedKeys, in order.
	Containers []catalog.Entry `cbor:"Containers"`
	Renames    []blob.Rename   `cbor:"Renames"`
}

// haltedKeys has an account's blobs. With events it goes on through the spools to the end of the queues.
func haltedKeys(account string, withEvents bool) keys.Interval {
	within := blobsOf(account)
	if withEvents {
		within.End = keys.Prefixed(queue.Prefix(account)).End
	}
	return within
}

// halting is the work on one account's halts.
type halting struct {
	Cluster
	halt.Halts
}

func (c Cluster) halting(account string) halting {
	return halting{c, halt.Halts{Executor: c.Accounts.Executor, Account: account}}
}

// retakeHalted replaces the snapshots and the containers of some accounts.
func (c Cluster) retakeHalted(ctx context.Context, s *survey, accounts []string, m *manifest) error {
	retaking, retakingCtx := errgroup.WithContext(ctx)
	retaking.SetLimit(haltsAtOnce)
	for i := range m.Accounts {
		if a := &m.Accounts[i]; slices.Contains(accounts, a.Account.Name) {
			retaking.Go(func() error { return c.halting(a.Account.Name).replace(retakingCtx, s, a) })
		}
	}
	if err := retaking.Wait(); err != nil {
		return err
	}
	return c.noteEnd(ctx, m)
}

// replace uses the result of any halt that begins after the call, since that has all that the backup must have, and its pin keeps the extents.
func (h halting) replace(ctx context.Context, s *survey, a *accountState) error {
	record, err := persistFor(ctx, h.Latest)
	for seen := record.Number; err == nil; {
		if result := record.Result; result.Number > seen {
			if used, err := h.use(ctx, result, s, a); used || err != nil {
				return err
			}
			seen = result.Number
		}
		if err = h.advance(ctx, record, hasEvents(a.Account)); err == nil {
			record, err = persistFor(ctx, h.Latest)
		}
	}
	return err
}

// advance sees the open halt or a new one to its end, or waits a little for whoever is doing that.
func (h halting) advance(ctx context.Context, record halt.Record, withEvents bool) (err error) {
	if !record.Open {
		if err := outwaitOutages(ctx, h.Leader); err != nil {
			return err
		}
		record, err = persistFor(ctx, func(ctx context.Context) (halt.Record, error) { return h.Begin(ctx, withEvents) })
	}
	if err != nil {
		return err
	}
	if err = h.finish(ctx, record.Number); errors.Is(err, errAnothersTurn) {
		return wait.Sleep(ctx, retryPause)
	}
	h.release(context.WithoutCancel(ctx), record.Number, haltedKeys(h.Account, record.WithEvents), err)
	if err == errOutage { // No range takes that halt up again, so another must follow.
		return persist(ctx, func(ctx context.Context) error { return h.End(ctx, record.Number, halt.Result{}) })
	}
	return err
}

// release lifts a halt that has been finished, or has failed. A HaltWatcher sees to any range that it misses.
func (h halting) release(ctx context.Context, number uint64, within keys.Interval, failure error) {
	if failure != nil {
		ending, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		_ = h.End(ending, number, halt.Result{})
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	_ = h.Lift(ctx, number, within)
}

// finish takes a halt's snapshots, and ends it with those as its result. It does nothing if that has ended, and may fail with errAnothersTurn or errOutage.
func (h halting) finish(ctx context.Context, number uint64) error {
	ctx, stop := untilOutage(ctx, h.Leader)
	defer stop()
	err := h.takeTurnAndFinish(ctx, number)
	if err != nil && context.Cause(ctx) == errOutage {
		return errOutage
	}
	return err
}

func (h halting) takeTurnAndFinish(ctx context.Context, number uint64) error {
	taker := rand.Uint64()
	takeTurn := func(ctx context.Context) (halt.Record, error) { return h.TakeTurn(ctx, number, taker) }
	record, err := persistFor(ctx, takeTurn)
	if err != nil || !record.IsOpen(number) {
		return err
	} else if record.Taker != taker {
		return errAnothersTurn
	}
	var renewing sync.WaitGroup
	defer renewing.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	renewing.Go(func() { // One who has lost its turn goes on, or slow takers could keep each other from ever finishing.
		for range wait.Beats(ctx, halt.TurnLife/4) {
			if latest, err := takeTurn(ctx); err == nil && !latest.IsOpen(number) {
				stop(errHaltOver)
			}
		}
	})
	taken, err := h.takeSnapshots(ctx, record)
	if err == nil {
		err = persist(ctx, func(ctx context.Context) error { return h.endWith(ctx, number, taken) })
	}
	if errors.Is(context.Cause(ctx), errHaltOver) || errors.Is(err, errHaltOver) {
		return nil
	}
	return err
}

func (h halting) endWith(ctx context.Context, number uint64, taken *standstill) error {
	result, err := h.Store(ctx, number, wire.Marshal(taken))
	if err != nil {
		return err
	}
	return h.End(ctx, number, result)
}

// takeSnapshots imposes the halt, and takes snapshots until the moves that had begun by then have ended.
func (h halting) takeSnapshots(ctx context.Context, record halt.Record) (*standstill, error) {
	within := haltedKeys(h.Account, record.WithEvents)
	if err := persist(ctx, func(ctx context.Context) error { return h.Impose(ctx, record.Number, within) }); err != nil {
		return nil, err
	}
	for began := time.Now(); time.Since(began) < maxHalt; {
		if err := wait.Sleep(ctx, drainTime); err != nil {
			return nil, err
		}
		if taken, err := h.trySnapshots(ctx, record.WithEvents); taken != nil || err != nil {
			return taken, err
		}
		if latest, err := h.Latest(ctx); err == nil && !latest.IsOpen(record.Number) {
			return nil, errHaltOver
		}
	}
	return nil, fmt.Errorf("files or events of %s still move, though none has begun to for %s", h.Account, maxHalt)
}

// trySnapshots returns nil if something has crossed its snapshots.
func (h halting) trySnapshots(ctx context.Context, withEvents bool) (*standstill, error) {
	var earlier, m manifest
	accounts, within := []string{h.Account}, haltedKeys(h.Account, withEvents)
	s := newSurvey(h.Endpoint, h.Leader, within)
	before, err := h.retake(ctx, s, accounts, &earlier, &m)
	if err != nil {
		return nil, err
	}
	if crossed, err := h.crossedAmong(ctx, s, accounts, before, &earlier, &m); len(crossed) > 0 || err != nil {
		return nil, err
	}
	if withEvents {
		if after, err := s.readMoves(ctx, []keys.Interval{within}); err != nil || movedBetween(before, after, partition.Deliveries) {
			return nil, err
		}
	}
	m.keepNamesOf(&earlier)
	a := m.account(h.Account)
	return &standstill{withEvents, s.pieces, a.Containers, a.Renames}, nil
}

// use puts a halt's result into the backup, unless it has expired, has lost an extent, or covers too little.
func (h halting) use(ctx context.Context, result halt.Result, s *survey, a *accountState) (used bool, _ error) {
	encoded, err := persistFor(ctx, func(ctx context.Context) ([]byte, error) { return h.Load(ctx, result) })
	if encoded == nil {
		return false, err
	}
	var taken standstill
	if err := wire.UnmarshalFile(encoded, &taken); err != nil || hasEvents(a.Account) && !taken.WithEvents {
		return false, err
	}
	located := newSurvey(h.Endpoint, h.Leader)
	located.pieces = slices.Clone(taken.Pieces)
	if err := located.take(ctx); err != nil || located.retaken {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(haltedKeys(h.Account, taken.WithEvents))
	s.gaps, s.pieces = nil, append(s.pieces, taken.Pieces...)
	s.sort()
	maps.Copy(s.extents, located.extents)
	a.Containers, a.Renames = taken.Containers, taken.Renames
	return true, nil
}
