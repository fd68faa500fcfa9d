package auth

import (
	"context"
	"net/http"
	"time"

	"strake/internal/frontend/rest"
)

// The versions from which Azure challenges a request that has no credentials. The Data Lake API always has.
const (
	challengeSince      = "2019-12-12"
	tableChallengeSince = "2020-12-06"
)

const anonymousReason = "The request has no Authorization header and no signature, and what it asks for is not public."

var errAnonymous = failed(anonymousReason)

// ExplainToAnonymous returns what the client is to be told of a handler's error, which may be nil. A request that is refused for
// having no credentials is asked for a token, since some SDKs send none until then. Under an older version a private blob is not found.
func (a *Authorizer) ExplainToAnonymous(r *rest.Request, err error) error {
	if err == nil || rest.CodeOf(err) != "AuthenticationFailed" {
		return err
	}
	if _, signed := r.LookupQuery("sig"); signed || r.Header("Authorization") != "" {
		return err
	}
	version, since := r.Version, challengeSince
	if version == rest.LatestVersion && r.Header("x-ms-version") == "" { // Azure gives a browser the oldest, unless the account has a default.
		version = ""
	}
	if r.Service == rest.Table {
		since = tableChallengeSince
	}
	switch {
	case version >= since || r.DataLake:
		return &rest.Error{Code: "NoAuthenticationInformation", Detail: anonymousReason, Headers: a.latestForChallenge(r).whereToSignIn(r.Account)}
	case r.Service == rest.Blob:
		return &rest.Error{Code: "ResourceNotFound", Status: http.StatusNotFound, Detail: anonymousReason}
	}
	return err
}

// latestForChallenge looks again if no issuer is known, since the first may just have been added.
func (a *Authorizer) latestForChallenge(r *rest.Request) *view {
	v := a.directory.current.Load()
	if v.trust == nil || len(v.trust.verifier.Issuers()) == 0 {
		const timeout = time.Second // The refusal stands while the accounts are out of reach.
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		_, _ = a.directory.refresh(ctx)
	}
	return a.directory.current.Load()
}
