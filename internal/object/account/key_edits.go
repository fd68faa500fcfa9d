package account

import (
	"bytes"
	"cmp"
	"slices"
)

// After a restore or a failover, an account's row has its own copy of a configured key. This file has that copy follow
// the front-ends' configuration. A new key takes its place at once. An earlier key may come from an edit that is being
// undone, or from an old copy of the file, so it returns only once no front-end is known to have a later one.

const maxHistory = 16

// keyEdits describes one of an account's keys. It needs format 8.
type keyEdits struct {
	History []fingerprint `cbor:"History"` // Each has replaced the one before by an edit. It is void unless the last stands for the row's key.
	Holders []keyHolder   `cbor:"Holders"`

	Filler  fingerprint `cbor:"Filler,omitempty"`  // The row's key, if that stands for none in the configuration.
	Rotated fingerprint `cbor:"Rotated,omitempty"` // The last key that an operator has had made.
	Vacant  bool        `cbor:"Vacant,omitempty"`  // The last of the History has lost its holders, to removals or old files.
}

// editsOf returns those of the row's present key, for a node whose configuration has own.
func (r record) editsOf(slot int, own fingerprint) keyEdits {
	edits, stored, none := r.KeyEdits[slot], keyFingerprint(slot, r.Keys[slot]), keyFingerprint(slot, nil)
	isFilled := edits.Rotated != stored && (r.ImportedBy != "" || r.FollowedTerm != 0) // By a restore or a link, if the files have no key.
	switch {
	case edits.Filler == stored && own != stored, len(edits.History) > 0 && edits.current() == stored:
		return edits
	case isFilled && own != stored && len(edits.History) > 0 && edits.current() == none:
		edits.Filler = stored
		return edits
	case own == none && isFilled:
		return keyEdits{History: []fingerprint{none}, Filler: stored}
	}
	return keyEdits{History: []fingerprint{stored}, Rotated: edits.Rotated}
}

func (e keyEdits) current() fingerprint { return e.History[len(e.History)-1] }

func (e *keyEdits) makeCurrent(key fingerprint) {
	earlier := slices.DeleteFunc(slices.Clone(e.History), func(f fingerprint) bool { return f == key })
	e.History, e.Vacant = append(earlier[max(0, len(earlier)+1-maxHistory):], key), false
	e.Holders = slices.DeleteFunc(slices.Clone(e.Holders), func(h keyHolder) bool { return !slices.Contains(e.History, h.Key) })
}

// followEdits brings a record's keys, and what it says of this node, into line with the node's configuration.
// It gives a reason if it has replaced a key.
func (m *Memory) followEdits(r *record) (changed bool, reason string) {
	before := *r
	for slot, key := range before.Keys {
		if len(key) == 0 {
			edited, _ := m.noteEdit(r, slot)
			changed = changed || edited
		} else {
			edited, why := m.followEdit(r, slot, false)
			changed, reason = changed || edited, cmp.Or(why, reason)
		}
	}
	for slot, other := range [KeyCount]int{1, 0} {
		key := keyAmong(m.Registry.Configured, r.Name, slot)
		if len(key) > 0 && len(r.Keys[slot]) > 0 && bytes.Equal(key, before.Keys[other]) && !bytes.Equal(key, r.Keys[other]) && !bytes.Equal(key, r.Keys[slot]) {
			r.KeyEdits[slot] = before.KeyEdits[slot]
			m.followEdit(r, slot, true)
		}
	}
	return changed, reason
}

// followEdit is for a slot in which the record has a key. With hasMoved, the configured one has just lost the other slot.
func (m *Memory) followEdit(r *record, slot int, hasMoved bool) (changed bool, reason string) {
	known, key := m.Known[r.Name], keyAmong(m.Registry.Configured, r.Name, slot)
	own := keyFingerprint(slot, key)
	edits := r.editsOf(slot, own)
	listed := edits.takeHolder(m.Node)

	had, place := cmp.Or(listed.Key, known.Configured[slot]), slices.Index(edits.History, own)
	isEarlier := place >= 0 || slices.Contains(known.Former[slot], own)
	switch {
	case own == edits.current():
	case (own == had || !slices.Contains(edits.History, had)) && (place < 0 || !edits.Vacant && !hasMoved):
	case r.checkIsOwn() != nil: // Its keys are its primary's.
	case place < 0 && len(key) > 0 && slices.Contains(known.Overridden[slot], own): // No edit undoes a rotation.
	case isEarlier && !hasMoved && edits.holdersOf(edits.History[place+1:]...) > 0:
		edits.Vacant = edits.holdersOf(edits.current()) == 0
	default:
		edits.makeCurrent(own)
		r.Keys[slot], edits.Filler, reason = key, 0, "a key that has changed in this node's configuration is replaced for the whole cluster"
		if len(key) == 0 {
			r.Keys[slot] = freshKey()
			edits.Filler = keyFingerprint(slot, r.Keys[slot])
		}
	}

	relisted := edits.relist(listed, m.holder(r.Name, slot), listed.Key == own || own == edits.current())
	changed = reason != "" || relisted
	if changed {
		r.KeyEdits[slot] = edits
	}
	return changed, reason
}
