package oidc_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"strake/internal/oidc"
	"strake/internal/oidc/oidctest"
	"strake/test/must"
)

func verifierOf(t *testing.T, issuer *oidctest.Issuer) *oidc.Verifier {
	return oidc.NewVerifier([]oidc.Issuer{must.Get(oidc.Issuer{Name: "corp", URL: issuer.URL + "/", Audience: oidc.DefaultAudience}.Discover(t.Context()))})
}

func TestOnlyAnIssuersOwnTokensForTheAudienceAreVerified(t *testing.T) {
	issuer, stranger := oidctest.Start(t), oidctest.New(t)
	v, parts := verifierOf(t, issuer), strings.Split(issuer.Token("ada", nil), ".")
	byPublicKey := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: issuer.Keys()}, nil))
	for name, tc := range map[string]struct {
		token string
		want  error
	}{
		"several audiences": {issuer.Token("ada", map[string]any{"aud": []string{"other", oidc.DefaultAudience + "/"}}), nil},
		"another audience":  {issuer.Token("ada", map[string]any{"aud": "https://vault.azure.net"}), oidc.ErrAudience},
		"another issuer":    {stranger.Token("ada", nil), oidc.ErrIssuer},
		"another key":       {stranger.Token("ada", map[string]any{"iss": issuer.URL}), oidc.ErrSignature},
		"no expiry":         {issuer.Token("ada", map[string]any{"exp": nil}), oidc.ErrMalformed},
		"no subject":        {issuer.Token("", map[string]any{"groups": "clerks"}), oidc.ErrMalformed},
		"no signature":      {base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", oidc.ErrMalformed},
		"the public key as a secret": {
			must.Get(must.Get(byPublicKey.Sign(must.Get(base64.RawURLEncoding.DecodeString(parts[1])))).CompactSerialize()), oidc.ErrMalformed,
		},
	} {
		if _, err := v.Verify(tc.token); err != tc.want {
			t.Errorf("%s: got %v, want %v", name, err, tc.want)
		}
	}
	id := must.Get(v.Verify(issuer.Token("ada", map[string]any{"oid": "7", "groups": []string{"clerks"}})))
	if id.Issuer != "corp" || !slices.Equal(id.Subjects, []string{"7", "ada", "clerks"}) {
		t.Errorf("got %+v", id)
	}
}

func TestAClaimOfAnotherTypeSpoilsATokenOnlyIfItLimitsIt(t *testing.T) {
	type object = map[string]any
	issuer := oidctest.Start(t)
	v := verifierOf(t, issuer)
	for _, tc := range []struct {
		claims   object
		subjects string // Empty for a refusal.
	}{
		{object{"groups": []any{object{"value": "4c1d", "display": "Night shift"}, "clerks", object{"display": "None"}, 7, nil, ""}}, "ada 4c1d clerks"},
		{object{"groups": object{"value": "4c1d"}}, "ada 4c1d"},
		{object{"groups": 7, "tid": 7, "oid": []int{7}, "jti": 7, "iat": "yesterday"}, "ada"},
		{object{"oid": "7", "sub": 8}, "7"},
		{object{"sub": 8}, ""},
		{object{"nbf": "tomorrow"}, ""},
		{object{"exp": "never"}, ""},
		{object{"aud": []any{7}}, ""},
	} {
		if id, err := v.Verify(issuer.Token("ada", tc.claims)); strings.Join(id.Subjects, " ") != tc.subjects || (err == nil) != (tc.subjects != "") {
			t.Errorf("%v: got %v, %v", tc.claims, id.Subjects, err)
		}
	}
}

func TestAKeyIsKeptWhateverItsCertificateIs(t *testing.T) {
	published := string(oidctest.New(t).Keys())
	want := must.Get(oidc.PublicKeys([]byte(published)))
	for _, member := range []string{`"x5c":["AAAA"]`, `"x5c":7`, `"x5t":"short"`, `"x5t#S256":"!"`, `"x5u":"%"`, `"d":"AQ","p":"AQ","q":"AQ"`} {
		if got, err := oidc.PublicKeys([]byte(strings.Replace(published, `"kty"`, member+`,"kty"`, 1))); got != want {
			t.Errorf("with %s: got %q, %v", member, got, err)
		}
	}
}

func TestNoAlteredTokenIsVerified(t *testing.T) {
	issuer, random := oidctest.Start(t), rand.New(rand.NewPCG(1, 2))
	v, token := verifierOf(t, issuer), issuer.Token("ada", nil)
	for range 1000 {
		parts := strings.Split(token, ".")
		part := &parts[random.IntN(len(parts))]
		raw := must.Get(base64.RawURLEncoding.DecodeString(*part))
		raw[random.IntN(len(raw))] ^= 1 << random.IntN(8)
		*part = base64.RawURLEncoding.EncodeToString(raw)
		if id, err := v.Verify(strings.Join(parts, ".")); err == nil {
			t.Fatalf("%s was verified as %+v", raw, id)
		}
	}
}

func TestOnlyPublicSigningKeysAreKept(t *testing.T) {
	private := jose.JSONWebKey{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), KeyID: "kept"}
	encryption := private
	encryption.KeyID, encryption.Use = "dropped", "enc"
	unusable := `{"kty":"oct","k":"c2VjcmV0"},{"kty":"future"},` + string(must.Get(json.Marshal(encryption)))
	keys := must.Get(oidc.PublicKeys([]byte(`{"keys":[` + unusable + "," + string(must.Get(json.Marshal(private))) + `]}`)))
	if strings.Count(keys, `"kty"`) != 1 || !strings.Contains(keys, "kept") || strings.Contains(keys, `"d"`) {
		t.Errorf("got %s", keys)
	}
	for _, document := range []string{"", "[]", "{}", `{"keys":[` + unusable + `]}`, "-----BEGIN PUBLIC KEY-----"} {
		if keys, err := oidc.PublicKeys([]byte(document)); err == nil {
			t.Errorf("%q gave %s", document, keys)
		}
	}
}

func TestKeysComeOnlyFromWhereTheIssuerSafelySays(t *testing.T) {
	issuer := oidctest.Start(t)
	for want, answer := range map[string]http.HandlerFunc{
		"status 302": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, issuer.URL+r.URL.Path, http.StatusFound)
		},
		"another issuer": issuer.ServeHTTP,
		"more than":      func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2<<20)) },
		"must use HTTPS": func(w http.ResponseWriter, r *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]string{"issuer": "http://" + r.Host, "jwks_uri": "http://keys.invalid/"})
		},
	} {
		server := httptest.NewServer(answer)
		if _, err := (oidc.Issuer{URL: server.URL}).Discover(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		server.Close()
	}
}
