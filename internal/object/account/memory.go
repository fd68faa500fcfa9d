package account

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"strake/internal/format"
	"strake/internal/object/catalog"
	"strake/internal/oidc"
)

// Memory is what a front-end keeps of the accounts' credentials across its restarts. With that it withdraws again what a forced
// recovery or a forced seal has brought back, and sees that a key has been replaced in its configuration. It is for one goroutine.
type Memory struct {
	Registry Registry
	Node     string // The front-end's ID.
	Log      *slog.Logger

	IsRemoved func(node string) bool // It may be nil.

	// Known is replaced, and never changed. Save is given each new one, and must not block.
	Known map[string]Remembered
	Save  func(map[string]Remembered)

	isServing bool // Admit has succeeded since the node started.

	refused atomic.Pointer[map[string][]fingerprint] // Each account's RefusedKeys.
}

// Remembered describes one record, and holds no secret.
type Remembered struct {
	AccessVersion uint64        `json:"version"`
	Credentials   []fingerprint `json:"credentials"`

	// These are the record's, when it first had that AccessVersion.
	FollowedTerm    uint32 `json:"followed_term,omitzero"`
	FollowedVersion uint64 `json:"followed_version,omitzero"`

	// Configured are the keys of the node's configuration, and Former its earlier ones. Overridden are those that it has had while the row had others.
	Configured [KeyCount]fingerprint   `json:"configured,omitzero"`
	Former     [KeyCount][]fingerprint `json:"former,omitzero"`
	Overridden [KeyCount][]fingerprint `json:"overridden,omitzero"`
}

// ErrCorrected says that a snapshot has been changed, and must admit nobody. The next may.
var ErrCorrected = errors.New("the accounts have been brought into line with what this node knows of their credentials")

// Check must succeed before a front-end admits anybody by a snapshot.
func (m *Memory) Check(ctx context.Context, s Snapshot) (err error) {
	if s.Format() < format.V8 && len(m.Known) == 0 {
		return nil
	}
	records := map[string]record{}
	for _, a := range m.Registry.Configured {
		records[a.Name] = record{Name: a.Name, Amends: true}
	}
	for _, r := range s.records {
		records[r.Name] = r
	}
	latest := map[string]Remembered{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(records))) { // The issuers come last, since they go by the accounts' grants.
		r := records[name]
		if _, changed, _ := m.correct(s, r); changed {
			err = errors.Join(err, m.storeCorrected(ctx, name))
		}
		latest[name] = m.remember(r)
	}
	if err == nil && !reflect.DeepEqual(latest, m.Known) {
		m.Known = latest
		m.Save(latest)
	}
	return err
}

func (m *Memory) remember(r record) Remembered {
	known := m.Known[r.Name]
	if r.AccessVersion != known.AccessVersion {
		known.AccessVersion, known.Credentials = r.AccessVersion, r.credentials()
		known.FollowedTerm, known.FollowedVersion = r.FollowedTerm, r.FollowedVersion
	}
	for slot := 0; slot < KeyCount && includes(m.Registry.Configured, r.Name); slot++ {
		key := keyFingerprint(slot, keyAmong(m.Registry.Configured, r.Name, slot))
		had := known.Configured[slot]
		edited := had != 0 && had != key
		if edited && !slices.Contains(known.Former[slot], had) {
			known.Former[slot] = append(slices.Clip(known.Former[slot]), had)
		}
		known.Configured[slot] = key
		known.Overridden[slot] = slices.DeleteFunc(slices.Clone(known.Overridden[slot]), func(f fingerprint) bool { return f == key })
		if m.isOverridden(r, slot, key) {
			known.Overridden[slot] = append(known.Overridden[slot], key)
			if (edited || len(r.Keys[slot]) == 0 && !m.isServing) && len(keyAmong(m.Registry.Configured, r.Name, slot)) > 0 {
				m.Log.Warn("a key in this node's configuration admits nobody, since the cluster has another; strake account keys shows that", "account", r.Name, "key", KeyName(slot))
			}
		}
	}
	return known
}

// withFormerKeys returns the node's accounts.
func (m *Memory) withFormerKeys() []Account {
	accounts := slices.Clone(m.Registry.Configured)
	for i, a := range accounts {
		known := m.Known[a.Name]
		for slot, had := range known.Configured {
			a.FormerKeys = append(a.FormerKeys, known.Former[slot]...)
			if had != 0 && had != keyFingerprint(slot, keyAmong(accounts, a.Name, slot)) {
				a.FormerKeys = append(a.FormerKeys, had)
			}
		}
		accounts[i] = a
	}
	return accounts
}

// withdrawAgain is for a record that has gone back.
func (m *Memory) withdrawAgain(s Snapshot, r record) record {
	known := m.Known[r.Name]
	isKnown := func(f fingerprint) bool { return hasFingerprint(known.Credentials, f) }
	for slot, key := range r.Keys { // The row may have been given its own copy of a configured key since.
		if configured := keyAmong(m.Registry.Configured, r.Name, slot); len(key) == 0 && isKnown(keyFingerprint(slot, configured)) {
			r.Keys[slot] = configured
		}
	}
	r.keepCredentials(isKnown, freshKey)
	r.Issuers = slices.DeleteFunc(r.Issuers, func(i oidc.Issuer) bool { // One that has grants keeps its name, or another could inherit them.
		return i.Keys == "" && i.KeysURL == "" && !slices.ContainsFunc(s.records, func(a record) bool { return a.hasGrantsOf(i.Name) })
	})
	if r.FollowedTerm == known.FollowedTerm {
		r.FollowedVersion = max(r.FollowedVersion, known.FollowedVersion)
	}
	r.followAgain()
	r.AccessVersion = known.AccessVersion // A front-end that remembers a later one corrects it further.
	r.Corrections++
	return r
}

// correct gives a reason if it has changed a credential.
func (m *Memory) correct(s Snapshot, r record) (_ record, changed bool, reason string) {
	switch {
	case r.Deleted != 0:
		return r, false, ""
	case r.AccessVersion < m.Known[r.Name].AccessVersion:
		r, changed, reason = m.withdrawAgain(s, r), true, "an account has gone back to an earlier state; what had been withdrawn since is withdrawn again, and strake account keys shows its keys"
	}
	changed = m.dropLeavers(&r, s.now) || changed
	if includes(m.Registry.Configured, r.Name) {
		edited, why := m.followEdits(&r)
		changed, reason = changed || edited, cmp.Or(why, reason)
	}
	return r, changed, reason
}

// storeCorrected always fails, if only with ErrCorrected.
func (m *Memory) storeCorrected(ctx context.Context, name string) error {
	var reason string
	_, err := m.Registry.change(ctx, name, func(s Snapshot) (record, error) {
		r, found := s.find(name)
		if !found {
			r = record{Name: name, Amends: true}
		}
		var changed bool
		r, changed, reason = m.correct(s, r)
		if !changed {
			return r, ErrCorrected
		}
		return r, nil
	})
	if reason != "" && (err == nil || errors.Is(err, catalog.ErrNotInForce)) {
		m.Log.Warn(reason, "account", name)
	}
	return cmp.Or(err, ErrCorrected)
}

func freshKey() []byte {
	key := make([]byte, keyBytes)
	rand.Read(key)
	return key
}
