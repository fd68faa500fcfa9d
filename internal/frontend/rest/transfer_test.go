package rest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestASteadyUploadInOneLongChunkIsNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 1 << 20
		near, far := net.Pipe()
		sender := make(chan struct{})
		go func() {
			defer close(sender)
			for _, err := fmt.Fprintf(far, "%x\r\n", 2*length); err == nil; time.Sleep(time.Second) {
				_, err = far.Write(make([]byte, minBytesPerSecond))
			}
		}()
		body := &upload{conn: near, stream: newChunkedBody(bufio.NewReader(near)), length: -1}
		if n, err := io.ReadFull(body, make([]byte, length)); err != nil {
			t.Errorf("after %d bytes: %v", n, err)
		}
		near.Close()
		<-sender
	})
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
