// Package rest has the conventions that Azure Storage's three services share: how a request names its
// account and its version, metadata, error documents, and the headers of every response.
// Server.exchange takes a request from package httpd, and has a Service's Handler fill in a Response.
//
// Invariants:
//  1. Paths are never cleaned, and header names keep the case they were sent in.
//  2. A 4xx or a 503 means that the request changed nothing that can be seen.
package rest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/httpd"
)

// Kind names one of the services, as it appears in keys and signatures.
type Kind string

// The services.
const (
	Blob  Kind = "blob"
	Queue Kind = "queue"
	Table Kind = "table"
)

// LatestVersion is the x-ms-version assumed of a request that names none.
const LatestVersion = "2025-11-05"

// secondarySuffix marks the name that SDKs derive for an account's geographic
// replica. Here it is only another name for the account.
const secondarySuffix = "-secondary"

// Field is a header or a query parameter.
type Field = httpd.Field

// Request is a parsed request. It is reused once its response has been sent,
// but its strings, and what ReadBody returns, are good for ever.
type Request struct {
	Service Kind
	Method  string
	RawPath string // As sent: still escaped, and with the account unless the host names that.
	Account string
	Path    string // What follows "/account/", unescaped.
	Version string // Well formed, so versions compare as strings.
	ID      string // The x-ms-request-id of the response.

	Headers []Field // In the order and the case that they were sent in.
	Params  []Field // Unescaped, with names in lower case.

	BareParam string // The last of those that had no equals sign, in the case that it was sent in. Some clients sign it as a value.

	ContentLength int64 // -1 if the body is chunked.
	Peer          netip.Addr
	TLS           bool
	Secondary     bool // Addressed to the account's secondary name.
	DataLake      bool // Addressed to the Blob service in the Data Lake API.

	Asker  Asker // Whoever has verified the credential sets it, whether or not that allows the request.
	Parts  PartLog
	Labels Labels

	exchange      *httpd.Exchange // Nil in a test.
	parent        *Request        // Set in a subrequest.
	state         *State
	body          io.Reader
	accountInHost bool
	inBatch       bool
	onlyReads     bool
}

// NewRequest makes a request without a body that came by no connection, for tests.
func NewRequest(ctx context.Context, service Kind, method, target string, headers ...Field) (*Request, error) {
	r := &Request{Service: service, Method: method, Version: LatestVersion, Headers: headers, state: newState(ctx, nil, nil), body: bytes.NewReader(nil)}
	return r, r.parse(target)
}

// Header returns the first header with that name, in any case, or "".
func (r *Request) Header(name string) string {
	value, _ := r.lookupHeader(name)
	return value
}

// ListHeader returns a header whose value is a list, which may come in several lines (RFC 9110, 5.3).
func (r *Request) ListHeader(name string) (list string) {
	var more []string
	for i := range r.Headers {
		h := &r.Headers[i]
		switch {
		case h.Value == "" || !httpd.SameName(h.Name, name):
		case list == "":
			list = h.Value
		default:
			more = append(more, h.Value)
		}
	}
	if more == nil {
		return list
	}
	return list + "," + strings.Join(more, ",")
}

// lookupHeader is like Header, but tells an empty header from a missing one.
func (r *Request) lookupHeader(name string) (value string, found bool) {
	for i := range r.Headers {
		if h := &r.Headers[i]; httpd.SameName(h.Name, name) {
			return h.Value, true
		}
	}
	return "", false
}

// Query returns the first query parameter with that name, in any case, or "".
func (r *Request) Query(name string) string {
	value, _ := r.LookupQuery(name)
	return value
}

// LookupQuery is like Query, but tells an empty parameter from a missing one.
func (r *Request) LookupQuery(name string) (value string, found bool) {
	for i := range r.Params {
		if p := &r.Params[i]; httpd.SameName(p.Name, name) {
			return p.Value, true
		}
	}
	return "", false
}

// RefuseParams fails if the request has any of those parameters, even an empty one.
func (r *Request) RefuseParams(names ...string) error {
	for _, name := range names {
		if value, given := r.LookupQuery(name); given {
			return InvalidQuery(name, value)
		}
	}
	return nil
}

// RefuseHeaders fails if a header whose name starts with any of those prefixes has a value.
func (r *Request) RefuseHeaders(prefixes ...string) error {
	for _, h := range r.Headers {
		for _, prefix := range prefixes {
			if h.Value != "" && HasPrefixFold(h.Name, prefix) {
				return Fail("UnsupportedHeader", "This operation cannot obey "+h.Name+".")
			}
		}
	}
	return nil
}

// HasEmptyHeader reports whether a header with that name was sent without a value.
func (r *Request) HasEmptyHeader(name string) bool {
	value, found := r.lookupHeader(name)
	return found && value == ""
}

