package account

import (
	"slices"
	"time"
)

const (
	// maxHolders front-ends are listed for one pair of keys. Another that has those takes the place of any that leaves.
	maxHolders = 5

	// A front-end that has left counts for so much longer, while those that run take its place.
	succession = 10 * time.Second
)

// keyHolder says that a front-end last started with one of a slot's History in its configuration.
type keyHolder struct {
	Node  string      `cbor:"Node"`
	Key   fingerprint `cbor:"Key"`
	Other fingerprint `cbor:"Other"`          // Its second key, as if that were in this slot.
	Left  int64       `cbor:"Left,omitempty"` // When it was found to be removed or to lack the account, in Unix seconds of run time.
}

// holder describes this node.
func (m *Memory) holder(name string, slot int) keyHolder {
	key, other := keyAmong(m.Registry.Configured, name, slot), keyAmong(m.Registry.Configured, name, KeyCount-1-slot)
	return keyHolder{Node: m.Node, Key: keyFingerprint(slot, key), Other: keyFingerprint(slot, other)}
}

// holdersOf counts those who have any of the keys.
func (e keyEdits) holdersOf(keys ...fingerprint) (count int) {
	for _, h := range e.Holders {
		if slices.Contains(keys, h.Key) {
			count++
		}
	}
	return count
}

// takeHolder takes a node off the list, and returns its entry, if it had one.
func (e *keyEdits) takeHolder(node string) (listed keyHolder) {
	e.Holders = slices.Clone(e.Holders)
	if i := slices.IndexFunc(e.Holders, func(h keyHolder) bool { return h.Node == node }); i >= 0 {
		listed = e.Holders[i]
		e.Holders = slices.Delete(e.Holders, i, i+1)
	}
	return listed
}

// relist follows takeHolder. It lists a node that holds its key, if there is room, and reports whether its entry has changed.
func (e *keyEdits) relist(listed, own keyHolder, holds bool) (changed bool) {
	alike := 0
	for _, h := range e.Holders {
		if h.Key == own.Key && h.Other == own.Other && h.Left == 0 {
			alike++
		}
	}
	if !holds || alike >= maxHolders {
		return listed != keyHolder{}
	}
	e.Holders, e.Vacant = append(e.Holders, own), e.Vacant && own.Key != e.current()
	return listed != own
}

// IsDue reports whether Admit must be called again, though the rows have not changed.
func (m *Memory) IsDue(s Snapshot) bool {
	return slices.ContainsFunc(s.records, func(r record) bool { return r.Deleted == 0 && m.dropLeavers(&r, s.now) })
}

// dropLeavers notes which holders have left, and takes them off the lists after the succession.
func (m *Memory) dropLeavers(r *record, now time.Time) (changed bool) {
	for slot, edits := range r.KeyEdits {
		var kept []keyHolder
		for _, h := range edits.Holders {
			if h.Left == 0 && m.hasLeft(h.Node, r.Name) {
				h.Left = now.Unix()
			}
			if h.Left == 0 || now.Sub(time.Unix(h.Left, 0)) < succession {
				kept = append(kept, h)
			}
		}
		if !slices.Equal(kept, edits.Holders) {
			edits.Holders = kept
			edits.Vacant = edits.holdersOf(edits.current()) == 0
			r.KeyEdits[slot], changed = edits, true
		}
	}
	return changed
}

func (m *Memory) hasLeft(node, account string) bool {
	if node == m.Node {
		return !includes(m.Registry.Configured, account)
	}
	return m.IsRemoved != nil && m.IsRemoved(node)
}
