package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"sync"

	"strake/internal/frontend/rest"
)

// key signs with one secret. Its HMAC states are pooled, since setting one up
// costs as much as signing a request.
type key struct{ states sync.Pool }

type keyState struct {
	mac       hash.Hash
	sum       [sha256.Size]byte
	signature []byte
	claimed   []byte
}

func newKey(secret []byte) *key {
	return &key{states: sync.Pool{New: func() any { return &keyState{mac: hmac.New(sha256.New, secret)} }}}
}

// appendSignature appends text's signature, in Base64.
func (s *keyState) appendSignature(b, text []byte) []byte {
	s.mac.Reset()
	s.mac.Write(text)
	return base64.StdEncoding.AppendEncode(b, s.mac.Sum(s.sum[:0]))
}

// signed reports whether signature is this key's, over text.
func (k *key) signed(text []byte, signature string) bool {
	s := k.states.Get().(*keyState)
	defer k.states.Put(s)
	s.signature, s.claimed = s.appendSignature(s.signature[:0], text), append(s.claimed[:0], signature...)
	return hmac.Equal(s.signature, s.claimed)
}

// Signer signs requests with a shared key, for clients. Goroutines may share one.
type Signer struct {
	account string
	key     *key
}

// NewSigner makes a signer from an account's name and one of its keys, decoded.
func NewSigner(account string, secret []byte) *Signer { return &Signer{account, newKey(secret)} }

// AppendAuthorization appends the value of r's Authorization header. It reads
// r's Service, Method, RawPath, Params and Headers, which must hold x-ms-date
// and any Content-Length.
func (s *Signer) AppendAuthorization(b []byte, r *rest.Request) []byte {
	text := texts.Get().(*canonicalText)
	defer texts.Put(text)
	state := s.key.states.Get().(*keyState)
	defer s.key.states.Put(state)
	b = append(append(append(b, "SharedKey "...), s.account...), ':')
	return state.appendSignature(b, text.build(r, s.account, form{}))
}
