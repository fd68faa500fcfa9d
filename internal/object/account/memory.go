package account

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"reflect"
	"slices"

	"strake/internal/format"
	"strake/internal/object/catalog"
	"strake/internal/oidc"
)

// Memory is what a front-end keeps of the accounts' credentials across its restarts. With that it withdraws again what a forced
// recovery or a forced seal has brought back. It is for one goroutine.
type Memory struct {
	Registry Registry
	Log      *slog.Logger

	// Known is replaced, and never changed. Save is given each new one, and must not block.
	Known map[string]Remembered
	Save  func(map[string]Remembered)
}

// Remembered describes one record, and holds no secret.
type Remembered struct {
	AccessVersion uint64        `json:"version"`
	Credentials   []fingerprint `json:"credentials"`

	// These are the record's, when it first had that AccessVersion.
	FollowedTerm    uint32 `json:"followed_term,omitzero"`
	FollowedVersion uint64 `json:"followed_version,omitzero"`

	// Only 0.8.0 writes these.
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
	return known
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
