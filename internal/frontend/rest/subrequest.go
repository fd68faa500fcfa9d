package rest

import (
	"bytes"
	"net/url"
	"strconv"
	"strings"

	"strake/internal/frontend/httpd"
)

// Subrequest parses one HTTP message from a batch. It comes from the same peer
// and lies in the same account, whether or not its path starts with that.
func (r *Request) Subrequest(message []byte) (*Request, error) {
	head, body := cutHead(message)
	if len(head) > httpd.MaxHeadBytes {
		return nil, httpd.ErrHeadTooLong
	}
	line, headers, _ := strings.Cut(string(head), "\n")
	method, target, _ := strings.Cut(strings.TrimSuffix(line, "\r"), " ")
	protocol := strings.LastIndex(target, " HTTP/1.")
	if method == "" || protocol < 0 {
		return nil, Fail("InvalidInput", "A part of the batch is not an HTTP request.")
	}
	sub := r.child(method)
	part := *r.state
	part.Credentials = r.Credentials().ForPart()
	sub.inBatch, sub.state = true, &part
	var err error
	if sub.Headers, err = httpd.AppendHeaders(nil, headers); err != nil {
		return nil, err
	}
	_, target = cutAuthority(target[:protocol])
	if !strings.HasPrefix(target, "/") { // The .NET SDK leaves it out at a path-style address, and signs the path with it.
		target = "/" + target
	}
	if err := sub.parse(target); err != nil {
		return nil, err
	}
	if sub.Account != r.Account || r.accountInHost {
		sub.Account, sub.Path = r.Account, sub.WholePath()
	}
	if n, err := strconv.Atoi(sub.Header("Content-Length")); err == nil && n >= 0 && n < len(body) {
		body = body[:n]
	}
	sub.body, sub.ContentLength = bytes.NewReader(body), int64(len(body))
	return sub, nil
}

// Nested reports whether the request is a part or a source of another, and so has none of its client's headers.
func (r *Request) Nested() bool { return r.parent != nil }

// WholePath is what Path would be if the request's path did not start with an account.
func (r *Request) WholePath() string {
	path, _ := url.PathUnescape(r.RawPath[1:]) // It has been parsed before.
	return path
}

// Source returns the GET that the same peer would make of a URL, such as the
// source of a copy, with only the credentials that the URL itself holds. The
// URL's host becomes its Host header, and is the caller's to check.
func (r *Request) Source(address string) (*Request, error) {
	source := r.child("GET")
	source.body = bytes.NewReader(nil)
	source.takeHostFrom(address)
	return source, source.parse(address)
}

// IsSource reports whether Request.Source made the request.
func IsSource(r *Request) bool { return r.parent != nil && !r.inBatch }

func (r *Request) child(method string) *Request {
	return &Request{
		Service: r.Service, Method: method, Version: r.Version, ID: r.ID,
		Peer: r.Peer, TLS: r.TLS, exchange: r.exchange, parent: r, state: r.state,
	}
}

// cutHead divides a message at its first blank line, if it has one.
func cutHead(message []byte) (head, body []byte) {
	for rest := message; len(rest) > 0; {
		line, after, _ := bytes.Cut(rest, []byte("\n"))
		if len(line) == 0 || len(line) == 1 && line[0] == '\r' {
			return message[:len(message)-len(rest)], after
		}
		rest = after
	}
	return message, nil
}
