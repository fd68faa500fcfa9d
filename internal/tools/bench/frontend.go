package bench

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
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
	_          cpu.CacheLinePad
	unready    atomic.Bool
	inFlight   atomic.Int64
	answers    atomic.Int64 // Other than server errors.
}

func newFrontend(urls Frontend, config *tls.Config) (*frontend, error) {
	f := new(frontend)
	for i, base := range [serviceCount]string{urls.Blob, urls.Queue, urls.Table} {
		parsed, err := url.Parse(base)
		if err != nil || parsed.Host == "" {
			return nil, fmt.Errorf("%q is not the URL of a front-end", base)
		}
		l := &listener{
			url: strings.TrimSuffix(base, "/"), addr: parsed.Host, host: parsed.Host, path: strings.TrimSuffix(parsed.Path, "/"),
			open: map[*connection]bool{}, handshakes: make(chan struct{}, maxHandshakes), freed: make(chan *connection),
		}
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
	return !f.unready.Load() && (until == 0 || until < now.UnixNano() && f.avoidUntil.CompareAndSwap(until, now.Add(attemptTimeout+avoidFor).UnixNano()))
}

func (f *frontend) isSound() bool { return f.avoidUntil.Load() == 0 }

func (f *frontend) markSound() {
	if !f.isSound() {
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
			conn.closed = true
		}
		l.idle = nil
		clear(l.open)
		l.mu.Unlock()
	}
}
