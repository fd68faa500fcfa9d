package httpd

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"strake/test/known"
)

// That SDK takes the first status line for the answer.
func TestTheSDKForCPPGetsNoInterimAnswerThatItHasNotAskedFor(t *testing.T) {
	c := serve(t, func(x *Exchange) {
		x.Identify("acct")
		for range 2 {
			x.conn.caller.copied = time.Now().Add(-prolongAfter)
			x.Prolong()
		}
		echoBody(x)
	})
	c.send("PUT /acct/c HTTP/1.1\r\nHost: h\r\nUser-Agent: azsdk-cpp-storage-files-datalake/12.16.0 (Linux)\r\nContent-Length: 6\r\n\r\nloaded")
	var symptom error
	answer, body := c.receive(http.MethodPut)
	if answer.StatusCode == http.StatusContinue {
		symptom = fmt.Errorf("a long request is first answered with %s", answer.Status)
		answer, body = c.receive(http.MethodPut)
	}
	if body != "loaded" {
		t.Errorf("the answer is %s %q", answer.Status, body)
	}
	known.Bug(t, "cpp-sdk-hangs", symptom)
}
