package rest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"strake/internal/admission"
	"strake/internal/frontend/httpd"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/trace"
)

// client is one connection to a server of its own.
type client struct {
	*testing.T
	server *Server
	conn   net.Conn
	in     *bufio.Reader
}

func serve(t *testing.T, kind Kind, handle Handler) *client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveOn(t, listener, kind, handle)
}

func serveOn(t *testing.T, listener net.Listener, kind Kind, handle Handler) *client {
	server, stopped := NewServer(httpd.NewServer(nil, 0, admission.New()), slog.New(slog.DiscardHandler)), make(chan error)
	go func() { stopped <- server.Serve(t.Context(), Service{Kind: kind, Handle: handle}, listener) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		conn.Close()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	return &client{t, server, conn, bufio.NewReader(conn)}
}

func (c *client) send(text string) {
	if _, err := io.WriteString(c.conn, text); err != nil {
		c.Fatal(err)
	}
}

func (c *client) receive(method string) (*http.Response, string) {
	c.Helper()
	response, err := http.ReadResponse(c.in, &http.Request{Method: method})
	if err != nil {
		c.Fatal(err)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		c.Fatal(err)
	}
	return response, string(body)
}

func (c *client) ask(method, target, headers, body string) (*http.Response, string) {
	c.Helper()
	c.send(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", method, target, headers, len(body), body))
	return c.receive(method)
}

func echoBody(w *Response, r *Request) error {
	switch r.Path {
	case "ignore":
		return nil
	case "all-memory": // Only a pool of which nothing is held gives this much.
		return r.Reserve(1 << 40)
	}
	body, err := r.ReadBody(100_000)
	w.Send(body)
	return err
}

func TestPathsAndHeadersArriveAsSent(t *testing.T) {
	c := serve(t, Blob, func(w *Response, r *Request) error {
		metadata, err := r.Metadata()
		w.SetMetadata(metadata)
		w.SetHeader("Injected", r.Query("Inject"))
		w.Body = fmt.Append(w.Body, r.Account, " ", r.Path, " ", r.RawPath, " ", r.Secondary)
		return err
	})
	c.send("GET /acct-secondary/c/a//../b%20+%2F/?inject=a%0D%0AEvil:+1 HTTP/1.1\r\nHost: h\r\nX-MS-Meta-CamelCase: v\r\n" +
		"x-ms-version: 2099-01-01\r\nx-ms-client-request-id: mine\r\nConnection: close\r\n\r\n")
	raw, _ := io.ReadAll(c.in)
	for _, want := range []string{
		"acct c/a//../b +// /acct-secondary/c/a//../b%20+%2F/ true", "\r\nx-ms-meta-CamelCase: v\r\n", "\r\nInjected: a  Evil: 1\r\n",
		"\r\nx-ms-version: 2099-01-01\r\n", "\r\nx-ms-client-request-id: mine\r\n", "\r\nx-ms-request-id: ", "\r\nDate: ",
	} {
		if !strings.Contains(string(raw), want) {
			t.Errorf("no %q in\n%s", want, raw)
		}
	}
}

func TestWhatAClientIsTold(t *testing.T) {
	for name, tc := range map[string]struct {
		err    error
		status int
		code   string
	}{
		"refusal":         {&partition.Refusal{Code: "ResourceNotFound"}, 404, "ResourceNotFound"},
		"not applied":     {rpc.Errorf(rpc.NotOwner, "secret"), 503, "ServerBusy"},
		"full":            {rpc.Errorf(rpc.Full, "secret"), 503, "ServerBusy"},
		"full range":      {partition.ErrRangeFull, 503, "ServerBusy"},
		"unknown outcome": {rpc.Errorf(rpc.Unknown, "secret"), 500, "OperationTimedOut"},
		"out of time":     {context.DeadlineExceeded, 500, "OperationTimedOut"},
		"unclassified":    {errors.New("secret"), 500, "InternalError"},
		"unknown code":    {Fail("Novel", ""), 500, "InternalError"},
		"panic":           {nil, 500, "InternalError"},
	} {
		for kind, document := range map[Kind]string{Queue: "<Code>%s</Code>", Table: `{"odata.error":{"code":"%s"`} {
			c := serve(t, kind, func(w *Response, _ *Request) error {
				w.SetHeader("Dropped", "1")
				if tc.err == nil {
					panic("secret")
				}
				return tc.err
			})
			got, body := c.ask("PUT", "/acct/x", "", "")
			if got.StatusCode != tc.status || got.Header.Get("x-ms-error-code") != tc.code || !strings.Contains(body, fmt.Sprintf(document, tc.code)) ||
				(got.Header.Get("Retry-After") != "") != (tc.status == 503) || got.Header.Get("Dropped") != "" || strings.Contains(body, "secret") {
				t.Errorf("%s: got %d %v %s", name, got.StatusCode, got.Header, body)
			}
		}
	}
}

func TestBodiesKeepTheConnectionInStep(t *testing.T) {
	c := serve(t, Blob, echoBody)
	for _, size := range []int{0, 1, httpd.SmallBodyBytes, httpd.SmallBodyBytes + 1, 100_000} {
		body := strings.Repeat("GET / HTTP/1.1\r\n\r\n", size)[:size]
		if _, got := c.ask("PUT", "/acct/ignore", "", body); got != "" {
			t.Fatalf("%d bytes, unread: got %d back", size, len(got))
		}
		if _, got := c.ask("PUT", "/acct/echo", "", body); got != body {
			t.Fatalf("%d bytes: got %d back", size, len(got))
		}
	}
	c.send("PUT /acct/echo HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")
	if _, got := c.receive("PUT"); got != "abc" {
		t.Errorf("chunked: %q", got)
	}
	c.send("PUT /acct/echo HTTP/1.1\r\nHost: h\r\nexpect: 100-continue\r\ncontent-length: 3\r\n\r\n")
	if got, _ := c.receive("PUT"); got.StatusCode != http.StatusContinue {
		t.Fatalf("expect: %s", got.Status)
	}
	c.send("abc")
	if _, got := c.receive("PUT"); got != "abc" {
		t.Errorf("after continue: %q", got)
	}
	c.send("PUT /acct/echo HTTP/1.1\r\nHost: h\r\nexpect: 100-continue\r\ncontent-length: 0\r\n\r\n")
	if got, _ := c.receive("PUT"); got.StatusCode != http.StatusOK {
		t.Fatalf("expect, with no body: %s", got.Status)
	}
	if got, _ := c.ask("PUT", "/acct/echo", "", strings.Repeat("x", 100_001)); got.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("too large: %s", got.Status)
	}
	if got, _ := c.ask("PUT", "/acct/all-memory", "", ""); got.StatusCode != http.StatusOK {
		t.Error("memory is still reserved")
	}
	if stats := c.server.Meter.Totals().Operations[0].Stats; stats.Requests != 15 || stats.Refused != 1 {
		t.Errorf("got %+v", stats)
	}
}

func TestAClientThatSendsAllBeforeItReadsSeesAnEarlyRefusal(t *testing.T) {
	if got, _ := serve(t, Blob, echoBody).ask("PUT", "/acct/echo", "", strings.Repeat("x", 64<<20)); got.StatusCode != http.StatusRequestEntityTooLarge {
		t.Error(got.Status)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	for name, request := range map[string]string{
		"not HTTP":       "\x16\x03\x01\r\n\r\n",
		"bad escape":     "GET /acct/%zz HTTP/1.1\r\nHost: h\r\n\r\n",
		"bad query":      "GET /acct/x?a=%zz HTTP/1.1\r\nHost: h\r\n\r\n",
		"bad version":    "GET /acct/x HTTP/1.1\r\nHost: h\r\nx-ms-version: latest\r\n\r\n",
		"folded header":  "GET /acct/x HTTP/1.1\r\nHost: h\r\nA: b\r\n c: d\r\n\r\n",
		"two lengths":    "PUT /acct/x HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
		"truncated body": "PUT /acct/x HTTP/1.1\r\nHost: h\r\nContent-Length: 20000\r\n\r\n" + strings.Repeat("x", 10_000),
		"broken chunk":   "PUT /acct/x HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nab",
		"endless head":   "GET /acct/x HTTP/1.1\r\nA: " + strings.Repeat("x", 8<<20),
	} {
		c := serve(t, Blob, echoBody)
		c.send(request)
		if err := c.conn.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if got, body := c.receive("GET"); got.StatusCode != http.StatusBadRequest || !strings.Contains(body, "<Error>") {
			t.Errorf("%s: %s %s", name, got.Status, body)
		}
	}
}

type testDownload struct {
	io.WriterTo
	closed chan struct{}
}

func (d testDownload) Close() error {
	d.closed <- struct{}{}
	return nil
}

func TestDownloadsAreSentOrCutAndAlwaysClosed(t *testing.T) {
	content, closed := bytes.Repeat([]byte("x"), 3<<20), make(chan struct{}, 1)
	c := serve(t, Blob, func(w *Response, r *Request) error {
		promised, err := r.QueryInt("promise", 0, 0, 1<<30)
		w.Stream(promised, testDownload{bytes.NewReader(content), closed})
		return err
	})
	whole := fmt.Sprint("/acct/x?promise=", len(content))
	if _, got := c.ask("GET", whole, "", ""); got != string(content) {
		t.Errorf("got %d bytes", len(got))
	}
	<-closed
	if got, _ := c.ask("HEAD", whole, "", ""); got.ContentLength != int64(len(content)) {
		t.Errorf("HEAD gives a length of %d", got.ContentLength)
	}
	<-closed
	c.ask("GET", "/acct/x?promise=no", "", "")
	<-closed
	c.send("GET " + whole + "0 HTTP/1.1\r\nHost: h\r\n\r\n")
	if _, err := io.Copy(io.Discard, c.in); err != nil { // It ends only if the server cuts the connection.
		t.Error(err)
	}
	<-closed
}

// impatient brings every read deadline forward.
type impatient struct{ net.Listener }

type impatientConn struct{ net.Conn }

func (l impatient) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return impatientConn{conn}, err
}

func (c impatientConn) SetReadDeadline(time.Time) error {
	return c.Conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
}

func TestATimeoutIsNeverBlamedOnTheRequest(t *testing.T) {
	const head = "PUT /account/name HTTP/1.1\r\nHost: h\r\n"
	for _, sent := range []string{"", head, head + "Content-Length: 100\r\n\r\nhalf", head + "Content-Length: 100000\r\n\r\n" + strings.Repeat("x", 50000)} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		c := serveOn(t, impatient{listener}, Blob, echoBody)
		c.send(sent)
		if response, err := http.ReadResponse(c.in, nil); err == nil && response.StatusCode < http.StatusInternalServerError {
			t.Errorf("after %.70q came %s", sent, response.Status)
		}
	}
}

