package auth

import (
	"bytes"
	"crypto/rand"
	"testing"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
	"strake/internal/oidc"
	"strake/internal/partition"
	"strake/test/must"
)

func TestADelegationKeyIsTheSameAtBothSitesUntilItsIssuerIsRemoved(t *testing.T) {
	ctx, issuer := t.Context(), oidc.Issuer{Name: "corp", URL: "https://id.example", Audience: oidc.DefaultAudience}
	newSite := func() account.Registry {
		g := account.Registry{Executor: objecttest.NewStore(), Random: rand.Reader}
		must.Get(g.Create(ctx, "acme"))
		return g
	}
	primary, secondary := newSite(), newSite()
	must.Get(secondary.ChangeLink(ctx, "acme", func(l *replication.Link) error {
		l.Site, l.Secret = partition.SiteRole{Term: 1, Role: partition.Secondary}, []byte("secret")
		return nil
	}))
	must.Succeed(t, secondary.Trust(ctx, issuer))
	keyAt := func(g account.Registry) []byte {
		v := view{snapshot: must.Get(account.Load(ctx, g.Executor, account.Snapshot{}))}
		v.reindex(nil, account.Decision{})
		return delegationKey{object: "ada"}.value(v.accounts["acme"], v.snapshot.Issuers()[0])
	}

	var earlier []byte
	for range 2 {
		must.Succeed(t, primary.Trust(ctx, issuer))
		must.Get(primary.Grant(ctx, "acme", access.Assignment{Issuer: "corp", Subject: "ada", Role: access.BlobReader}))
		s := must.Get(account.Load(ctx, primary.Executor, account.Snapshot{}))
		must.Succeed(t, secondary.Follow(ctx, s.Shared("acme"), 1, s.Version, false))
		if key := keyAt(primary); !bytes.Equal(key, keyAt(secondary)) || bytes.Equal(key, earlier) {
			t.Fatalf("the key is %x at the primary and %x at the secondary, and was %x", key, keyAt(secondary), earlier)
		}
		earlier = keyAt(primary)
		must.Succeed(t, primary.Distrust(ctx, "corp"))
	}
}
