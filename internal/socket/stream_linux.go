package socket

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"

	"strake/internal/buffer"
	"strake/internal/loop"
)

// wouldWait is temporary, so a tls.Conn that gets it keeps what it has read of a record, and can be asked again.
type wouldWait struct{}

func (wouldWait) Error() string   { return "the socket is not ready" }
func (wouldWait) Timeout() bool   { return true }
func (wouldWait) Temporary() bool { return true }

var errWouldWait net.Error = wouldWait{}

// adoptedStream reads and writes through outer, which is inner or wraps it, and has inner refuse to wait.
type adoptedStream struct {
	outer net.Conn
	inner *conn
}

func (c *conn) streamThrough(outer net.Conn) Stream {
	c.stream = adoptedStream{outer, c}
	return &c.stream
}

func (s *adoptedStream) Notify(readable, writable *loop.Task) {
	s.inner.reading.task.Store(readable)
	s.inner.writing.task.Store(writable)
}

// MayRead cannot tell what TLS has read ahead.
func (s *adoptedStream) MayRead() bool {
	return s.outer != net.Conn(s.inner) || s.inner.reading.ready.Load() || s.inner.reading.closed.Load()
}

func (s *adoptedStream) TryRead(p []byte) (int, error) {
	s.inner.reading.trying.Store(true)
	n, err := s.outer.Read(p)
	s.inner.reading.trying.Store(false)
	if err == errWouldWait {
		err = nil
	}
	return n, err
}

func (s *adoptedStream) TryWrite(buffers net.Buffers) error {
	s.inner.writing.trying.Store(true)
	defer s.inner.writing.trying.Store(false)
	size := 0
	for _, b := range buffers {
		size += len(b)
	}
	if s.outer == net.Conn(s.inner) || len(buffers) == 1 && size <= singleRecordBytes {
		_, err := WriteAll(s.outer, buffers)
		return err
	}
	s.inner.beginGathering(size + size/32 + singleRecordBytes) // That allows for the records' headers.
	_, err := WriteAll(s.outer, buffers)
	return cmp.Or(s.inner.sendGathered(), err)
}

// TLS writes each record by itself, which would make it a packet. No more than this is sure to fit in one record.
const singleRecordBytes = 1 << 10

// beginGathering has writes kept back until sendGathered.
func (c *conn) beginGathering(size int) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	c.gathered = buffer.Get(size)[:0]
}

func (c *conn) sendGathered() error {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	gathered := c.gathered
	defer buffer.Put(gathered)
	c.gathered = nil
	_, err := c.writeInTurn(net.Buffers{gathered})
	return err
}

func (s *adoptedStream) Flush() (done bool, err error) {
	c := s.inner
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	err = c.sendBacklog(false)
	if err == errWouldWait {
		return false, nil
	}
	return err == nil, c.failure("write", err)
}

func (s *adoptedStream) Postpone() { s.inner.postponing.Store(true) }

func (s *adoptedStream) DelayAcks() { s.inner.setTCPOption(unix.TCP_QUICKACK, 0) }

func (s *adoptedStream) Read(p []byte) (int, error)  { return s.outer.Read(p) }
func (s *adoptedStream) Write(p []byte) (int, error) { return s.outer.Write(p) }
