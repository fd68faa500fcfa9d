package httpd

import (
	"io"
	"regexp"
	"testing"
	"time"

	"strake/test/must"
)

func TestEachClientIsAskedForItsPresenceInAWayThatItCanRead(t *testing.T) {
	const cpp, interim = "User-Agent: azsdk-cpp-storage-files-datalake/12.16.0 ", `(HTTP/1.1 100 Continue\r\n\r\n){3}HTTP/1.1 `
	for name, tc := range map[string]struct{ headers, ahead string }{
		"any client":              {"User-Agent: curl/8", interim},
		"any, through a proxy":    {"X-Forwarded-For: 10.0.0.1", interim},
		"the SDK for C++":         {cpp + "(Linux)", `HTTP/1.1 \t{2,6}`},
		"that, through a proxy":   {cpp + "(Linux)\r\nX-Forwarded-For: 10.0.0.1", `HTTP/1.1  {2,6}`},
		"that, which has WinHTTP": {cpp + "(Windows 10 Pro)", interim},
	} {
		t.Run(name, func(t *testing.T) {
			c := serve(t, func(x *Exchange) {
				x.Identify("acct")
				for range 4 {
					x.conn.caller.copied = time.Now().Add(-prolongAfter)
					x.Prolong()
				}
				echoBody(x)
			})
			c.send("PUT /acct/c HTTP/1.1\r\nHost: h\r\n" + tc.headers + "\r\nContent-Length: 6\r\n\r\nloaded")
			got := must.Get(io.ReadAll(c.in)) // A proxy that has not understood the start waits for the connection to end.
			if !regexp.MustCompile(`(?s)^` + tc.ahead + `200 OK\r\n.*Connection: close\r\n.*\r\nloaded$`).Match(got) {
				t.Errorf("the answer is %q", got)
			}
		})
	}
}
