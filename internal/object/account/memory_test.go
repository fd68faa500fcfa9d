package account

import (
	"bytes"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"strake/internal/object/access"
	"strake/internal/oidc"
	"strake/test/must"
)

func newMemory(g Registry) *Memory {
	return &Memory{Registry: g, Log: slog.New(slog.DiscardHandler), Save: func(map[string]Remembered) {}}
}

// admitted returns the account as a front-end with that memory comes to serve it.
func admitted(t *testing.T, m *Memory, name string) Account {
	t.Helper()
	s := must.Get(Load(t.Context(), m.Registry.Executor, Snapshot{}))
	if errors.Is(m.Check(t.Context(), s), ErrCorrected) {
		s = must.Get(Load(t.Context(), m.Registry.Executor, Snapshot{}))
	}
	expect(t, m.Check(t.Context(), s), "")
	a, _ := s.Find(name, m.Registry.Configured)
	return a
}

func TestWhatWasWithdrawnStaysSoWhenTheRowsGoBack(t *testing.T) {
	for _, name := range []string{"acme", Development().Name} {
		rows, g := newRegistry()
		ctx, kept, revoked := t.Context(), access.Assignment{Issuer: "corp", Subject: "kept"}, access.Assignment{Issuer: "corp", Subject: "revoked"}
		must.Get(g.Create(ctx, "acme"))
		expect(t, errors.Join(g.Trust(ctx, corp), g.Trust(ctx, oidc.Issuer{Name: "stolen", URL: "https://stolen.example", Audience: "storage"})), "")
		must.Get(g.Grant(ctx, name, kept))
		before := must.Get(g.Grant(ctx, name, revoked))
		earlier := must.Get(Load(ctx, rows, Snapshot{}))

		behind, current := newMemory(g), newMemory(g)
		must.Get(g.Revoke(ctx, name, revoked))
		admitted(t, behind, name)
		must.Get(g.Rotate(ctx, name, 0))
		must.Get(g.RefuseKeys(ctx, name, true))
		expect(t, errors.Join(g.RevokeDelegationKeys(ctx, name), g.Distrust(ctx, "stolen")), "")
		admitted(t, current, name)

		for _, r := range earlier.records {
			expect(t, must.Get(Load(ctx, rows, Snapshot{})).store(ctx, rows, nil, r), "")
		}
		admitted(t, behind, name)
		after := admitted(t, current, name)
		if bytes.Equal(after.Keys[0], before.Keys[0]) || bytes.Equal(after.DelegationSecret, before.DelegationSecret) || !after.RefusesKeys {
			t.Errorf("%s: a key has come back", name)
		}
		if !bytes.Equal(after.Keys[1], before.Keys[1]) || !slices.Equal(after.Assignments, []access.Assignment{kept}) {
			t.Errorf("%s: the second key has changed, or the grants are %v", name, after.Assignments)
		}
		if issuers := must.Get(Load(ctx, rows, Snapshot{})).Issuers(); len(issuers) != 1 || !reflect.DeepEqual(admitted(t, behind, name), after) {
			t.Errorf("%s: the issuers are %v, or the front-ends disagree", name, issuers)
		}
	}
}

func TestDelegationKeysEndWhenTheirMembershipsGoBack(t *testing.T) {
	member := Membership{Issuer: "corp", Holder: "ann", Group: "readers", Until: 1 << 40}
	left, another := member, member
	left.Left, another.Holder = true, "bob"
	for _, lost := range []Membership{left, another} {
		rows, g := newRegistry()
		ctx, m := t.Context(), newMemory(g)
		must.Get(g.Create(ctx, "acme"))
		expect(t, errors.Join(g.RevokeDelegationKeys(ctx, "acme"), g.NoteMemberships(ctx, "acme", []Membership{member})), "")
		earlier, _ := must.Get(Load(ctx, rows, Snapshot{})).find("acme")
		expect(t, g.NoteMemberships(ctx, "acme", []Membership{lost}), "")
		before := admitted(t, m, "acme")
		expect(t, must.Get(Load(ctx, rows, Snapshot{})).store(ctx, rows, nil, earlier), "")
		if bytes.Equal(admitted(t, m, "acme").DelegationSecret, before.DelegationSecret) {
			t.Errorf("the keys outlast the loss of %+v", lost)
		}
	}
}
