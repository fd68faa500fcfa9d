package blob

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

const (
	sourceHeader      = "x-ms-copy-source"
	sourceTokenHeader = "x-ms-copy-source-authorization"
	maxSourceURLBytes = 8 << 10
)

var errSourceToken = rest.Fail("InvalidHeaderValue", sourceTokenHeader+" must hold a bearer token.")

// source is a blob in this cluster that the caller has been allowed to read.
type source struct {
	ref        blob.Ref
	snapshot   blob.Ticks
	conditions blob.Conditions
}

// findSource resolves and authorizes the URL in x-ms-copy-source. It must have a
// signature or a token, or be public, unless, as for Copy Blob, the request's own credentials
// may authorize a source in the same account.
func (c *call) findSource(byOwnCredential bool) (source, error) {
	address := c.r.Header(sourceHeader)
	r, err := c.r.Source(address)
	if err != nil || r.Header("Host") == "" || len(address) > maxSourceURLBytes {
		return source{}, rest.InvalidHeader(sourceHeader, withoutSignature(address))
	}
	if err := c.checkHost(r); err != nil {
		return source{}, err
	}
	from := c.newCall(nil, r, auth.Grant{})
	level, err := from.resolve()
	from.ref.Version = from.in.snapshot("versionid")
	if from.ref.Version != 0 && r.Query("snapshot") != "" {
		from.in.reject(rest.Fail("MutuallyExclusiveQueryParameters", ""))
	}
	s := source{ref: from.ref, snapshot: from.in.snapshot("snapshot"), conditions: c.in.conditionsIn(&sourceConditions)}
	withTags := c.in.copiesTags() || s.conditions.IfTags != "" // In this order, since the first may reject the request.
	switch {
	case c.in.invalid != nil:
		return s, c.in.invalid
	case err != nil || level != onBlob || from.in.invalid != nil || r.Query("comp") != "" || refuseEmptySelectors(r) != nil:
		return s, rest.InvalidHeader(sourceHeader, withoutSignature(address))
	}
	if err := RefuseUnsupported(r); err != nil {
		return s, err
	}
	if authorization := c.r.Header(sourceTokenHeader); authorization != "" {
		if !rest.HasPrefixFold(authorization, "Bearer ") {
			return s, errSourceToken
		}
		r.Headers = append(r.Headers, rest.Field{Name: "Authorization", Value: authorization})
	} else if byOwnCredential && r.Account == c.r.Account && r.Query("sig") == "" {
		if c.grant.ByToken() {
			err := s.allowFor(c.grant, withTags)
			if err == nil || c.authorizeSource(r, s, withTags) == nil { // It may be public.
				return s, nil
			}
			return s, sourceFailure(err)
		}
		if c.grant.Allow(keyHolder, "") == nil {
			return s, nil
		}
		lent := *r
		lent.Params = slices.Concat(r.Params, c.r.Params)
		if c.authorizeSource(&lent, s, withTags) == nil {
			return s, nil
		}
	}
	return s, c.authorizeSource(r, s, withTags)
}

func (s source) allowFor(grant auth.Grant, withTags bool) error {
	need := readBlob
	if s.ref.Version != 0 { // Those are never public.
		need = auth.ToBlob("r")
	}
	err := grant.Allow(need, s.ref.Container.Name)
	if err == nil && withTags {
		err = grant.Allow(tagBlob, s.ref.Container.Name)
	}
	return err
}

func (c *call) authorizeSource(r *rest.Request, s source, withTags bool) error {
	grant, err := c.Auth.Authenticate(r)
	if err == nil {
		err = s.allowFor(grant, withTags)
	}
	if rest.CodeOf(err) == "AuthenticationFailed" && r.Query("sig")+r.Header("Authorization") == "" {
		err = rest.Fail("NoAuthenticationInformation", "")
	}
	return sourceFailure(err)
}

