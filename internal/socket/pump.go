package socket

import (
	"net"
	"slices"
	"sync"

	"strake/internal/loop"
)

// pump is the Stream of a connection that can only be waited for. A goroutine makes each read and each write.
type pump struct {
	conn net.Conn

	mu                 sync.Mutex
	changed            sync.Cond
	readable, writable *loop.Task

	reading        bool
	memory, unread []byte // The second lies in the first.
	readErr        error  // It is returned once, after unread.

	writing  bool
	backlog  []byte
	writeErr error
}

func newPump(conn net.Conn) *pump {
	p := &pump{conn: conn}
	p.changed.L = &p.mu
	return p
}

func (p *pump) Notify(readable, writable *loop.Task) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readable, p.writable = readable, writable
}

func (p *pump) wakeLocked(task *loop.Task) {
	p.changed.Broadcast()
	if task != nil {
		task.Wake()
	}
}

func (p *pump) MayRead() bool { return true }

func (p *pump) TryRead(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, err := p.takeLocked(b)
	if n == 0 && err == nil && len(b) > 0 && !p.reading {
		size := min(len(b), maxTransferBytes)
		p.reading, p.memory = true, slices.Grow(p.memory[:0], size)
		go p.read(p.memory[:size])
	}
	return n, err
}

func (p *pump) takeLocked(b []byte) (n int, err error) {
	if len(p.unread) == 0 {
		err, p.readErr = p.readErr, nil
	}
	n = copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, err
}

func (p *pump) read(into []byte) {
	n, err := p.conn.Read(into)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reading, p.unread, p.readErr = false, into[:n], err
	p.wakeLocked(p.readable)
}

func (p *pump) Read(b []byte) (int, error) {
	p.mu.Lock()
	for p.reading {
		p.changed.Wait()
	}
	n, err := p.takeLocked(b)
	p.mu.Unlock()
	if n > 0 || err != nil {
		return n, err
	}
	return p.conn.Read(b)
}

func (p *pump) TryWrite(buffers net.Buffers) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writeErr != nil {
		return p.writeErr
	}
	for _, b := range buffers {
		p.backlog = append(p.backlog, b...)
	}
	if !p.writing {
		p.writing = true
		go p.write()
	}
	return nil
}

func (p *pump) write() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.backlog) > 0 && p.writeErr == nil {
		taken := p.backlog
		p.backlog = nil
		p.mu.Unlock()
		_, err := p.conn.Write(taken)
		p.mu.Lock()
		p.writeErr = err
	}
	p.writing = false
	p.wakeLocked(p.writable)
}

func (p *pump) Flush() (done bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.writing, p.writeErr
}

func (p *pump) Postpone() {}

func (p *pump) DelayAcks() {}

func (p *pump) Write(b []byte) (int, error) {
	p.mu.Lock()
	for p.writing {
		p.changed.Wait()
	}
	err := p.writeErr
	p.mu.Unlock()
	if err != nil {
		return 0, err
	}
	return p.conn.Write(b)
}
