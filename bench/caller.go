package bench

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	apiVersion = "2021-12-02"

	retryPause  = 20 * time.Millisecond
	giveUpAfter = 60 * time.Second
	// smallBodyBytes is the most that is copied to go out with the headers.
	smallBodyBytes = 16 << 10
)

var errUnsent = errors.New("the generator fell too far behind to send it")

// wrongAnswer is an answer that no correct server could have given.
type wrongAnswer struct{ error }

func wrong(format string, args ...any) error { return wrongAnswer{fmt.Errorf(format, args...)} }

// parameter is a query parameter. A request lists them in order of name.
type parameter struct{ name, value string }

type request struct {
	service     service
	method      string
	path        []byte // After the account, and already escaped.
	query       []parameter
	contentType string
	ifMatch     []byte
	body        []byte
}

// caller makes one request at a time.
type caller struct {
	*runner
	random   *rand.Rand
	mac      hash.Hash
	response fasthttp.Response

	// Buffers that workloads build requests in.
	path, body []byte
	query      []parameter

	head, toSign []byte
	// uncertain means that an earlier attempt at the last request may have been applied.
	uncertain bool
}

func (r *runner) newCaller() *caller {
	return &caller{runner: r, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), mac: hmac.New(sha256.New, r.options.Key)}
}

// with returns the given names and values as a query, in the caller's buffer.
func (c *caller) with(namesAndValues ...string) []parameter {
	c.query = c.query[:0]
	for i := 0; i < len(namesAndValues); i += 2 {
		c.query = append(c.query, parameter{namesAndValues[i], namesAndValues[i+1]})
	}
	return c.query
}

// call sends a request until it gets an answer other than a server error, and
// returns that status. The answer is in c.response.
func (c *caller) call(q request) (status int, err error) {
	c.settle()
	began := time.Now()
	for now := began; now.Sub(began) < giveUpAfter && c.ctx.Err() == nil; now = time.Now() {
		f := c.chooseFrontend(now)
		l := f.listeners[q.service]
		head, body := c.encode(&q, l, now)
		c.response.SkipBody = q.method == http.MethodHead

		f.inFlight.Add(1)
		var sent bool
		sent, err = l.exchange(head, body, &c.response, now, c.options.AttemptTimeout)
		f.inFlight.Add(-1)
		status = c.response.StatusCode()
		if err == nil && status < http.StatusInternalServerError {
			f.markSound()
			f.answers.Add(1)
			return status, nil
		}
		c.retries.Add(1)
		if err != nil {
			c.doubt(sent)
			f.avoid()
			l.closeIdle()
		} else {
			c.doubt(status != http.StatusServiceUnavailable)
			err = fmt.Errorf("%d %s", status, c.response.Header.Peek("x-ms-error-code"))
		}
		time.Sleep(retryPause)
	}
	return 0, fmt.Errorf("%s %s: gave up: %w", q.method, q.path, errors.Join(err, c.ctx.Err()))
}

func (c *caller) doubt(mayHaveApplied bool) {
	if mayHaveApplied && !c.uncertain {
		c.uncertain = true
		c.unsettled.Add(1)
	}
}

// settle forgets the last request, once the workload has taken note of it.
func (c *caller) settle() {
	if c.uncertain {
		c.uncertain = false
		c.unsettled.Add(-1)
	}
}

// step makes one of the workload's requests.
func (c *caller) step() outcome {
	defer c.settle()
	return c.workload.step(c)
}

// expect is call, for a request with one right status. After an uncertain
// attempt, ifRepeated is right too.
func (c *caller) expect(q request, want, ifRepeated int) error {
	status, err := c.call(q)
	if err == nil && status != want && (status != ifRepeated || !c.uncertain) {
		err = c.unexpected(q)
	}
	return err
}

func (c *caller) unexpected(q request) error {
	return wrong("%s %s: status %d: %.300s", q.method, q.path, c.response.StatusCode(), c.response.Body())
}

// chooseFrontend takes turns, passing over any that seem to be in trouble, as a
// load balancer would.
func (c *caller) chooseFrontend(now time.Time) *frontend {
	n := uint64(len(c.frontends))
	f := c.frontends[c.turn.Add(1)%n]
	for range n {
		other := c.frontends[c.random.Uint64N(n)]
		if f.inFlight.Load() <= max(minOverloadLoad, overloadFactor*other.inFlight.Load()) && f.admits(now, c.options.AttemptTimeout) {
			break
		}
		f = other
	}
	return f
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

func (c *caller) encode(q *request, l *listener, now time.Time) (head, body []byte) {
	date := c.httpDate(now)
	b := append(appendAll(c.head[:0], q.method, " ", l.path), q.path...)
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
	b = appendAll(b, "Authorization: SharedKey ", c.options.Account, ":")
	b = append(base64.StdEncoding.AppendEncode(b, c.sign(q, l, date)), "\r\n\r\n"...)
	body = q.body
	if len(body) <= smallBodyBytes {
		b, body = append(b, body...), nil
	}
	c.head = b
	return b, body
}

func (q *request) putsBlob() bool {
	return q.service == blobService && q.method == http.MethodPut && len(q.query) == 0
}

// sign computes the SharedKey signature of what encode writes.
func (c *caller) sign(q *request, l *listener, date string) []byte {
	b := append(c.toSign[:0], q.method...)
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
	b = append(appendAll(b, "/", c.options.Account, l.path), q.path...)
	for i := 0; q.service != tableService && i < len(q.query); i++ {
		b = appendAll(b, "\n", q.query[i].name, ":", q.query[i].value)
	}
	c.mac.Reset()
	c.mac.Write(b)
	c.toSign = b
	return c.mac.Sum(b[:0])
}
