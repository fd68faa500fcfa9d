package oidc_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"strake/internal/oidc"
	"strake/test/must"
)

const someClaims = `{"iss":"https://corp.example","aud":"strake","sub":"ada","exp":4000000000}`

func trusting(key crypto.Signer, algorithm string) *oidc.Verifier {
	keys := must.Get(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public(), KeyID: "k", Algorithm: algorithm}}}))
	return oidc.NewVerifier([]oidc.Issuer{{Name: "corp", URL: "https://corp.example", Audience: "strake", Keys: string(keys)}})
}

func sign(method jwt.SigningMethod, key crypto.Signer, header, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	signed := encode([]byte(header)) + "." + encode([]byte(claims))
	return signed + "." + encode(must.Get(method.Sign(signed, key)))
}

func TestAHeaderSpoilsATokenOnlyByWhatAVerifierNeeds(t *testing.T) {
	key, other := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	v := trusting(key, "")
	for member, want := range map[string]error{
		`"x5c":["AAAA"]`: nil, `"x5c":7`: nil, `"jwk":{"kty":"EC","x5c":["AAAA"]}`: nil, `"nonce":7`: nil, `"kid":"k"`: nil, `"ALG":"none"`: nil,
		`"kid":"another"`: oidc.ErrSignature, `"kid":7`: oidc.ErrMalformed, `"alg":"ES256"`: oidc.ErrMalformed,
		`"crit":["x5c"]`: oidc.ErrMalformed, `"crit":7`: oidc.ErrMalformed, `"b64":false`: oidc.ErrMalformed,
	} {
		if _, err := v.Verify(sign(jwt.SigningMethodES256, key, `{"alg":"ES256",`+member+`}`, someClaims)); err != want {
			t.Errorf("with %s: got %v, want %v", member, err, want)
		}
	}
	const plain = `{"alg":"ES256"}`
	own := must.Get(json.Marshal(jose.JSONWebKey{Key: other.Public()}))
	anotherCurve := &jwt.SigningMethodECDSA{Name: "ES384", Hash: crypto.SHA384, KeySize: 48, CurveBits: 256}
	for name, token := range map[string]string{
		"its own key":      sign(jwt.SigningMethodES256, other, `{"alg":"ES256","jwk":`+string(own)+`}`, someClaims),
		"a repeated claim": sign(jwt.SigningMethodES256, key, plain, strings.Replace(someClaims, "{", `{"sub":"bob",`, 1)),
		"a fourth part":    sign(jwt.SigningMethodES256, key, plain, someClaims) + ".",
		"another curve":    signWide(anotherCurve, key),
	} {
		if _, err := v.Verify(token); err == nil {
			t.Errorf("a token with %s was verified", name)
		}
	}
}

// signWide pads a signature by a small curve to the size that a larger one's algorithm has.
func signWide(method *jwt.SigningMethodECDSA, key *ecdsa.PrivateKey) string {
	token := sign(method, key, `{"alg":"`+method.Name+`"}`, someClaims)
	cut := strings.LastIndexByte(token, '.') + 1
	narrow, padding := must.Get(base64.RawURLEncoding.DecodeString(token[cut:])), strings.Repeat("\x00", method.KeySize-32)
	return token[:cut] + base64.RawURLEncoding.EncodeToString([]byte(padding+string(narrow[:32])+padding+string(narrow[32:])))
}

func TestEveryAlgorithmIsVerifiedByItsOwnKeyAlone(t *testing.T) {
	byRSA := must.Get(rsa.GenerateKey(rand.Reader, 2048))
	keys := map[string]crypto.Signer{
		"RS256": byRSA, "RS384": byRSA, "RS512": byRSA, "PS256": byRSA, "PS384": byRSA, "PS512": byRSA,
		"ES256": must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		"ES384": must.Get(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)),
		"ES512": must.Get(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)),
		"EdDSA": ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	}
	for algorithm, key := range keys {
		signer := must.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(algorithm), Key: key}, nil))
		token := must.Get(must.Get(signer.Sign([]byte(someClaims))).CompactSerialize())
		for named, trusted := range keys {
			_, bare := trusting(trusted, "").Verify(token)
			_, bound := trusting(trusted, named).Verify(token)
			same := trusted.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(key.Public())
			if (bare == nil) != same || (bound == nil) != (named == algorithm) {
				t.Errorf("%s by the key for %s gives %v, and %v if the key names that", algorithm, named, bare, bound)
			}
		}
	}
}
