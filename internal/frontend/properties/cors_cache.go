package properties

import (
	"context"
	"net/http"
	"strings"
	"time"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/object/settings"
)

// corsWait is how long a request waits for its CORS rules before it is handled. It can still get them afterwards.
const corsWait = 250 * time.Millisecond

// corsCopy is a service's CORS rules, as their owner had them at one time.
type corsCopy struct {
	rules   []corsRule
	version credential.Version
}

func (s *Service) loadCORS(ctx context.Context, account string) (loaded corsCopy, err error) {
	loaded.version.Scope = settings.CORSScope(account)
	var text []byte
	text, loaded.version.Number, err = settings.GetCORS(ctx, s.executor, account, string(s.kind))
	if err != nil || text == nil {
		return loaded, err
	}
	var c cors
	err = rest.DecodeXML(text, &c)
	loaded.rules = c.Rules
	return loaded, err
}

// corsCredential is the copy of the CORS rules that a request is to be answered by.
type corsCredential struct {
	credential.Credential
	service *Service
	account string
	rules   []corsRule
}

// LookUp implements credential.Source. Nothing rechecks CORS rules, so it always looks at their owner.
func (c *corsCredential) LookUp(ctx context.Context, _ credential.Version, _ bool) (credential.Version, error) {
	loaded, err := c.service.cors.Fresh(ctx, c.account)
	c.rules = loaded.rules
	return loaded.version, err
}

// LookUpCORS comes before a request is handled. It has the request's commands carry
// the version of the cached CORS rules, so that AddCORSHeaders need not ask for them.
func (s *Service) LookUpCORS(r *rest.Request) {
	if r.Header("Origin") == "" || r.Method == http.MethodOptions || !s.auth.HasSeen(r.Account) {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), corsWait)
	defer cancel()
	c := &corsCredential{service: s, account: strings.Clone(r.Account)}
	if cached, _, err := s.cors.Get(ctx, c.account); err == nil {
		c.Source, c.Optional, c.Anonymous, c.rules = c, true, true, cached.rules
		r.Credentials().Add(&c.Credential, cached.version)
	}
}

// confirmedCORS returns rules that were in force at some time after the request arrived, or none if they cannot be had.
func (s *Service) confirmedCORS(r *rest.Request) []corsRule {
	for _, held := range r.Credentials().All() {
		if c, ok := held.Source.(*corsCredential); ok && s.auth.ConfirmOptional(r, held) == nil {
			return c.rules
		}
	}
	rules, _ := s.freshCORS(r)
	return rules
}

// freshCORS asks the owner of the rules. An account that does not exist has none.
func (s *Service) freshCORS(r *rest.Request) ([]corsRule, error) {
	if known, err := s.auth.Knows(r.Context(), r.Account); !known {
		return nil, err
	}
	loaded, err := s.cors.Fresh(r.Context(), strings.Clone(r.Account))
	return loaded.rules, err
}
