package auth

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/oidc"
	"strake/internal/oidc/oidctest"
	"strake/test/must"
)

// signIn returns a request with a token that lasts an hour, and has a role through the last of fifty groups.
func signIn(t testing.TB, registry account.Registry) *rest.Request {
	issuer := oidctest.New(t)
	must.Succeed(t, registry.Trust(t.Context(), oidc.Issuer{Name: "corp", URL: issuer.URL, Audience: oidc.DefaultAudience, Keys: must.Get(oidc.PublicKeys(issuer.Keys()))}))
	var groups []string
	for i := range 50 {
		groups = append(groups, fmt.Sprintf("%036d", i))
	}
	must.Get(registry.Grant(t.Context(), development.Name, access.Assignment{Issuer: "corp", Subject: groups[49], Role: access.BlobReader}))
	header := rest.Field{Name: "Authorization", Value: "Bearer " + issuer.Token("ada", map[string]any{"groups": groups})}
	r := must.Get(rest.NewRequest(t.Context(), rest.Blob, "GET", "/"+development.Name+"/box/a", header))
	r.Peer = netip.MustParseAddr("127.0.0.1")
	return r
}

func TestATokenIsNotTakenInTheClear(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := signIn(t, w.registry)
		r.Peer = netip.MustParseAddr("192.0.2.1")
		if _, err := w.Authenticate(r); err != errBearerInClear {
			t.Errorf("got %v", err)
		}
		r.TLS = true
		must.Get(w.Authenticate(r))
	})
}

func TestATokenThatExpiredDuringAPauseAdmitsNoCommand(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := signIn(t, w.registry)
		must.Get(w.Authenticate(r))
		must.Succeed(t, w.command(r))
		w.pause(2 * time.Hour)
		if err := w.command(r); rest.CodeOf(err) != "InvalidAuthenticationInfo" {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheTokensThatAreRememberedAreBounded(t *testing.T) {
	trust, total := newTrust(nil), 0
	for i := range 400 {
		trust.remember(fmt.Sprint(i, strings.Repeat("x", 64<<10)), new(principal))
	}
	for token := range trust.verified {
		total += len(token)
	}
	if total != trust.bytes || total > maxVerifiedBytes+65<<10 {
		t.Errorf("%d bytes are kept, and %d counted", total, trust.bytes)
	}
}

func BenchmarkCredentials(b *testing.B) {
	store := objecttest.NewStore()
	store.Advance(time.Since(store.Now()))
	registry := account.Registry{Executor: store, Configured: []account.Account{development}, Random: rand.Reader}
	a := New(Config{Executor: store, Accounts: registry.Configured, Log: slog.New(slog.DiscardHandler)})
	go a.Run(b.Context())
	byToken := signIn(b, registry)
	byKey := *byToken
	byKey.Headers = []rest.Field{{Name: "x-ms-date", Value: string(rest.AppendTime(nil, time.Now()))}, {Name: "x-ms-version", Value: rest.LatestVersion}}
	signature := sign(development.Keys[0], new(canonicalText).build(&byKey, development.Name, 0))
	byKey.Headers = append(byKey.Headers, rest.Field{Name: "Authorization", Value: "SharedKey " + development.Name + ":" + signature})
	for name, r := range map[string]*rest.Request{"key": &byKey, "token": byToken} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r.Credentials().Clear()
				if grant, err := a.Authenticate(r); err != nil || grant.Allow(ToBlob("r"), "box") != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestReplacingAnIssuersKeyStopsOnlyItsOwnTokens(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := signIn(t, w.registry)
		must.Get(w.Authenticate(r))
		issuer := w.directory.current.Load().snapshot.Issuers()[0]
		must.Succeed(t, w.registry.Trust(t.Context(), issuer))
		must.Succeed(t, w.command(r))

		issuer.Keys = must.Get(oidc.PublicKeys(oidctest.New(t).Keys()))
		must.Succeed(t, w.registry.Trust(t.Context(), issuer))
		if err := w.command(r); rest.CodeOf(err) != "InvalidAuthenticationInfo" {
			t.Errorf("a command from a front-end that has not heard got %v", err)
		}
		if got := w.recheck(r); got != "InvalidAuthenticationInfo" {
			t.Errorf("a transfer got %q", got)
		}
	})
}
