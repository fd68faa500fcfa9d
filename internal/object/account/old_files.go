package account

import (
	"bytes"
	"context"
	"slices"
)

// While an account's row has no key of its own, each front-end admits by the one in its configuration. Once any of them has
// been edited, the row keeps keyEdits all the same. A front-end that starts with a key which another has replaced then admits
// nobody by it. Those that have yet to be edited go on as before, so one node's slip shuts no client out of the others.
//
// So a front-end refuses a key of its configuration only if all of these hold:
//  1. Another has a later key in that slot, and has not left. An edit that empties a slot gives it a later key too.
//  2. That one does not have the refused key in its other slot, or the row overrides it there.
//  3. It has not gone on admitting the key since before the edit. One that was down has, if another is listed with the key.

// noteEdit is followEdit for a slot in which the record has no key.
func (m *Memory) noteEdit(r *record, slot int) (changed, isReplaced bool) {
	known, key := m.Known[r.Name], keyAmong(m.Registry.Configured, r.Name, slot)
	own, edits := keyFingerprint(slot, key), r.KeyEdits[slot]
	listed := edits.takeHolder(m.Node)
	former := slices.DeleteFunc(slices.Concat(known.Former[slot], []fingerprint{known.Configured[slot], listed.Key}), func(f fingerprint) bool { return f == 0 || f == own })
	place := slices.Index(edits.History, own)
	if place < 0 && len(former) == 0 {
		return false, false
	}

	hasAdmitted := known.Configured[slot] == own && !slices.Contains(known.Overridden[slot], own)
	goesOn := listed.Key == own || hasAdmitted && (m.isServing || edits.holdersOf(own) > 0)
	later, otherKey := edits.History[place+1:], r.Keys[KeyCount-1-slot]
	mayHaveMoved := len(key) > 0 && (len(otherKey) == 0 || bytes.Equal(otherKey, key))
	hasLater := edits.holdersOf(later...) > 0
	isLacked := slices.ContainsFunc(edits.Holders, func(h keyHolder) bool {
		return slices.Contains(later, h.Key) && (h.Other != own || !mayHaveMoved)
	})
	switch {
	case hasLater && (goesOn || !isLacked && place >= 0):
	case isLacked && len(key) > 0 && (place >= 0 || slices.Contains(known.Former[slot], own)):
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

	relisted := edits.relist(listed, m.holder(r.Name, slot), !isReplaced && slices.Contains(edits.History, own))
	changed = changed || relisted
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
	accounts, refused := slices.Clone(m.Registry.Configured), map[string][]fingerprint{}
	for i, a := range accounts {
		r, _ := s.find(a.Name)
		accounts[i].Keys = slices.Clone(a.Keys)
		for slot, overridden := range m.Known[a.Name].Overridden {
			if slot < len(a.Keys) && slices.Contains(overridden, keyFingerprint(slot, a.Keys[slot])) {
				accounts[i].Keys[slot] = nil
				if len(r.Keys[slot]) == 0 {
					refused[a.Name] = append(refused[a.Name], keyFingerprint(slot, a.Keys[slot]))
				}
			}
		}
	}
	m.refused.Store(&refused)
	return accounts, nil
}

// Answerer returns what tells others of the node's configured accounts, which any goroutine may call. It is for the time before the first Check.
func (m *Memory) Answerer() func() []Account {
	configured := m.withFormerKeys()
	return func() []Account {
		accounts, refused := slices.Clone(configured), m.refused.Load()
		for i := 0; refused != nil && i < len(accounts); i++ {
			accounts[i].RefusedKeys = (*refused)[accounts[i].Name]
		}
		return accounts
	}
}

// Refuses reports whether the front-end that told of the account admits nobody by the key in that slot.
func (a Account) Refuses(slot int) bool {
	return slices.Contains(a.RefusedKeys, keyFingerprint(slot, a.Keys[slot]))
}

func (m *Memory) isOverridden(r record, slot int, own fingerprint) bool {
	if len(r.Keys[slot]) > 0 {
		return keyFingerprint(slot, r.Keys[slot]) != own
	}
	_, isReplaced := m.noteEdit(&r, slot)
	return isReplaced
}
