package auth

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/oidc"
)

// issuerClockSkew is how far an issuer's clock may be ahead of the cluster's. No token is taken after its expiry.
const issuerClockSkew = 5 * time.Minute

var (
	errBearerInClear = failed("A bearer token is accepted only over HTTPS, or on loopback.")
	errNoIssuers     = failed("The cluster trusts no issuer of bearer tokens. An operator adds one with strake issuer add.")
	errTokenOutdated = errors.New("it has expired, or is not valid yet")
)

// cutBearer returns the token in an Authorization header, if that has one.
func cutBearer(authorization string) (token string, found bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.TrimLeft(token, " "), strings.EqualFold(scheme, "Bearer")
}

func (a *Authorizer) byBearer(r *rest.Request, token string) (Grant, error) {
	if !r.TLS && !r.Peer.IsLoopback() {
		return Grant{}, errBearerInClear
	}
	who, err := a.identify(r, token)
	if err != nil {
		return Grant{}, err
	}
	r.Asker = rest.Asker{Credential: rest.ByToken, Identity: who.name}
	roles, err := a.assignRoles(r, who, access.Policy{Start: who.NotBefore.Add(-issuerClockSkew), Expiry: who.Expiry}, nil)
	return Grant{roles: roles}, err
}

// identify verifies a token. Before it refuses one it reads the issuers again, and has their keys fetched if those may have been replaced.
func (a *Authorizer) identify(r *rest.Request, token string) (*principal, error) {
	const fromCopy, fromOwner, fromIssuer = 0, 1, 2
	for attempt := fromCopy; ; attempt++ {
		v, err := a.directory.latest(r.Context(), attempt > fromCopy)
		if err != nil {
			return nil, err
		}
		switch who, err := v.trust.verify(r, token); {
		case err == nil:
			return who, nil
		case attempt == fromCopy:
		case attempt == fromIssuer || err != oidc.ErrSignature || !v.trust.publishesKeys(who.Issuer):
			return nil, v.challenge(r.Account, err)
		case a.fetcher.fetch(r.Context(), who.Issuer) != nil:
			return nil, v.challenge(r.Account, errors.New("no known key has signed it, and its issuer's keys cannot be fetched at present"))
		}
	}
}

// challenge refuses a token.
func (v *view) challenge(account string, reason error) error {
	if len(v.trust.verifier.Issuers()) == 0 {
		return errNoIssuers
	}
	detail := "The token is refused, since " + reason.Error() + "."
	return &rest.Error{
		Code: "InvalidAuthenticationInfo", Status: http.StatusUnauthorized, Detail: detail,
		Message: "Server failed to authenticate the request. Please refer to the information in the www-authenticate header.",
		Fields:  []rest.Field{{Name: "AuthenticationErrorDetail", Value: detail}},
		Headers: v.whereToSignIn(account),
	}
}

// whereToSignIn names an issuer that has a grant in the account, if any has.
func (v *view) whereToSignIn(account string) []rest.Field {
	value := "Bearer resource_id=" + oidc.DefaultAudience
	if v.trust != nil && len(v.trust.verifier.Issuers()) > 0 {
		issuers, ring := v.trust.verifier.Issuers(), cmp.Or(v.accounts[account], new(keyring))
		issuer := issuers[max(0, slices.IndexFunc(issuers, func(i oidc.Issuer) bool { return ring.assignments[i.Name] != nil }))]
		value = "Bearer authorization_uri=" + cmp.Or(issuer.AuthorizeURL, issuer.URL) + " resource_id=" + issuer.Audience
	}
	return []rest.Field{{Name: "WWW-Authenticate", Value: value}}
}
