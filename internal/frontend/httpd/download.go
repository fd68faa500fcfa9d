package httpd

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/socket"
)

// TLS writes each record by itself, which would make it a system call and a packet. So the records of gatherBytes are sent
// together. A client that has stopped reading keeps that buffer, so a server has only maxGatherings of them.
const gatherBytes, maxGatherings = 120 << 10, 16

// A slow download fills its socket's buffer, which Linux lets grow to 4 MiB. Thousands would use up the memory that the kernel
// has for TCP, and every connection of the machine would then lose packets. So each begins with an equal share of unsentBytes.
// That is at most maxUnsentBytes, since a download that fitted into its socket would end at once, and not count among the crowd.
const unsentBytes, maxUnsentBytes = 64 << 20, 512 << 10

// shareKernelMemory limits a download's unsent bytes until lift is called.
func (x *Exchange) shareKernelMemory() (lift func()) {
	share := unsentBytes / max(1, int(x.server.longTransfers.Load()))
	socket.LimitUnsent(x.conn.out.Conn, min(max(share, SmallAnswerBytes), maxUnsentBytes))
	return func() { socket.LimitUnsent(x.conn.out.Conn, 0) }
}

var errWrongLength = errors.New("a download is not of the length that was promised")

// download sends a long response, for as long as the client keeps up.
type download struct {
	conn *conn
	head []byte // It goes with the start of the body.
	left int64
	pace pace

	guards     *guards
	gatherings *atomic.Int32 // The server's.
}

func (d *download) send(a *Answer) (err error) {
	defer ContainPanic(&err)
	d.conn.out.patient, d.conn.out.timeout, d.conn.out.guards = true, timeout{}, d.guards
	defer func() { d.conn.out.patient, d.conn.out.guards = false, nil }()
	if a.Download != nil {
		_, err = a.Download.WriteTo(d)
	} else {
		_, err = d.Write(a.Body)
	}
	if err == nil && d.left > 0 {
		return errWrongLength
	}
	return err
}

func (d *download) Write(b []byte) (n int, err error) {
	d.left -= int64(len(b))
	if d.left < 0 {
		return 0, errWrongLength
	}
	defer d.pace.count(len(b))
	head := d.head
	d.head = nil
	if secured, ok := d.conn.Conn.(*tls.Conn); ok {
		err = d.conn.out.sendSecured(secured, d.gatherings, head, b)
	} else {
		_, err = d.conn.out.send(head, b)
	}
	if err != nil {
		return 0, err
	}
	return len(b), nil
}

// outlet is the socket beneath any TLS. A download's progress is watched by letting its writes time
// out now and then. A TLS connection cannot be written to again after a timeout, so that is done
// here, below it.
type outlet struct {
	net.Conn
	patient  bool // A download is under way, so its own timeout takes the place of the write deadline.
	timeout  timeout
	guards   *guards
	pieces   [2][]byte
	gathered []byte // Nil unless records are being gathered.

	member *admission.Connection // For the TLS handshake, which is shown only the outlet.
}

func (o *outlet) Write(b []byte) (int, error) {
	if o.gathered != nil {
		o.gathered = append(o.gathered, b...)
		return len(b), nil
	}
	if o.patient {
		return o.send(nil, b)
	}
	return o.Conn.Write(b)
}

// sendSecured is send, through the TLS connection that writes to o.
func (o *outlet) sendSecured(secured net.Conn, gatherings *atomic.Int32, head, body []byte) (err error) {
	for len(head)+len(body) > 0 && err == nil {
		piece := body[:min(len(body), gatherBytes)]
		if gatherings.Add(1) <= maxGatherings {
			err = o.gather(secured, head, piece)
			gatherings.Add(-1)
		} else {
			gatherings.Add(-1)
			_, err = socket.WriteAll(secured, net.Buffers{head, piece})
		}
		head, body = nil, body[len(piece):]
	}
	return err
}

func (o *outlet) gather(secured net.Conn, head, body []byte) error {
	o.gathered = buffer.Get(gatherBytes + scratchBytes)[:0]
	_, err := socket.WriteAll(secured, net.Buffers{head, body})
	records := o.gathered
	defer buffer.Put(records)
	o.gathered = nil
	if err == nil {
		_, err = o.send(nil, records)
	}
	return err
}

// send writes head and then body, for as long as the client keeps up.
func (o *outlet) send(head, body []byte) (written int, err error) {
	defer clear(o.pieces[:])
	for {
		if err := o.guards.recheck(); err != nil {
			return written, err
		}
		start := time.Now()
		if err := o.SetWriteDeadline(start.Add(min(progressInterval, maxStall-o.timeout.spent))); err != nil {
			return written, err
		}
		o.pieces = [2][]byte{head[min(written, len(head)):], body[max(0, written-len(head)):]}
		n, err := socket.WriteAll(o.Conn, o.pieces[:])
		written += n
		o.timeout.account(time.Since(start), n)
		if err == nil || !timedOut(err) || o.timeout.spent >= maxStall {
			return written, err
		}
	}
}
