package httpd

import (
	"io"
	"net/http"
	"slices"
	"strconv"

	"strake/internal/buffer"
)

// maxJoinedBytes is the longest body that is copied to lie behind its head.
const maxJoinedBytes = 4 << 10

// scratchBytes is the buffer in which an answer is put together. It is borrowed only for that
// moment, so that a request holds none while it waits for its owner.
const scratchBytes = 6 << 10

// Answer is a response. Its body is Download if that is set, and otherwise Body.
type Answer struct {
	Status   int
	Headers  []byte // Whole lines, among which is no Content-Length.
	Body     []byte
	Download io.WriterTo // It writes the body while that is sent. If it fails, the connection is cut.
	Length   int64       // Of Download, or of the body that a HEAD describes.
	OfARead  bool        // Its client can ask again, so it may be broken off when a lighter account needs its memory.
}

// AppendStatusLine appends the first line of a response.
func AppendStatusLine(b []byte, status int) []byte {
	b = strconv.AppendInt(append(b, statusLineStart...), int64(status), 10)
	return append(append(append(b, ' '), http.StatusText(status)...), "\r\n"...)
}

// Send sends the answer, and returns the length of its body.
func (x *Exchange) Send(a Answer) (length int64, err error) {
	c := x.conn
	x.claims.forwarded.Release()
	x.noteIfWasted()
	if x.Malformed == nil && !x.claims.overShare { // Waiting for its body would let it keep the connection.
		x.upload.discardRest()
		c.unread = x.upload.received != x.upload.length
		x.awaitTurnToAnswer(a.Status)
	}
	if c.unread || x.claims.overShare || c.ending.Load() || c.member.MustYield(a.Status == http.StatusServiceUnavailable) {
		x.persistence = closes
	}

	if a.Download == nil && x.Method != http.MethodHead {
		a.Length = int64(len(a.Body))
	}
	head := slices.Delete(x.appendHead(buffer.Get(scratchBytes)[:0], &a), 0, c.caller.presence.beginAnswer(c.caller.loopHandle.Now()))
	if x.Method != http.MethodHead && !bodiless(a.Status) {
		length = a.Length
	}
	if a.OfARead && length > SmallAnswerBytes {
		x.Reservation().mayBeCut(func() { c.out.Close() })
	}
	if err = x.write(head, &a, length); err != nil {
		x.persistence = closes
	}
	return length, err
}

// bodiless reports whether HTTP gives a status neither a body nor a length.
func bodiless(status int) bool {
	return status == http.StatusNoContent || status == http.StatusNotModified
}

func (x *Exchange) appendHead(b []byte, a *Answer) []byte {
	b = append(AppendStatusLine(b, a.Status), a.Headers...)
	if !bodiless(a.Status) {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), a.Length, 10), "\r\n"...)
	}
	switch x.persistence {
	case closes:
		b = append(b, "Connection: close\r\n"...)
	case keptAlive:
		b = append(b, "Connection: keep-alive\r\n"...)
	}
	return append(b, "\r\n"...)
}

// write takes one system call, unless the body is long. It recycles head.
func (x *Exchange) write(head []byte, a *Answer, length int64) error {
	loopHandle := x.conn.caller.loopHandle
	if length > maxLoopAnswerBytes || a.Download != nil {
		loopHandle.Leave()
		defer x.shareKernelMemory()()
	}
	if length > maxJoinedBytes || length > 0 && a.Download != nil {
		defer buffer.Put(head)
		x.download = download{conn: x.conn, head: head, left: length, pace: pace{x: x}, guards: &x.guards, gatherings: &x.server.gatherings}
		return x.download.send(a)
	}
	head = append(head, a.Body[:length]...)
	defer buffer.Put(head)
	_ = x.conn.SetWriteDeadline(loopHandle.Now().Add(maxStall)) // Whatever makes this fail will fail the write.
	if loopHandle.OnLoop() {
		x.conn.stream.Postpone()
	}
	_, err := x.conn.Conn.Write(head)
	return err
}
