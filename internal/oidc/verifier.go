package oidc

import (
	"cmp"
	"crypto"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// Why a token is refused. None of them quotes it.
var (
	ErrMalformed = errors.New("it is not a signed JSON Web Token with a subject and an expiry")
	ErrIssuer    = errors.New("its issuer is not trusted")
	ErrAudience  = errors.New("it is for another audience")
	ErrSignature = errors.New("its signature is not that of any of its issuer's keys")
)

// Identity is what a token says of its holder.
type Identity struct {
	Issuer     string   // Its Name.
	Generation uint64   // Its issuer's.
	Subjects   []string // The token's oid if it has one, its sub, and its groups. There is at least one.
	Own        int      // How many of those come before its groups.
	Tenant     string   // Its tid, if it has one.
	Key        string   // The thumbprint of the key that signed it. It is empty if the identity is not from a token.

	NotBefore, Expiry time.Time
}

// Verifier checks tokens against the keys that some issuers had at one time. Any goroutine may use it.
type Verifier struct {
	issuers     []Issuer
	keys        []jose.JSONWebKeySet
	thumbprints [][]string // Of the keys.
}

// NewVerifier parses the issuers' keys.
func NewVerifier(issuers []Issuer) *Verifier {
	v := &Verifier{issuers: issuers, keys: make([]jose.JSONWebKeySet, len(issuers)), thumbprints: make([][]string, len(issuers))}
	for i, issuer := range issuers {
		_ = json.Unmarshal([]byte(issuer.Keys), &v.keys[i]) // PublicKeys wrote them. Without any, the issuer's tokens are refused.
		for _, key := range v.keys[i].Keys {
			sum, _ := key.Thumbprint(crypto.SHA256) // Every public key has one.
			v.thumbprints[i] = append(v.thumbprints[i], string(sum))
		}
	}
	return v
}

// Issuers returns those that the verifier was made with. The slice is read-only.
func (v *Verifier) Issuers() []Issuer { return v.issuers }

// Trusts reports whether an identity's issuer is still trusted, and still has the key that signed its token.
func (v *Verifier) Trusts(id *Identity) (issuer, key bool) {
	for i := range v.issuers {
		if v.issuers[i].Name == id.Issuer && v.issuers[i].Generation == id.Generation {
			return true, id.Key == "" || slices.Contains(v.thumbprints[i], id.Key)
		}
	}
	return false, false
}

// Verify returns the identity in a token. With ErrSignature, that has only the Issuer, whose keys may have changed.
func (v *Verifier) Verify(text string) (Identity, error) {
	t, ok := parseToken(text)
	c := &t.claims
	if !ok || c.Expiry == nil || cmp.Or(c.Object, c.Subject) == "" {
		return Identity{}, ErrMalformed
	}
	i, err := v.find(c)
	if err != nil {
		return Identity{}, err
	}
	id := Identity{Issuer: v.issuers[i].Name, Generation: v.issuers[i].Generation}
	signer := slices.IndexFunc(v.keys[i].Keys, t.isSignedBy)
	if signer < 0 {
		return id, ErrSignature
	}
	id.Key = v.thumbprints[i][signer]
	own := slices.DeleteFunc([]string{string(c.Object), string(c.Subject)}, func(s string) bool { return s == "" })
	id.Subjects, id.Own = append(own, c.Groups...), len(own)
	id.Tenant, id.NotBefore, id.Expiry = string(c.Tenant), c.NotBefore.Time(), c.Expiry.Time()
	return id, nil
}

func (v *Verifier) find(c *claims) (int, error) {
	refusal := ErrIssuer
	for i, issuer := range v.issuers {
		if !sameAddress(issuer.URL, c.Issuer) {
			continue
		}
		if slices.ContainsFunc(c.Audience, func(audience string) bool { return sameAddress(audience, issuer.Audience) }) {
			return i, nil
		}
		refusal = ErrAudience
	}
	return 0, refusal
}