// QueryInt returns a parameter that must lie in [least, most], or fallback if it is missing.
func (r *Request) QueryInt(name string, fallback, least, most int64) (int64, error) {
	text, found := r.LookupQuery(name)
	if !found {
		return fallback, nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, InvalidQuery(name, text)
	}
	if n < least || n > most {
		return 0, &Error{Code: "OutOfRangeQueryParameterValue", Fields: []Field{
			{"QueryParameterName", name}, {"QueryParameterValue", text},
			{"MinimumAllowed", strconv.FormatInt(least, 10)}, {"MaximumAllowed", strconv.FormatInt(most, 10)},
		}}
	}
	return n, nil
}

// Endpoint is the account's URL as the client knows it, without a final slash.
func (r *Request) Endpoint() string { return string(r.AppendEndpoint(nil)) }

// AppendEndpoint appends Endpoint.
func (r *Request) AppendEndpoint(b []byte) []byte {
	if r.parent != nil {
		return r.parent.AppendEndpoint(b)
	}
	b = append(b, "http"...)
	if r.TLS {
		b = append(b, 's')
	}
	b = append(append(b, "://"...), r.Header("Host")...)
	if r.accountInHost {
		return b
	}
	return append(append(b, '/'), r.Account...)
}

// PrimaryPath is RawPath without the suffix by which it names the account's secondary, if it does.
func (r *Request) PrimaryPath() string {
	if !r.Secondary || r.accountInHost {
		return r.RawPath
	}
	return strings.Replace(r.RawPath, "/"+r.Account+secondarySuffix, "/"+r.Account, 1)
}

// AccountInHost reports whether the host names the account. Otherwise the path starts with it.
func (r *Request) AccountInHost() bool { return r.accountInHost }

// SharedHost is the Host header less any account, and so the same for all accounts.
func (r *Request) SharedHost() string {
	host := r.Header("Host")
	if r.accountInHost {
		_, host, _ = strings.Cut(host, ".")
	}
	return host
}

// Context returns the request's State. It ends in time for a small request to be answered within ten seconds of its arrival.
func (r *Request) Context() context.Context { return r.state }

// LeaveLoops comes before the handler works for long, or waits for anything but a command or its Context.
func (r *Request) LeaveLoops() { r.state.loopHandle.Leave() }

// Credentials returns those that have admitted the request so far.
func (r *Request) Credentials() *credential.Set { return r.state.Credentials }

// Renew starts the time limit afresh, for a long transfer that is making
// progress, and returns the new Context. Only the handler's goroutine may call it.
func (r *Request) Renew() context.Context {
	return r.limitBy(r.exchange.TimeLimit(r.state.loopHandle.Now()))
}

// RenewFromArrival is Renew for a request whose body or source has just been read. It forgives a slow sender, but no wait here.
func (r *Request) RenewFromArrival() {
	r.limitBy(r.exchange.TimeLimitFromArrival())
}

func (r *Request) limitBy(limit context.Context) context.Context {
	renewed := *r.state
	renewed.Context = limit
	r.state = &renewed
	return r.state
}

// CountAsArrival is httpd.Exchange.CountAsArrival.
func (r *Request) CountAsArrival() { r.exchange.CountAsArrival() }

// NeedsProlonging is httpd.Exchange.NeedsProlonging.
func NeedsProlonging(r *Request) bool { return r.exchange.NeedsProlonging() }

// Prolong is httpd.Exchange.Prolong.
func (r *Request) Prolong() { r.exchange.Prolong() }

// FreshContext is httpd.Exchange.FreshContext. Its commands carry no credentials, so it suits cleaning up after a request.
func (r *Request) FreshContext() context.Context { return r.exchange.FreshContext() }

// ChunkContexts returns a maker of contexts for the chunks of an upload, which no client can see until it is committed.
// Each is like FreshContext, but carries the request's credentials. Any goroutine may call the maker.
func (r *Request) ChunkContexts() func() context.Context {
	state, exchange := r.state, r.exchange
	return func() context.Context {
		return &State{Context: exchange.FreshContext(), Tenant: state.Tenant, Credentials: state.Credentials, Trace: state.Trace}
	}
}

// MayLast reports whether the request may have a transfer that outlasts its time limit. A part of a batch has
// none, but the source of a copy does.
func (r *Request) MayLast() bool {
	return r.exchange != nil && !r.inBatch && (r.Service == Blob || r.ContentLength < 0 || r.ContentLength > httpd.SmallBodyBytes)
}

// MarkAsRead is for a request that changes nothing, though its method does not say so.
func (r *Request) MarkAsRead() { r.onlyReads = true }

// OnlyReads reports whether the request changes nothing. A GET of a queue's messages hides them.
func (r *Request) OnlyReads() bool {
	receives := r.Service == Queue && strings.Contains(strings.TrimSuffix(r.Path, "/"), "/") && !strings.EqualFold(r.Query("peekonly"), "true")
	return r.onlyReads || r.Method == http.MethodHead || r.Method == http.MethodGet && !receives
}

// Guard is httpd.Exchange.Guard, for a request that MayLast.
func (r *Request) Guard(check func() error) { r.exchange.Guard(check) }

// Recheck is httpd.Exchange.Recheck.
func (r *Request) Recheck() error { return r.exchange.Recheck() }
