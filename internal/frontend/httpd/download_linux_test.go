package httpd

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"strake/test/must"
)

// endless is a download that counts what the kernel has taken of it.
type endless struct{ taken *atomic.Int64 }

func (e endless) WriteTo(w io.Writer) (_ int64, err error) {
	for part := make([]byte, 16<<10); err == nil; _, err = w.Write(part) {
		e.taken.Add(int64(len(part)))
	}
	return 0, err
}

// Linux gives each connection up to 4 MiB, and holds up all of a machine's once they have a sixteenth of its memory.
func TestOneOfThousandsOfSlowDownloadsTakesLittleOfTheKernelsMemory(t *testing.T) {
	if queued := queuedForAStalledDownload(t, 3000); queued > 512<<10 {
		t.Errorf("the kernel holds %d KiB", queued>>10)
	}
}

// queuedForAStalledDownload includes the client's own buffer.
func queuedForAStalledDownload(t *testing.T, otherTransfers int64) (bytes int64) {
	s, listener := newServer(nil), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	s.longTransfers.Store(otherTransfers)
	var taken atomic.Int64
	go s.Serve(t.Context(), listener, func(x *Exchange) {
		_, _ = x.Send(Answer{Status: http.StatusOK, Download: endless{&taken}, Length: 1 << 30})
	})
	conn := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\n\r\n"))
	for seen := int64(0); seen == 0 || seen != taken.Load(); time.Sleep(100 * time.Millisecond) {
		seen = taken.Load()
	}
	bytes = taken.Load()
	must.Get(io.CopyN(io.Discard, conn, 8<<20))
	return bytes
}

// One that fitted into its socket's buffer would end at once, so a crowd of them would never be counted as one.
func TestALoneSlowDownloadDoesNotVanishIntoTheKernel(t *testing.T) {
	if queued := queuedForAStalledDownload(t, 0); queued > 1<<20 {
		t.Errorf("the kernel holds %d KiB", queued>>10)
	}
}
