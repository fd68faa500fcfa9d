package httpd

import (
	"bufio"
	"cmp"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFramingThatAProxyMightReadOtherwiseIsRefused(t *testing.T) {
	for name, headers := range map[string]string{
		"length and chunks":    "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n",
		"chunks twice":         "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n",
		"another coding":       "Transfer-Encoding: gzip, chunked\r\n",
		"blank before a colon": "Content-Length : 5\r\n",
		"signed length":        "Content-Length: +5\r\n",
		"list of lengths":      "Content-Length: 5, 5\r\n",
		"enormous length":      "Content-Length: 9223372036854775808\r\n",
		"bare return":          "A: b\rContent-Length: 5\r\n",
		"bare line feed":       "A: b\nContent-Length: 5\r\n",
		"bare empty line":      "A: b\r\n\n",
		"null":                 "A: \x00\r\n",
		"second host":          "Host: other\r\n",
	} {
		c := serve(t, echoBody)
		c.send("PUT /acct/x HTTP/1.1\r\nHost: h\r\n" + headers + "\r\n0\r\n\r\nGET /acct/hidden HTTP/1.1\r\nHost: h\r\n\r\n")
		if got, _ := c.receive("PUT"); got.StatusCode != http.StatusBadRequest || !got.Close {
			t.Errorf("%s: %s, closing %t", name, got.Status, got.Close)
		}
	}
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	c := serve(t, echoBody)
	c.send("PUT /acct/x HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1;ext\r\na\r\n0\r\nTrailer: t\r\n\r\n" +
		"PUT /acct/x HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nb\r\n" +
		"PUT /acct/x HTTP/1.0\r\nContent-Length: 1\r\n\r\nc")
	for _, want := range []string{"a", "b", "c"} {
		if got, body := c.receive("PUT"); body != want || got.Close != (want == "c") {
			t.Errorf("got %q, closing %t; want %q", body, got.Close, want)
		}
	}
}

func TestAnOldClientMayKeepItsConnection(t *testing.T) {
	c := serve(t, echoBody)
	for _, step := range []struct{ asked, told string }{{"Keep-Alive", "keep-alive"}, {"TE, keep-alive", "keep-alive"}, {"keep-alive, close", "close"}} {
		c.send("PUT /acct/x HTTP/1.0\r\nConnection: " + step.asked + "\r\nContent-Length: 1\r\n\r\na")
		got, body := c.receive("PUT")
		if got.Close != (step.told == "close") || !got.Close && got.Header.Get("Connection") != step.told || body != "a" {
			t.Fatalf("asked for %s: got %v, closing %t, %q", step.asked, got.Header, got.Close, body)
		}
	}
}

// If reading went on where the limit stopped it, the end of the long line would pass for an empty one.
func TestOverlongTrailersCannotHideARequest(t *testing.T) {
	c := serve(t, echoBody)
	c.send("PUT /acct/x HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" +
		"T: " + strings.Repeat("t", MaxHeadBytes+SmallBodyBytes-len("T: ")) + "\r\nGET /acct/hidden HTTP/1.1\r\nHost: h\r\n\r\n")
	if got, _ := c.receive("PUT"); got.StatusCode != http.StatusBadRequest || !got.Close {
		t.Errorf("%s, closing %t", got.Status, got.Close)
	}
}

func TestAnswersWithoutABodyKeepTheConnectionInStep(t *testing.T) {
	c := serve(t, func(x *Exchange) {
		_, asked, _ := strings.Cut(x.Target, "?status=")
		status, _ := strconv.Atoi(asked)
		_, _ = x.Send(Answer{Status: cmp.Or(status, http.StatusOK), Body: []byte("body"), Length: 4})
	})
	for _, first := range []string{"HEAD /acct/x", "HEAD /acct/x?status=400", "GET /acct/x?status=204", "GET /acct/x?status=304"} {
		method, target, _ := strings.Cut(first, " ")
		c.ask(method, target, "", "")
		if _, body := c.ask("OPTIONS", "http://h/acct/x", "", ""); body != "body" {
			t.Errorf("after %s came %q", first, body)
		}
	}
}

// FuzzFraming checks that a request which both we and net/http accept has the same body for both.
func FuzzFraming(f *testing.F) {
	f.Add("PUT /a HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nabc")
	f.Add("PUT /a HTTP/1.1\nHost: h\nTransfer-Encoding: chunked\n\n2\r\nab\r\n0\r\nT: t\r\n\r\nrest")
	f.Add("GET /a HTTP/1.0\r\nConnection: keep-alive, close\r\n\r\nrest")
	f.Fuzz(func(t *testing.T, sent string) {
		ours, accepted := bodyOf(sent)
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(sent)))
		if !accepted || err != nil {
			return
		}
		if theirs, err := io.ReadAll(request.Body); err == nil && string(theirs) != ours {
			t.Errorf("we read the body %q, and net/http %q", ours, theirs)
		}
	})
}

func bodyOf(sent string) (body string, ok bool) {
	in := bufio.NewReader(strings.NewReader(sent))
	head, readErr := readLines(in, nil)
	line, block, err := cutRequestLine(head)
	headers, headersErr := AppendHeaders(nil, block)
	if readErr != nil || err != nil || headersErr != nil {
		return "", false
	}
	f, err := frame(line, headers)
	source := io.LimitReader(in, f.length)
	if f.length < 0 {
		source = newChunkedBody(in)
	}
	read, readErr := io.ReadAll(source)
	return string(read), err == nil && readErr == nil
}

// The lines of a head end where a plain reading says, however they are divided among reads and buffers.
func TestAHeadIsReadAlikeInAnyPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		sent := ""
		for range random.IntN(12) {
			sent += []string{"a", "a line that is longer than the buffer", "\r\n", "\r\n", "b\r\n", "\r", "\n"}[random.IntN(7)]
		}
		want, wantErr := plainHead(sent)
		for _, source := range []io.Reader{strings.NewReader(sent), iotest.OneByteReader(strings.NewReader(sent))} {
			in := bufio.NewReaderSize(source, 16+random.IntN(64))
			head, err := readLines(in, nil)
			if rest, _ := io.ReadAll(in); head != want || err != wantErr || err == nil && head+string(rest) != sent {
				t.Fatalf("%q gave %q, %v and left %q; want %q, %v", sent, head, err, rest, want, wantErr)
			}
		}
	}
}

func plainHead(sent string) (head string, _ error) {
	for line := range strings.Lines(sent) {
		switch head += line; {
		case line == "\r\n":
			return head, nil
		case strings.HasSuffix(line, "\n") && !strings.HasSuffix(line, "\r\n"):
			return "", ErrMalformed
		}
	}
	return "", io.EOF
}
