package oidc

import (
	"crypto/ecdsa"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/golang-jwt/jwt/v5"
)

// algorithms are all those whose keys can be public.
var algorithms = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// header has only the members that a verifier needs. The parser of go-jose would refuse a token for a fault in any other, such as its certificate.
type header struct {
	Algorithm string `json:"alg"`
	KeyID     string `json:"kid"`

	// A token may not need an extension, and its payload must be encoded: RFC 7515, section 4.1.11, and RFC 7797, section 7.
	Critical any   `json:"crit"`
	Encoded  *bool `json:"b64"`
}

// token is a JSON Web Token whose signature has yet to be checked.
type token struct {
	header
	claims
	signed    string
	signature []byte
}

// parseToken decodes JSON as go-jose does, which matches names exactly and refuses one that is repeated.
func parseToken(text string) (t token, ok bool) {
	parts := strings.SplitN(text, ".", 3)
	if len(parts) < 3 {
		return t, false
	}
	for i, into := range []any{&t.header, &t.claims} {
		if decoded, err := base64.RawURLEncoding.DecodeString(parts[i]); err != nil || json.Unmarshal(decoded, into) != nil {
			return t, false
		}
	}
	signature, err := base64.RawURLEncoding.DecodeString(parts[2])
	t.signed, t.signature = text[:strings.LastIndexByte(text, '.')], signature
	return t, err == nil && slices.Contains(algorithms, t.Algorithm) && t.Critical == nil && (t.Encoded == nil || *t.Encoded)
}

func (t *token) isSignedBy(key jose.JSONWebKey) bool {
	if t.KeyID != "" && t.KeyID != key.KeyID || key.Algorithm != "" && key.Algorithm != t.Algorithm {
		return false
	}
	method := jwt.GetSigningMethod(t.Algorithm)
	if elliptic, is := method.(*jwt.SigningMethodECDSA); is { // The library would take a key of any curve.
		if public, is := key.Key.(*ecdsa.PublicKey); !is || public.Params().BitSize != elliptic.CurveBits {
			return false
		}
	}
	return method.Verify(t.signed, t.signature, key.Key) == nil
}
