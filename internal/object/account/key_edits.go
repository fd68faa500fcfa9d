package account

import (
	"cmp"
	"slices"
)

// After a restore or a failover, an account's row has its own copy of a configured key. This file has that copy follow
// the front-ends' configuration. A new key takes its place at once. An earlier key may come from an edit that is being
// undone, or from an old copy of the file, so it returns only once no front-end is known to have a later one.

const (
	// maxHolders front-ends are listed for one key. Another that has it takes the place of any that leaves.
	maxHolders = 5
	maxHistory = 16
)

// keyEdits describes one of an account's keys. It needs format 8.
type keyEdits struct {
	History []fingerprint `cbor:"History"` // Each has replaced the one before by an edit. It is void unless the last stands for the row's key.
	Holders []keyHolder   `cbor:"Holders"`

	Filler  fingerprint `cbor:"Filler,omitempty"`  // The row's key, if that stands for none in the configuration.
	Rotated fingerprint `cbor:"Rotated,omitempty"` // The last key that an operator has had made.
}

// keyHolder says that a front-end last started with one of the History in its configuration.
type keyHolder struct {
	Node string      `cbor:"Node"`
	Key  fingerprint `cbor:"Key"`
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

// editsOf returns those of the row's present key, for a node whose configuration has own.
func (r record) editsOf(slot int, own fingerprint) keyEdits {
	edits, stored, none := r.KeyEdits[slot], keyFingerprint(slot, r.Keys[slot]), keyFingerprint(slot, nil)
	switch {
	case edits.Filler == stored && own != stored, len(edits.History) > 0 && edits.current() == stored:
		return edits
	case own == none && edits.Rotated != stored && (r.ImportedBy != "" || r.FollowedTerm != 0): // A restore or a link has filled the slot.
		return keyEdits{History: []fingerprint{none}, Filler: stored}
	}
	return keyEdits{History: []fingerprint{stored}, Rotated: edits.Rotated}
}

func (e keyEdits) current() fingerprint { return e.History[len(e.History)-1] }

// takeHolder takes a node off the list, and returns the key that it was listed with, if any.
func (e *keyEdits) takeHolder(node string) (listed fingerprint) {
	e.Holders = slices.Clone(e.Holders)
	if i := slices.IndexFunc(e.Holders, func(h keyHolder) bool { return h.Node == node }); i >= 0 {
		listed = e.Holders[i].Key
		e.Holders = slices.Delete(e.Holders, i, i+1)
	}
	return listed
}

func (e *keyEdits) makeCurrent(key fingerprint) {
	earlier := slices.DeleteFunc(slices.Clone(e.History), func(f fingerprint) bool { return f == key })
	e.History = append(earlier[max(0, len(earlier)+1-maxHistory):], key)
	e.Holders = slices.DeleteFunc(slices.Clone(e.Holders), func(h keyHolder) bool { return !slices.Contains(e.History, h.Key) })
}

// followEdit brings one key of a record, and what that says of this node, into line with the node's configuration.
// It gives a reason if it has replaced the key.
func (m *Memory) followEdit(r *record, slot int) (changed bool, reason string) {
	known, key := m.Known[r.Name], keyAmong(m.Registry.Configured, r.Name, slot)
	own := keyFingerprint(slot, key)
	edits := r.editsOf(slot, own)
	listed := edits.takeHolder(m.Node)

	had, place := cmp.Or(listed, known.Configured[slot]), slices.Index(edits.History, own)
	isEarlier := place >= 0 || slices.Contains(known.Former[slot], own)
	switch {
	case own == edits.current() || own == had || !slices.Contains(edits.History, had):
	case r.checkIsOwn() != nil: // Its keys are its primary's.
	case place < 0 && len(key) > 0 && slices.Contains(known.Overridden[slot], own): // No edit undoes a rotation.
	case isEarlier && edits.holdersOf(edits.History[place+1:]...) > 0:
	default:
		edits.makeCurrent(own)
		r.Keys[slot], edits.Filler, reason = key, 0, "a key that has changed in this node's configuration is replaced for the whole cluster"
		if len(key) == 0 {
			r.Keys[slot] = freshKey()
			edits.Filler = keyFingerprint(slot, r.Keys[slot])
		}
	}

	holds := listed == own || own == edits.current() && edits.holdersOf(own) < maxHolders
	if holds {
		edits.Holders = append(edits.Holders, keyHolder{m.Node, own})
	}
	changed = reason != "" || listed != own && (holds || listed != 0)
	if changed {
		r.KeyEdits[slot] = edits
	}
	return changed, reason
}
