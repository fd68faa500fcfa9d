package account

import (
	"context"
	"slices"
)

// While an account's row has no key of its own, each front-end admits by the one in its configuration. Once any of them has
// been edited, the row keeps keyEdits all the same. A front-end that starts with a key which another has replaced then admits
// nobody by it. Those that have yet to be edited go on as before, so one node's slip shuts no client out of the others.

// noteEdit is followEdit for a slot in which the record has no key.
func (m *Memory) noteEdit(r *record, slot int) (changed, isReplaced bool) {
	known, key := m.Known[r.Name], keyAmong(m.Registry.Configured, r.Name, slot)
	own, edits := keyFingerprint(slot, key), r.KeyEdits[slot]
	listed := edits.takeHolder(m.Node)
	former := slices.DeleteFunc(slices.Concat(known.Former[slot], []fingerprint{known.Configured[slot], listed}), func(f fingerprint) bool { return f == 0 || f == own })
	place := slices.Index(edits.History, own)
	if place < 0 && len(former) == 0 {
		return false, false
	}

	hasAdmitted := known.Configured[slot] == own && !slices.Contains(known.Overridden[slot], own)
	goesOn := listed == own || hasAdmitted && (m.isServing || edits.holdersOf(own) > 0)
	hasLater := edits.holdersOf(edits.History[place+1:]...) > 0
	switch {
	case hasLater && goesOn:
	case hasLater && len(key) > 0 && (place >= 0 || slices.Contains(known.Former[slot], own)):
		isReplaced = true
	case place < 0 || own != edits.current():
		for _, f := range former {
			if !slices.Contains(edits.History, f) {
				edits.History = slices.Concat([]fingerprint{f}, edits.History)
			}
		}
		edits.makeCurrent(own)
		changed = true
	}

	holds := !isReplaced && slices.Contains(edits.History, own) && edits.holdersOf(own) < maxHolders
	if holds {
		edits.Holders = append(edits.Holders, keyHolder{m.Node, own})
	}
	changed = changed || listed != own && (holds || listed != 0)
	if changed {
		r.KeyEdits[slot] = edits
	}
	return changed, isReplaced
}

// Admit is Check. It returns the node's configured accounts, without the keys that have been replaced.
func (m *Memory) Admit(ctx context.Context, s Snapshot) ([]Account, error) {
	if err := m.Check(ctx, s); err != nil {
		return nil, err
	}
	m.isServing = true
	accounts := slices.Clone(m.Registry.Configured)
	for i, a := range accounts {
		accounts[i].Keys = slices.Clone(a.Keys)
		for slot, overridden := range m.Known[a.Name].Overridden {
			if slot < len(a.Keys) && slices.Contains(overridden, keyFingerprint(slot, a.Keys[slot])) {
				accounts[i].Keys[slot] = nil
			}
		}
	}
	return accounts, nil
}

func (m *Memory) isOverridden(r record, slot int, own fingerprint) bool {
	if len(r.Keys[slot]) > 0 {
		return keyFingerprint(slot, r.Keys[slot]) != own
	}
	_, isReplaced := m.noteEdit(&r, slot)
	return isReplaced
}
