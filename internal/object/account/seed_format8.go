package account

import (
	"bytes"
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	"strake/internal/format"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// At format 8 a front-end admits by the keys in its node.toml, where the row has none. Release 0.8.0 also follows edits
// of that file, and records them in the row. This build follows none. It reads that record, and stops a front-end whose
// file has been edited or is out of date. So the files stand still until finalize has their keys stored.

// keyEdits is what 0.8.0 records of one key. It must be kept as it is until format 9.
type keyEdits struct {
	History []fingerprint `cbor:"History"` // Each has replaced the one before, by an edit.
	Holders []keyHolder   `cbor:"Holders"`
	Filler  fingerprint   `cbor:"Filler,omitempty"`
	Rotated fingerprint   `cbor:"Rotated,omitempty"` // No edit at a node of 0.8.0 replaces this key.
	Vacant  bool          `cbor:"Vacant,omitempty"`
}

type keyHolder struct {
	Node  string      `cbor:"Node"`
	Key   fingerprint `cbor:"Key"`
	Other fingerprint `cbor:"Other"`
	Left  int64       `cbor:"Left,omitempty"`
}

// EarlierKeys are those with which a front-end last started under 0.8.0, by account. They are read from its access.json.
type EarlierKeys map[string]struct {
	Configured [KeyCount]fingerprint `json:"configured"`
}

// checkNotEdited allows only an edit that brings the file into line with the cluster.
func (r record) checkNotEdited(a Account, earlier EarlierKeys) error {
	for slot, had := range earlier[a.Name].Configured {
		key := keyAmong([]Account{a}, a.Name, slot)
		own, history := keyFingerprint(slot, key), r.KeyEdits[slot].History
		isLatest := len(r.Keys[slot]) == 0 && len(history) > 0 && history[len(history)-1] == own
		stored := keyFingerprint(slot, r.Keys[slot])
		followsRow := len(r.Keys[slot]) > 0 && (own == stored || len(key) == 0 && had != stored)
		if had != 0 && had != own && !isLatest && !followsRow {
			return keysDiffer(a.Name, slot, "has been edited")
		}
	}
	return nil
}

// checkNotOutdated fails if a key would admit clients, though an edit at another front-end has replaced it.
func (r record) checkNotOutdated(a Account) error {
	for slot, key := range a.Keys {
		history := r.KeyEdits[slot].History
		if i := slices.Index(history, keyFingerprint(slot, key)); len(r.Keys[slot]) == 0 && i >= 0 && i < len(history)-1 {
			return keysDiffer(a.Name, slot, "has been replaced in the file of another front-end")
		}
	}
	return nil
}

// leaveFormat8 is for a record that has all its keys. Files may still name those that edits have replaced.
func (r *record) leaveFormat8() {
	for _, edits := range r.KeyEdits {
		r.addFormerKeys(edits.History...)
	}
	r.KeyEdits = [KeyCount]keyEdits{}
	if r.Link != nil {
		r.Link = new(*r.Link)
		r.Link.ConfiguredKeys, r.Link.FormerKeys = nil, nil
	}
}

// admittedBy names the keys, in any order, that a front-end with that configuration admits.
func (r record) admittedBy(a Account) fingerprint {
	keys := r.keysWith(a)
	slices.SortFunc(keys[:], bytes.Compare)
	return fingerprintOf(keys)
}

// CheckFilesAgree comes before format 9. It fails unless every front-end answers, and all admit the same keys. The first
// to hear of the format stores its own, and only the operator can tell an old file from an edit that is under way.
func CheckFilesAgree(ctx context.Context, executor partition.Executor, frontends []rpc.Caller, ids []string) error {
	answers, errs := askEachConfigured(ctx, frontends)
	for i, err := range errs {
		if err != nil {
			return fmt.Errorf("%s has not said which keys its node.toml has: %w", ids[i], err)
		}
	}
	s, err := Load(ctx, executor, Snapshot{})
	if err != nil {
		return err
	}
	const remedy = "make the files the same and restart those front-ends, or set the keys with strake account rotate"
	for holder, configured := range answers {
		for _, a := range configured {
			r, _ := s.find(a.Name)
			if !r.awaitsSeed() {
				continue
			}
			if err := r.checkNotOutdated(a); err != nil {
				return fmt.Errorf("on %s, %w", ids[holder], err)
			}
			for i, others := range answers {
				if j := slices.IndexFunc(others, func(other Account) bool { return other.Name == a.Name }); j < 0 {
					return fmt.Errorf("the account %s is in the node.toml of %s, and not in that of %s; make the files the same and restart those front-ends", a.Name, ids[holder], ids[i])
				} else if r.admittedBy(others[j]) != r.admittedBy(a) {
					return fmt.Errorf("%s and %s have different keys for %s in node.toml; %s", ids[holder], ids[i], a.Name, remedy)
				}
			}
		}
	}
	return nil
}

// NoteConfiguredKeys has a link carry the keys that only the front-ends' files have. It does nothing once the row has them.
// While a node of 0.8.0 is being restarted with another key, the noted ones stay until no front-end has them.
func NoteConfiguredKeys(ctx context.Context, executor partition.Executor, frontends func() []rpc.Caller, s Snapshot, name string) error {
	r, _ := s.find(name)
	if !r.Amends || len(r.Keys[0]) > 0 && len(r.Keys[1]) > 0 {
		return nil
	}
	if s.Format() >= format.V9 {
		return fmt.Errorf("no front-end has stored the keys of %s yet", name)
	}
	noted := r.link().ConfiguredKeys
	keys, err := r.agreedKeys(ctx, frontends(), noted)
	if err != nil || slices.EqualFunc(keys, noted, bytes.Equal) {
		return err
	}
	_, err = s.RegistryFor(name, executor).change(ctx, name, func(latest Snapshot) (record, error) {
		if latest.Version != s.Version {
			return r, errKeepsChanging
		}
		r.Link = new(r.link())
		r.Link.ConfiguredKeys = keys
		return r, nil
	})
	return err
}

// CheckKeysAgree fails if the front-ends that answer admit an account by different keys of their files.
func CheckKeysAgree(ctx context.Context, frontends []rpc.Caller, s Snapshot, name string) error {
	r, _ := s.find(name)
	if !r.awaitsSeed() {
		return nil
	}
	r.Name = name
	if _, err := r.agreedKeys(ctx, frontends, nil); !errors.Is(err, errNoFile) {
		return err
	}
	return nil
}

var errNoFile = errors.New("no front-end that answers has the account in its node.toml, unless with replaced keys, so its keys are not known")

// agreedKeys returns the noted keys if any front-end has them, and else those that all have.
func (r record) agreedKeys(ctx context.Context, frontends []rpc.Caller, noted [][]byte) ([][]byte, error) {
	answers, _ := askEachConfigured(ctx, frontends)
	files := slices.DeleteFunc(slices.Concat(answers...), func(a Account) bool { return a.Name != r.Name || len(a.RefusedKeys) > 0 })
	if slices.ContainsFunc(files, func(a Account) bool { return slices.EqualFunc(padded(r.link(), a.Keys), noted, bytes.Equal) }) {
		return noted, nil
	}
	files = slices.DeleteFunc(files, func(a Account) bool { return r.checkNotOutdated(a) != nil })
	if len(files) == 0 {
		return nil, errNoFile
	}
	if slices.ContainsFunc(files, func(a Account) bool { return r.admittedBy(a) != r.admittedBy(files[0]) }) {
		return nil, fmt.Errorf("the front-ends have different keys for %s; start them all with the same keys in node.toml first", r.Name)
	}
	return padded(r.link(), files[0].Keys), nil
}

// padded gives a slot that is not in use a key that no client has.
func padded(l replication.Link, keys [][]byte) [][]byte {
	for slot := len(keys); slot < KeyCount; slot++ {
		sum := sha512.Sum512(append([]byte{byte(slot)}, l.Secret...))
		keys = append(slices.Clip(keys), sum[:])
	}
	return keys
}
