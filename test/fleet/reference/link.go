package reference

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

type operation byte

const (
	get operation = iota
	put
	replicate
	answer
)

const (
	headerBytes  = 4 + 4 + 1 + 8
	maxBodyBytes = 16 << 20
)

type message struct {
	id   uint32
	op   operation
	key  uint64
	body []byte
}

// link carries messages both ways, and writes all that are waiting in one system call.
// One that breaks answers no more, which the generator reports.
type link struct {
	wake chan struct{}

	mu      sync.Mutex
	out     []byte
	lastID  uint32
	waiting map[uint32]func(body []byte)
}

// newLink gives serve each message that is not an answer.
func newLink(ctx context.Context, conn net.Conn, serve func(*link, message)) *link {
	l := &link{wake: make(chan struct{}, 1), waiting: map[uint32]func([]byte){}}
	context.AfterFunc(ctx, func() { conn.Close() })
	go l.write(ctx, conn)
	go l.read(bufio.NewReaderSize(conn, 64<<10), serve)
	return l
}

func (l *link) write(ctx context.Context, conn net.Conn) {
	for batch := []byte(nil); ; {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		batch, l.out = l.out, batch[:0]
		l.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}

func (l *link) read(in io.Reader, serve func(*link, message)) {
	header, order := make([]byte, headerBytes), binary.LittleEndian
	for {
		if _, err := io.ReadFull(in, header); err != nil || order.Uint32(header) > maxBodyBytes {
			return
		}
		m := message{order.Uint32(header[4:]), operation(header[8]), order.Uint64(header[9:]), make([]byte, order.Uint32(header))}
		if _, err := io.ReadFull(in, m.body); err != nil {
			return
		}
		if m.op != answer {
			serve(l, m)
			continue
		}
		l.mu.Lock()
		answered := l.waiting[m.id]
		delete(l.waiting, m.id)
		l.mu.Unlock()
		if answered != nil {
			answered(m.body)
		}
	}
}

// call copies the message's body before it returns.
func (l *link) call(m message, answered func(body []byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	m.id, l.waiting[l.lastID] = l.lastID, answered
	l.enqueue(m)
}

func (l *link) reply(to message, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enqueue(message{id: to.id, op: answer, body: body})
}

func (l *link) enqueue(m message) {
	order := binary.LittleEndian
	l.out = order.AppendUint32(order.AppendUint32(l.out, uint32(len(m.body))), m.id)
	l.out = append(order.AppendUint64(append(l.out, byte(m.op)), m.key), m.body...)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}
