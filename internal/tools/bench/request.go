package bench

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"strake/internal/socket"
)

// parameter is a query parameter. A request lists them in order of name.
type parameter struct{ name, value string }

// request is what a workload asks a caller to send.
type request struct {
	service     service
	method      string
	path        []byte // After the account, and already escaped.
	query       []parameter
	contentType string
	ifMatch     []byte
	body        []byte
	key         string // The partition key or prefix, if the path does not name it.
}

func (q *request) putsBlob() bool {
	return q.service == blobService && q.method == http.MethodPut && len(q.query) == 0
}

// with returns the given names and values as a query, in the caller's buffer.
func (c *caller) with(namesAndValues ...string) []parameter {
	c.query = c.query[:0]
	for i := 0; i < len(namesAndValues); i += 2 {
		c.query = append(c.query, parameter{namesAndValues[i], namesAndValues[i+1]})
	}
	return c.query
}

// encoder is the memory in which a request is written and signed. A caller has one only while it sends, so a few serve all, and stay in the cache.
type encoder struct {
	mac          hash.Hash
	head, toSign []byte
}

// send writes a signed HTTP request.
func (r *runner) send(to *connection, q *request, l *listener, now time.Time) (err error) {
	e, ok := r.encoders.Get().(*encoder)
	if !ok {
		e = &encoder{mac: hmac.New(sha256.New, r.options.Key)}
	}
	defer r.encoders.Put(e)
	e.encodeHead(q, l, r.options.Account, r.httpDate(now))
	if len(q.body) > smallBodyBytes {
		_, err = socket.WriteAll(to.Conn, net.Buffers{e.head, q.body})
	} else {
		e.head = append(e.head, q.body...)
		if to.user.OnLoop() {
			to.stream.Postpone()
		}
		_, err = to.Write(e.head)
	}
	return err
}

func (e *encoder) encodeHead(q *request, l *listener, account, date string) {
	b := append(appendAll(e.head[:0], q.method, " ", l.path), q.path...)
	separator := "?"
	for _, p := range q.query {
		b, separator = appendAll(b, separator, p.name, "=", url.QueryEscape(p.value)), "&"
	}
	b = appendAll(b, " HTTP/1.1\r\nHost: ", l.host, "\r\nx-ms-date: ", date, "\r\nx-ms-version: ", apiVersion, "\r\n")
	if q.service == tableService {
		b = append(b, "Accept: application/json;odata=minimalmetadata\r\nDataServiceVersion: 3.0\r\n"...)
	}
	if q.service == tableService && q.method == http.MethodPost {
		b = append(b, "Prefer: return-no-content\r\n"...)
	}
	if q.putsBlob() {
		b = append(b, "x-ms-blob-type: BlockBlob\r\n"...)
	}
	if q.contentType != "" {
		b = appendAll(b, "Content-Type: ", q.contentType, "\r\n")
	}
	if q.ifMatch != nil {
		b = append(append(append(b, "If-Match: "...), q.ifMatch...), "\r\n"...)
	}
	if q.method == http.MethodPut || q.method == http.MethodPost {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(q.body)), 10), "\r\n"...)
	}
	b = appendAll(b, "Authorization: SharedKey ", account, ":")
	e.head = append(base64.StdEncoding.AppendEncode(b, e.sign(q, l, account, date)), "\r\n\r\n"...)
}

// sign computes the SharedKey signature of what encodeHead writes.
func (e *encoder) sign(q *request, l *listener, account, date string) []byte {
	b := append(e.toSign[:0], q.method...)
	if q.service == tableService {
		b = appendAll(b, "\n\n", q.contentType, "\n", date, "\n")
	} else {
		b = append(b, "\n\n\n"...)
		if len(q.body) > 0 {
			b = strconv.AppendInt(b, int64(len(q.body)), 10)
		}
		b = append(append(appendAll(b, "\n\n", q.contentType, "\n\n\n"), q.ifMatch...), "\n\n\n\n"...)
		if q.putsBlob() {
			b = append(b, "x-ms-blob-type:BlockBlob\n"...)
		}
		b = appendAll(b, "x-ms-date:", date, "\nx-ms-version:", apiVersion, "\n")
	}
	b = append(appendAll(b, "/", account, l.path), q.path...)
	for i := 0; q.service != tableService && i < len(q.query); i++ {
		b = appendAll(b, "\n", q.query[i].name, ":", q.query[i].value)
	}
	e.mac.Reset()
	e.mac.Write(b)
	e.toSign = b
	return e.mac.Sum(b[:0])
}

type httpDate struct {
	second int64
	text   string
}

func (r *runner) httpDate(now time.Time) string {
	date := r.date.Load()
	if date == nil || date.second != now.Unix() {
		date = &httpDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		r.date.Store(date)
	}
	return date.text
}

func appendAll(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}
