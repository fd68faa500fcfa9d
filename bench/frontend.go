package bench

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"strake/internal/socket"
)

type service int

const (
	blobService service = iota
	queueService
	tableService
	serviceCount
)

const (
	// avoidFor is how long a front-end is passed over after it has failed to answer.
	avoidFor = 2 * time.Second
	// A front-end with this many times its share of the requests in flight has
	// probably stalled, and gets no more until it answers.
	overloadFactor  = 4
	minOverloadLoad = 64
	// maxIdleTime is below the time after which servers close idle connections.
	maxIdleTime = 30 * time.Second
)

// frontend is one front-end's three listeners.
type frontend struct {
	listeners  [serviceCount]*listener
	avoidUntil atomic.Int64 // Unix nanoseconds, or 0 while it answers.
	inFlight   atomic.Int64
	answers    atomic.Int64 // Other than server errors.
}

// listener is one base URL, and the idle connections to it.
type listener struct {
	url, addr, host, path string
	tls                   *tls.Config

	mu   sync.Mutex
	idle []*connection
	open map[*connection]bool // Idle or not.
}

type connection struct {
	net.Conn
	reader   *bufio.Reader
	deadline time.Time
}

func newFrontend(urls Frontend, config *tls.Config) (*frontend, error) {
	f := new(frontend)
	for i, base := range [serviceCount]string{urls.Blob, urls.Queue, urls.Table} {
		parsed, err := url.Parse(base)
		if err != nil || parsed.Host == "" {
			return nil, fmt.Errorf("%q is not the URL of a front-end", base)
		}
		l := &listener{url: strings.TrimSuffix(base, "/"), addr: parsed.Host, host: parsed.Host, path: strings.TrimSuffix(parsed.Path, "/"), open: map[*connection]bool{}}
		if parsed.Port() == "" {
			l.addr = net.JoinHostPort(parsed.Host, parsed.Scheme)
		}
		if parsed.Scheme == "https" {
			l.tls = cmp.Or(config, new(tls.Config)).Clone()
			l.tls.ServerName = parsed.Hostname()
		}
		f.listeners[i] = l
	}
	return f, nil
}

// admits gives a front-end that has failed one request at a time, until one
// succeeds. Otherwise each that is gone for good would keep its share of the
// requests waiting, and a lost rack would set the 99th percentile for ever.
func (f *frontend) admits(now time.Time, attemptTimeout time.Duration) bool {
	until := f.avoidUntil.Load()
	return until == 0 || until < now.UnixNano() && f.avoidUntil.CompareAndSwap(until, now.Add(attemptTimeout+avoidFor).UnixNano())
}

func (f *frontend) markSound() {
	if f.avoidUntil.Load() != 0 {
		f.avoidUntil.Store(0)
	}
}

func (f *frontend) avoid() { f.avoidUntil.Store(time.Now().Add(avoidFor).UnixNano()) }

// close ends every connection, and so fails the attempts that are in flight.
func (f *frontend) close() {
	for _, l := range f.listeners {
		l.mu.Lock()
		for conn := range l.open {
			conn.Close()
		}
		l.idle = nil
		clear(l.open)
		l.mu.Unlock()
	}
}

func (l *listener) discard(conn *connection) {
	conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, conn)
}

func (l *listener) closeIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.idle {
		conn.Close()
		delete(l.open, conn)
	}
	l.idle = nil
}

func (l *listener) connect(now time.Time, timeout time.Duration) (*connection, error) {
	l.mu.Lock()
	if n := len(l.idle); n > 0 {
		conn := l.idle[n-1]
		l.idle = l.idle[:n-1]
		l.mu.Unlock()
		if now.Sub(conn.deadline) < maxIdleTime {
			return conn, nil
		}
		l.discard(conn)
	} else {
		l.mu.Unlock()
	}
	dialer := &net.Dialer{Timeout: timeout}
	conn, err := dialer.Dial("tcp", l.addr)
	if err != nil {
		return nil, err
	}
	conn = socket.Adopt(conn)
	if l.tls != nil {
		conn = tls.Client(conn, l.tls)
	}
	made := &connection{Conn: conn, reader: bufio.NewReaderSize(conn, 8<<10)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[made] = true
	return made, nil
}

// exchange makes one attempt. If it fails with sent false, nothing was applied.
func (l *listener) exchange(head, body []byte, response *fasthttp.Response, now time.Time, timeout time.Duration) (sent bool, err error) {
	conn, err := l.connect(now, timeout)
	if err != nil {
		return false, err
	}
	// Moving a deadline costs more than the little precision is worth.
	if conn.deadline.Sub(now) < timeout*9/10 {
		conn.deadline = now.Add(timeout)
		err = conn.SetDeadline(conn.deadline)
	}
	if err == nil && len(body) == 0 {
		_, err = conn.Write(head)
	} else if err == nil {
		err = socket.WriteAll(conn.Conn, net.Buffers{head, body})
	}
	if err == nil {
		err = response.Read(conn.reader)
	}
	if err != nil || response.ConnectionClose() {
		l.discard(conn)
		return true, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[conn] {
		l.idle = append(l.idle, conn)
	}
	return true, nil
}
