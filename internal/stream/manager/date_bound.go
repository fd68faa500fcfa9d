package manager

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// The date bound is raised so much further than was asked, so that the nodes write it at most once in that time.
	dateBoundLead = time.Second

	// A bound that has stopped rising, as in an outage of the second site, is sent again so often, since disks may be replaced meanwhile.
	dateBoundRepeat = 2 * time.Second

	// Once enough nodes have answered, the others have dateBoundGrace from the start of a round.
	dateBoundGrace, dateBoundTimeout = 500 * time.Millisecond, 5 * time.Second
)

// dateKeeper has the nodes store the date bound, and asks them for it. See stream.RaiseDateBound.
type dateKeeper struct {
	*leadership
	meta     *metadata
	keptRows func(from, to uint64) (bool, error)

	turn    wait.Slots    // One round runs at a time, and serves those who wait for it too.
	recalls atomic.Uint64 // Counts the rounds that have begun to recall the bound.

	// Whoever has the turn may use these.
	stored, highest base.Ticks
	sent            time.Time // When the nodes were last given the stored one.
	lastRecall      uint64    // The last of those rounds that has succeeded.
}

func (k *dateKeeper) raise(ctx context.Context, at base.Ticks) (none rpc.None, err error) {
	if err := k.turn.Acquire(ctx); err != nil {
		return none, err
	}
	defer k.turn.Release()
	if at <= k.stored {
		if time.Since(k.sent) >= dateBoundRepeat {
			k.sent = time.Now()
			k.askNodes(k.stored, func(int, int) bool { return true })
		}
		return none, nil
	}
	at += base.Ticks(dateBoundLead / base.Tick)
	if !k.askNodes(at, func(answered, _ int) bool { return answered >= stream.Replicas }) {
		return none, rpc.Errorf(rpc.Unavailable, "nodes in three racks could not store the date bound")
	}
	k.stored, k.sent = at, time.Now()
	return none, nil
}

// recall answers by a round that began after it was called, since an earlier leader may have raised the bound until its owners were fenced.
func (k *dateKeeper) recall(ctx context.Context, request stream.RecallDateBoundRequest) (base.Ticks, error) {
	if k.keptRows != nil {
		if kept, err := k.keptRows(request.From, request.To); kept || err != nil {
			return 0, err
		}
	}
	begun := k.recalls.Load()
	if err := k.turn.Acquire(ctx); err != nil {
		return 0, err
	}
	defer k.turn.Release()
	if k.lastRecall <= begun {
		round := k.recalls.Add(1)
		if !k.askNodes(0, func(answered, silent int) bool { return answered > 0 && silent < stream.Replicas }) {
			return 0, rpc.Errorf(rpc.Unavailable, "too few nodes have said how far the date bound has been raised")
		}
		k.lastRecall = round
	}
	return k.highest, nil
}

// askNodes calls every node that is present. It reports whether the racks in which one has answered, and in which one has not, are enough.
func (k *dateKeeper) askNodes(at base.Ticks, isEnough func(answered, silent int) bool) bool {
	type answer struct {
		rack  string
		bound base.Ticks
		err   error
	}
	var answers chan answer
	answered, silent, pending := map[string]bool{}, map[string]int{}, 0
	k.locked(func() {
		answers = make(chan answer, len(k.meta.nodes))
		for _, n := range k.meta.nodes {
			if peer, rack := k.peer(n), n.Rack; n.present() {
				silent[rack], pending = silent[rack]+1, pending+1
				go func() {
					bound, err := stream.KeepDateBound.CallWithin(k.term.Context(), dateBoundTimeout, peer, at)
					answers <- answer{rack, bound, err}
				}()
			}
		}
	})
	for grace := time.After(dateBoundGrace); pending > 0 && (grace != nil || !isEnough(len(answered), len(silent))); {
		select {
		case <-grace:
			grace = nil
		case a := <-answers:
			pending--
			if a.err != nil {
				continue
			}
			k.highest, answered[a.rack] = max(k.highest, a.bound), true
			silent[a.rack]--
			if silent[a.rack] == 0 {
				delete(silent, a.rack)
			}
		}
	}
	return isEnough(len(answered), len(silent))
}
