package bench

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReadingAnAnswer(t *testing.T) {
	const ok = "HTTP/1.1 200 OK\r\netag: x \r\n"
	long := strings.Repeat("0123456789", maxHeadBytes)
	for name, tc := range map[string]struct {
		text, body             string
		toHead, closes, failed bool
	}{
		"measured":            {text: ok + "content-length: 3\r\n\r\nabc", body: "abc"},
		"longer than a read":  {text: ok + "Content-Length: 204800\r\n\r\n" + long, body: long},
		"to a HEAD":           {text: ok + "Content-Length: 3\r\n\r\n", toHead: true},
		"the last":            {text: ok + "Connection: Close\r\nContent-Length: 0\r\n\r\n", closes: true},
		"in chunks":           {text: ok + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n", body: "abc"},
		"until the end":       {text: ok + "\r\nabc", body: "abc", closes: true},
		"a short body":        {text: ok + "Content-Length: 4\r\n\r\nabc", failed: true},
		"a short head":        {text: ok + "Content-Length: 0\r\n", failed: true},
		"an endless head":     {text: ok + "A: " + long, failed: true},
		"a bad length":        {text: ok + "Content-Length: -3\r\n\r\n", failed: true},
		"a line with no name": {text: ok + "nothing\r\nContent-Length: 0\r\n\r\n", failed: true},
		"another protocol":    {text: "SSH-2.0-OpenSSH\r\n\r\n", failed: true},
	} {
		for _, from := range []io.Reader{strings.NewReader(tc.text), iotest.HalfReader(strings.NewReader(tc.text)), iotest.OneByteReader(strings.NewReader(tc.text))} {
			var r response
			err := r.read(from, tc.toHead)
			if (err != nil) != tc.failed || err == nil && (r.status != 200 || string(r.body) != tc.body || r.closes != tc.closes || string(r.header("ETag")) != "x") {
				t.Errorf("%s: got status %d, body %.20q, closes %t, ETag %q and %v", name, r.status, r.body, r.closes, r.header("ETag"), err)
			}
		}
	}
	if err := new(response).read(strings.NewReader(ok+"Content-Length: 2\r\n\r\nabc"), false); err != errMalformed {
		t.Errorf("an answer with bytes after its end gave %v", err)
	}
}