type panickingSource struct{}

func (panickingSource) WriteTo(io.Writer) (int64, error) { panic("a bug") }

func TestAPanicInADownloadEndsOnlyItsConnection(t *testing.T) {
	closed := make(chan struct{}, 1)
	c := serve(t, Blob, func(w *Response, _ *Request) error {
		w.Stream(1, testDownload{panickingSource{}, closed})
		return nil
	})
	c.send("GET /acct/x HTTP/1.1\r\nHost: h\r\n\r\n")
	if got, err := io.ReadAll(c.in); len(got) > 0 || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	<-closed
}

func TestABodyThatIsReadNeedsALength(t *testing.T) {
	c := serve(t, Queue, echoBody)
	for framing, want := range map[string]int{
		"\r\n": http.StatusLengthRequired, "Content-Length: 0\r\n\r\n": http.StatusOK, "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n": http.StatusOK,
	} {
		c.send("PUT /acct/q?comp=acl HTTP/1.1\r\nHost: h\r\n" + framing)
		if got, _ := c.receive("PUT"); got.StatusCode != want {
			t.Errorf("%q got %s", framing, got.Status)
		}
	}
}

func TestThePauseInASmallBodyCountsAsTheClientsTime(t *testing.T) {
	const pause = 200 * time.Millisecond
	c := serve(t, Blob, echoBody)
	c.send("PUT /a/b/c HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n")
	c.receive("PUT") // The server has the head.
	c.send("bo")
	time.Sleep(pause)
	c.send("dy")
	c.receive("PUT")
	slowest := c.server.Meter.Report().Slowest
	if len(slowest) != 1 || slowest[0].StageMillis[trace.Client.String()] < float64(pause.Milliseconds()) {
		t.Errorf("it is listed as %+v", slowest)
	}
}
