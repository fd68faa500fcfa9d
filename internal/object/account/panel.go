package account

import (
	"context"
	"fmt"
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The leader's side of witness.go.
const (
	panelKey    = "accounts/panel"
	panelFormat = 1

	leastWitnesses, mostWitnesses = 3, 5

	panelCheckInterval = time.Second
	// A panel serves on through this many checks that would have another.
	panelPatience = 3
)

type panelRecord struct {
	Current panel
	Next    uint64 // Unless it is 0, some witnesses may have been told that the panel of this number takes over.
}

func (r *Register) applyPanel(op coordinator.Op) error {
	r.panels = panelRecord{}
	if len(op.Value) == 0 || op.Value[0] != panelFormat || wire.Unmarshal(op.Value[1:], &r.panels) != nil {
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	}
	return nil
}

func (r *Register) setPanelsLocked(record panelRecord) {
	r.panels = record
	r.term.Submit(coordinator.Op{Key: panelKey, Value: append([]byte{panelFormat}, wire.Marshal(record)...)})
}

// brief gives a node that has just started all that it may have been told before. Others need no Sync.
func (r *Register) brief(ctx context.Context, first bool) (brief, error) {
	r.mu.Lock()
	b := brief{mark{r.secured, r.published.Number}, r.published}
	all := mark{r.highest, max(r.panels.Current.Number, r.panels.Next)}
	r.mu.Unlock()
	if !first {
		return b, nil
	}
	b.Mark = all
	return b, r.term.Sync(ctx)
}

// tell returns once a write quorum has the mark. If too few are left for one, an operator has removed the rest, and all that are left will do.
func (r *Register) tell(ctx context.Context, p panel, m mark) error {
	if len(p.Witnesses) == 0 {
		return nil
	}
	_, left := r.Nodes() // With the addresses that they have now.
	left = slices.DeleteFunc(left, func(n coordinator.Member) bool {
		return !slices.ContainsFunc(p.Witnesses, func(w coordinator.Member) bool { return w.ID == n.ID })
	})
	if needed := min(p.writeQuorum(), len(left)); !gather(ctx, r.service.endpoint, tellWitness, m, left, needed) {
		ids := make([]string, len(left))
		for i, w := range left {
			ids[i] = w.ID
		}
		return rpc.Errorf(rpc.Unavailable, "%d of the nodes %v must hear of a change to the accounts: start those that are down, or remove them", needed, ids)
	}
	return nil
}

// choosePanel takes a fit node from each of some racks, and those that serve already before others.
func choosePanel(serving, fit []coordinator.Member) (chosen []coordinator.Member) {
	for _, n := range slices.Concat(serving, fit) {
		sameRack := func(other coordinator.Member) bool { return other.Rack == n.Rack }
		if len(chosen) < mostWitnesses && slices.Contains(fit, n) && !slices.ContainsFunc(chosen, sameRack) {
			chosen = append(chosen, n)
		}
	}
	return chosen
}

// keepPanel replaces witnesses that are down, until the term ends. Whatever fails is tried again.
func (r *Register) keepPanel(ctx context.Context) {
	unwanted := 0
	for range wait.Beats(ctx, panelCheckInterval) {
		r.mu.Lock()
		record, published := r.panels, r.published
		r.mu.Unlock()
		if published.Number != record.Current.Number {
			r.publish(ctx, record.Current)
		}
		fit, _ := r.Nodes()
		chosen := choosePanel(record.Current.Witnesses, fit)
		if unwanted++; slices.Equal(chosen, record.Current.Witnesses) {
			unwanted = 0
		}
		// After a forced recovery, the witnesses may know of panels that have been forgotten.
		least := max(1, r.term.Epoch().Floor())
		if due := unwanted > panelPatience || record.Next != 0 || record.Current.Number < least; due && len(chosen) >= leastWitnesses {
			r.replacePanel(ctx, record.Current, panel{max(record.Current.Number+1, least), chosen})
		}
	}
}

func (r *Register) replacePanel(ctx context.Context, old, next panel) {
	r.mu.Lock()
	if r.panels.Next != next.Number {
		r.setPanelsLocked(panelRecord{old, next.Number})
	}
	m := mark{r.highest, next.Number}
	r.mu.Unlock()
	if r.secure(ctx) != nil || r.tell(ctx, old, m) != nil || r.tell(ctx, next, m) != nil {
		return
	}
	r.mu.Lock()
	current := r.highest == m.Version // A later version is being told to the old panel alone.
	if current {
		r.setPanelsLocked(panelRecord{Current: next})
	}
	r.mu.Unlock()
	if current {
		r.publish(ctx, next)
	}
}

// publish lets front-ends know of a panel, once no later leader can fail to.
func (r *Register) publish(ctx context.Context, p panel) {
	if r.secure(ctx) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.published = p
	}
}
