package auth

import (
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/oidc"
	"strake/test/must"
)

func TestTheGroupsInAKeyOfTheLastReleaseEndWithFormat9(t *testing.T) {
	const clerks = "tenant.Y2xlcmtz"
	acme := account.Account{
		Assignments: []access.Assignment{{Issuer: "corp", Subject: "clerks", Role: access.BlobReader, DelegateFor: 7 * 24 * time.Hour}, {Issuer: "corp", Subject: "own", Role: access.BlobOwner}},
		Memberships: []account.Membership{{Issuer: "corp", Holder: "ada", Group: "clerks"}, {Issuer: "corp", Holder: "bob", Group: "clerks", Left: true}},
	}
	for in, grants := range map[format.Version]map[string]int{format.V8: {"ada": 1, "bob": 0, "own": 2}, format.V9: {"ada": 0, "bob": 0, "own": 1}} {
		store := objecttest.NewStore()
		store.Format = format.NewGate(in)
		ring := (&view{snapshot: must.Get(account.Load(t.Context(), store, account.Snapshot{}))}).newKeyring(acme, nil)
		for holder, want := range grants {
			if got := (delegationKey{object: holder, tenant: clerks}).signer(oidc.Issuer{Name: "corp"}).assignmentsIn(ring); len(got) != want {
				t.Errorf("at format %d, %s has %v", in, holder, got)
			}
		}
	}
}