// checkHost refuses a request for any but one of this cluster's Blob endpoints.
func (c *call) checkHost(r *rest.Request) error {
	if canonicalHost(r.SharedHost()) == canonicalHost(c.r.SharedHost()) {
		return nil
	}
	ours, err := c.Hosts.has(c.r.Context(), r.Header("Host"))
	if err == nil && !ours {
		return rest.Fail("CannotVerifyCopySource", "The source must be in this cluster, or at a host that an operator has allowed with strake account copy-sources.")
	}
	return err
}

// withoutSignature returns a URL that is safe to show to whoever can read the copy.
func withoutSignature(address string) string {
	path, query, found := strings.Cut(address, "?")
	kept := slices.DeleteFunc(strings.Split(query, "&"), func(param string) bool {
		return !rest.HasPrefixFold(param, "snapshot=") && !rest.HasPrefixFold(param, "versionid=")
	})
	if !found || len(kept) == 0 {
		return path
	}
	return path + "?" + strings.Join(kept, "&")
}

// unmet reports whether err means that a read's conditions do not hold.
func unmet(err error) bool {
	code := rest.CodeOf(err)
	return code == blob.NotModified || code == "ConditionNotMet" || code == "UnsatisfiableCondition"
}

// sourceFailure says that err, if it is the client's doing, is about the source.
func sourceFailure(err error) error {
	if err == nil {
		return nil
	} else if unmet(err) {
		err = rest.Fail("ConditionNotMet", "")
	}
	cause := codes.Explain(withHeaders(err, auth.Grant{}))
	if cause.Status >= http.StatusInternalServerError {
		return err
	}
	status := strconv.Itoa(cause.Status)
	return &rest.Error{
		Code: "CannotVerifyCopySource", Status: cause.Status, Message: cause.Text(),
		Headers: []rest.Field{{Name: "x-ms-copy-source-status-code", Value: status}, {Name: "x-ms-copy-source-error-code", Value: cause.Code}},
		Fields: []rest.Field{
			{Name: "CopySourceStatusCode", Value: status}, {Name: "CopySourceErrorCode", Value: cause.Code},
			{Name: "CopySourceErrorMessage", Value: cause.Text()},
		},
	}
}

// relyOn keeps a blob that is its own source from undoing a write that comes between the reading
// and the writing. A snapshot or a previous version is meant to undo those.
func (c *call) relyOn(s source, content *blob.Content) {
	if s.isAt(c.ref) && s.snapshot == 0 && content.Superseded == 0 {
		c.ref = c.ref.IfUnchanged(&content.Properties)
	}
}

// read leaves a download to find the pieces as it goes, if they are too many for one command.
func (s source) read(ctx context.Context, within blob.Range) (*blob.Content, error) {
	return blob.ReadAnySize(within, func(part blob.Range) (*blob.Content, error) { return s.ref.Read(ctx, s.snapshot, part, s.conditions) })
}

func (s source) isAt(to blob.Ref) bool {
	return s.ref.Container.Account == to.Container.Account && s.ref.Container.Name == to.Container.Name && s.ref.Name == to.Name
}

// openSource starts on the payload of a From URL operation. Those promise
// checksums of what they copy, so they read the bytes and write them anew.
func (c *call) openSource() (*payload, error) {
	c.in.noBody()
	within, sums := c.in.rangeHeader("x-ms-source-range"), c.in.checksums("x-ms-source-content-md5", "x-ms-source-content-crc64")
	if outside, err := findOutside(c); err != nil {
		return nil, err
	} else if outside != nil {
		return outside.open(within, sums, sourceFailure)
	}
	s, err := c.findSource(false)
	if err != nil {
		return nil, err
	}
	content, err := s.read(c.r.Context(), within)
	if err != nil {
		return nil, sourceFailure(err)
	}
	c.relyOn(s, content)
	reader, err := c.open(s, content, receiveBytes(content.Range.Len()))
	if err != nil {
		return nil, err
	}
	return &payload{ReadCloser: reader, checksums: sums, length: content.Range.Len(), source: content}, nil
}
