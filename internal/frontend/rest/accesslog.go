package rest

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"net/url"
	"strings"
	"time"

	"strake/internal/accesslog"
)

// The kinds of credential, as the access log spells them.
const (
	ByKey       = "key"
	BySignature = "signature"
	ByToken     = "token"
	ByLink      = "link" // The secret that an account's sites share.
)

// Asker is who has been found to have sent a request. It holds no secret.
type Asker struct {
	Credential string
	Identity   string // The name of a key, or an issuer and a subject.
	Policy     string // A signature's stored policy.
}

// PartLog gathers the access log's lines for the parts of a batch.
type PartLog struct {
	wanted  bool
	entries []accesslog.Entry
}

// Wanted reports whether there is an access log.
func (l *PartLog) Wanted() bool { return l.wanted }

// Add describes a part that had a credential and an answer of its own.
func (l *PartLog) Add(w *Response, part *Request) {
	if l.wanted {
		e := describe(w, part)
		e.Key = withoutSignature((&url.URL{Path: part.Path}).EscapedPath()) // Its raw path may or may not start with the account.
		l.entries = append(l.entries, e)
	}
}

// AddOperation describes one that had the batch's own credential.
func (l *PartLog) AddOperation(batch *Request, method, key string, status int, code string) {
	e := describe(&Response{}, batch)
	e.Method, e.Key, e.Status, e.Code = method, withoutSignature(key), status, code
	l.entries = append(l.entries, e)
}

// logAccess records a request that has been answered, after any parts of it.
func (s *Server) logAccess(w *Response, r *Request, latency time.Duration, sent int64) {
	for i := range r.Parts.entries {
		if e := &r.Parts.entries[i]; s.AccessLog.Wants(e.Status, latency) {
			e.Time, e.Latency, e.Part = r.exchange.HeadRead(), latency, i+1
			s.AccessLog.Record(e)
		}
	}
	if s.AccessLog.Wants(w.status(), latency) {
		e := describe(w, r)
		e.Time, e.Latency, e.BytesIn, e.BytesOut = r.exchange.HeadRead(), latency, r.exchange.Received(), sent
		s.AccessLog.Record(&e)
	}
}

// describe makes the access log's entry for a request that has been answered.
func describe(w *Response, r *Request) accesslog.Entry {
	e := accesslog.Entry{
		Client: r.Peer, Account: r.Account, Service: string(r.Service), Method: r.Method, Key: r.RawPath,
		Credential: "none", Status: w.status(), Code: w.code, RequestID: r.ID, Source: loggedSource(r),
	}
	if !r.accountInHost {
		_, e.Key, _ = strings.Cut(strings.TrimPrefix(r.RawPath, "/"), "/")
	}
	e.Key = strings.TrimPrefix(e.Key, "/")
	if r.DataLake {
		e.Service = dataLakeLabel
	}
	if authorization := r.Header("Authorization"); HasPrefixFold(authorization, "Bearer ") {
		e.Credential = ByToken
	} else if authorization != "" {
		e.Credential = ByKey
	}
	for _, p := range r.Params {
		switch p.Name {
		case "sig":
			e.Credential = BySignature
		case "snapshot":
			e.Snapshot = p.Value
		case "versionid":
			e.Version = p.Value
		case "restype", "comp", "resource", "action":
			e.Operation = strings.TrimPrefix(e.Operation+" "+p.Value, " ")
		}
	}
	for _, text := range [...]*string{&e.Account, &e.Key, &e.Operation, &e.Snapshot, &e.Version, &e.Source} {
		*text = withoutSignature(*text)
	}
	id := withoutSignature(r.Header("x-ms-client-request-id"))
	e.ClientRequestID = id[:min(len(id), maxClientIDBytes)]
	e.Credential, e.Identity, e.Policy = cmp.Or(r.Asker.Credential, e.Credential), r.Asker.Identity, r.Asker.Policy
	return e
}

// withoutSignature cuts off a signature that a client has joined to a path or a parameter by mistake, as with a second question mark.
// It undoes the escapes of URLs and of JSON to any depth as it reads, and stops at the first "sig=" that does not end a longer word.
func withoutSignature(text string) string {
	const name = "sig="
	if !strings.ContainsAny(text, `=%\`) {
		return text
	}
	plain := make([]byte, 0, 256)
	for i := range len(text) {
		plain = unescapeEnd(append(plain, text[i]))
		if at := len(plain) - len(name); at >= 0 && strings.EqualFold(string(plain[at:]), name) && !endsInLetter(plain[:at]) {
			return text[:i+1]
		}
	}
	return text
}

// unescapeEnd undoes the escape with which text ends, and any that this completes.
func unescapeEnd(text []byte) []byte {
	for len(text) >= 3 {
		var b [1]byte
		before, digits := text[:len(text)-2], text[len(text)-2:]
		switch _, err := hex.Decode(b[:], digits); {
		case err == nil && bytes.HasSuffix(before, []byte("%")):
			text = append(before[:len(before)-1], b[0])
		case err == nil && bytes.HasSuffix(before, []byte(`\u00`)):
			text = append(text[:len(bytes.TrimRight(before[:len(before)-len("u00")], `\`))], b[0])
		default:
			return text
		}
	}
	return text
}

func endsInLetter(text []byte) bool {
	if len(text) == 0 {
		return false
	}
	last := text[len(text)-1]
	return 'a' <= last && last <= 'z' || 'A' <= last && last <= 'Z'
}

// loggedSource returns the host and the path of what a request copies or renames. The rest of the address may be secret.
func loggedSource(r *Request) string {
	header := "x-ms-copy-source"
	if r.DataLake {
		header = "x-ms-rename-source"
	}
	address := r.Header(header)
	if address == "" {
		return ""
	}
	source, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return source.Host + source.EscapedPath()
}
