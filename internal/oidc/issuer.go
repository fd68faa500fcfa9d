// Package oidc verifies the access tokens of OpenID Connect issuers, and fetches their keys.
//
// Invariants:
//  1. Only a public key of the issuer's own verifies a token. Nothing in a token says where to find one.
//  2. Keys are fetched over HTTPS or from loopback, and no redirect is followed.
//  3. It reads no clock. The caller checks a token's times.
package oidc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// DefaultAudience is the one for which Azure's SDKs ask.
const DefaultAudience = "https://storage.azure.com"

const (
	maxDocumentBytes = 1 << 20
	maxKeys          = 64
	fetchTimeout     = 3 * time.Second
)

// Issuer is one that a cluster trusts.
type Issuer struct {
	Name     string `cbor:"Name"` // The operator's own.
	URL      string `cbor:"URL"`  // As in a token's iss.
	Audience string `cbor:"Audience"`
	Keys     string `cbor:"Keys"` // As PublicKeys returns them.

	// Generation tells it from an earlier issuer of its name, whose tokens and user delegation keys must not come back.
	Generation uint64 `cbor:"Generation"`

	// These come from the issuer's discovery document. They are empty if the operator supplied the keys.
	KeysURL      string `cbor:"KeysURL"`
	AuthorizeURL string `cbor:"AuthorizeURL"`
}

// sameAddress ignores a final slash, which issuers and SDKs add or leave out as they like.
func sameAddress(a, b string) bool { return strings.TrimSuffix(a, "/") == strings.TrimSuffix(b, "/") }

// SameTokens reports whether two issuers stand for the same tokens.
func (i Issuer) SameTokens(other Issuer) bool {
	return sameAddress(i.URL, other.URL) && sameAddress(i.Audience, other.Audience)
}

// CheckBeside refuses an issuer that has the name of another, or its tokens, and not both.
func (i Issuer) CheckBeside(old Issuer) error {
	if (old.Name == i.Name) != old.SameTokens(i) {
		return fmt.Errorf("the issuer %s exists already, for %s and the audience %s", old.Name, old.URL, old.Audience)
	}
	return nil
}

// Check refuses an issuer that could not be named in a grant or in a challenge.
func (i Issuer) Check() error {
	_, err := parseURL(i.URL)
	return cmp.Or(CheckName(i.Name), CheckAudience(i.Audience), err)
}

// CheckName is the part of Issuer.Check for its name.
func CheckName(name string) error {
	const maxNameBytes = 32
	if name == "" || len(name) > maxNameBytes || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
		return fmt.Errorf("the issuer's name %q is not 1 to %d lower-case letters, digits and hyphens", name, maxNameBytes)
	}
	return nil
}

// CheckAudience is the part of Issuer.Check for its audience.
func CheckAudience(audience string) error {
	if !isPlain(audience) {
		return fmt.Errorf("the audience %q is empty, or has a space, a quote or a character outside ASCII", audience)
	}
	return nil
}

func isPlain(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(c rune) bool { return c <= ' ' || c > '~' || c == '"' })
}

func parseURL(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err != nil || !isPlain(address) || u.Host == "" || u.User != nil || u.Scheme != "https" && u.Scheme != "http" {
		return nil, fmt.Errorf("%q is not a URL such as https://login.example.com/realms/main", address)
	}
	return u, nil
}

// Discover returns the issuer with the keys and the addresses that it publishes now.
func (i Issuer) Discover(ctx context.Context) (Issuer, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	document, err := fetch(ctx, strings.TrimSuffix(i.URL, "/")+"/.well-known/openid-configuration")
	if err != nil {
		return i, err
	}
	var published struct {
		Issuer    string       `json:"issuer"`
		Keys      string       `json:"jwks_uri"`
		Authorize optionalText `json:"authorization_endpoint"`
	}
	if err := json.Unmarshal(document, &published); err != nil {
		return i, fmt.Errorf("the discovery document of %s is not JSON: %w", i.URL, err)
	}
	if !sameAddress(published.Issuer, i.URL) {
		return i, fmt.Errorf("the discovery document of %s is for another issuer, %q", i.URL, published.Issuer)
	}
	set, err := fetch(ctx, published.Keys)
	if err != nil {
		return i, err
	}
	i.KeysURL, i.AuthorizeURL = published.Keys, ""
	if isPlain(string(published.Authorize)) {
		i.AuthorizeURL = string(published.Authorize)
	}
	i.Keys, err = PublicKeys(set)
	return i, err
}

var client = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func fetch(ctx context.Context, address string) ([]byte, error) {
	u, err := parseURL(address)
	if err != nil {
		return nil, err
	}
	if ip, _ := netip.ParseAddr(u.Hostname()); u.Scheme != "https" && !ip.IsLoopback() && u.Hostname() != "localhost" {
		return nil, fmt.Errorf("%s must use HTTPS, since whoever could change its answer could make tokens", address)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true // The next fetch is minutes away.
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d", address, response.StatusCode)
	}
	document, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes+1))
	if len(document) > maxDocumentBytes {
		return nil, fmt.Errorf("%s answered with more than 1 MiB", address)
	}
	return document, err
}

// parsePublicKey reads only the members that a verifier needs. The library would refuse the key for a fault in any other, such as its certificate.
func parsePublicKey(encoded []byte) (key jose.JSONWebKey, err error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &members); err != nil {
		return key, err
	}
	needed := []string{"kty", "use", "kid", "alg", "n", "e", "crv", "x", "y"}
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return !slices.Contains(needed, name) })
	encoded, _ = json.Marshal(members) // They have just been decoded.
	err = key.UnmarshalJSON(encoded)
	return key, err
}

// PublicKeys returns a JSON Web Key Set with only the public parts of another's signing keys, in the order of their IDs.
func PublicKeys(document []byte) (string, error) {
	var given struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(document, &given); err != nil {
		return "", fmt.Errorf("the keys are not a JSON Web Key Set: %w", err)
	}
	var set jose.JSONWebKeySet
	var faults error
	for _, raw := range given.Keys {
		key, err := parsePublicKey(raw)
		faults = errors.Join(faults, err) // RFC 7517, section 5, has a key of an unknown kind ignored.
		if public := key.Public(); public.Valid() && (key.Use == "" || key.Use == "sig") {
			set.Keys = append(set.Keys, jose.JSONWebKey{Key: public.Key, KeyID: key.KeyID, Algorithm: key.Algorithm})
		}
	}
	if len(set.Keys) == 0 || len(set.Keys) > maxKeys {
		return "", errors.Join(fmt.Errorf(`the set's "keys" must have 1 to %d public keys for signing, and have %d`, maxKeys, len(set.Keys)), faults)
	}
	slices.SortStableFunc(set.Keys, func(a, b jose.JSONWebKey) int { return strings.Compare(a.KeyID, b.KeyID) })
	encoded, err := json.Marshal(set)
	return string(encoded), err
}
