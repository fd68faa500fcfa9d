package account

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/oidc"
)

// keepCredentials withdraws each of the record's credentials that keep does not accept.
func (r *record) keepCredentials(keep func(fingerprint) bool, fresh func() []byte) {
	for slot, key := range r.Keys { // An empty one stands for that of the configuration.
		if !keep(keyFingerprint(slot, key)) {
			r.Keys[slot] = fresh()
		}
	}
	delegation := []any{"delegation", r.DelegationSecret}
	for _, m := range r.Memberships { // Its keys rest on these, so it must end if they go back.
		delegation = append(delegation, m.Issuer, m.Holder, m.Group, fmt.Sprint(m.Left, m.Until))
	}
	if len(r.DelegationSecret) > 0 && !keep(fingerprintOf(delegation...)) {
		r.DelegationSecret = fresh()
	}
	r.RefusesKeys = r.RefusesKeys || !keep(fingerprintOf("shared keys"))
	r.Assignments = slices.DeleteFunc(slices.Clone(r.Assignments), func(a access.Assignment) bool {
		return !keep(fingerprintOf("grant", a.Issuer, a.Subject, strconv.Itoa(int(a.Role)), a.Scope))
	})
	r.CopySources = slices.DeleteFunc(slices.Clone(r.CopySources), func(origin string) bool { return !keep(fingerprintOf("source", origin)) })
	r.Grantors, r.Issuers = slices.Clone(r.Grantors), slices.Clone(r.Issuers)
	for i, g := range r.Grantors {
		r.Grantors[i].Generation = keptGeneration(g.Name, g.Generation, keep)
	}
	for i, issuer := range r.Issuers {
		r.Issuers[i] = keptOf(issuer, keep)
	}
}

// keptOf returns an issuer with only the keys that keep accepts. One that has been removed stays too, with none.
func keptOf(i oidc.Issuer, keep func(fingerprint) bool) oidc.Issuer {
	i.Generation = keptGeneration(i.Name, i.Generation, keep)
	switch {
	case !keep(fingerprintOf("issuer", i.Name, i.URL, i.Audience, i.KeysURL)):
		i.Keys, i.KeysURL = "", ""
	case i.KeysURL == "": // Published keys are fetched again.
		i.Keys = oidc.FilterKeys(i.Keys, func(key []byte) bool { return keep(fingerprintOf("issuer's key", i.Name, key)) })
	}
	return i
}

// keptGeneration ends the user delegation keys of an issuer's generation, unless keep accepts that.
func keptGeneration(issuer string, generation uint64, keep func(fingerprint) bool) uint64 {
	if keep(fingerprintOf("generation", issuer, strconv.FormatUint(generation, 10))) {
		return generation
	}
	return rand.Uint64()
}

// credentials lists those of the record, in order.
func (r record) credentials() (all []fingerprint) {
	r.keepCredentials(func(f fingerprint) bool {
		all = append(all, f)
		return true
	}, nil)
	slices.Sort(all)
	return all
}

func hasFingerprint(sorted []fingerprint, f fingerprint) bool {
	_, found := slices.BinarySearch(sorted, f)
	return found
}

// endsCredentialOf reports whether a Memory must know of r. Old is zero if there was no row. It is false before format 8.
func (r record) endsCredentialOf(old record) bool {
	if r.AccessVersion == old.AccessVersion || old.Name == "" && !r.Amends {
		return false
	}
	kept := r.credentials()
	return slices.ContainsFunc(old.credentials(), func(f fingerprint) bool { return !hasFingerprint(kept, f) })
}

// accessVersionOf returns the AccessVersion with which r is to replace old.
func (s Snapshot) accessVersionOf(r, old record) uint64 {
	if r.AccessVersion > old.AccessVersion || s.Format() < format.V8 || slices.Equal(r.credentials(), old.credentials()) {
		return max(r.AccessVersion, old.AccessVersion)
	}
	return max(s.Version, old.AccessVersion) + 1
}
