package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"strake/internal/wait"
)

// One generator stands for many clients' machines. If each waiting request began a handshake, it would be too busy to read
// the answers that free its connections. So a listener has at most maxHandshakes under way. With hundreds of listeners that is
// still too many, and a generator with Options.Connections also begins no more than one in each handshakeInterval.
const (
	maxHandshakes     = 2
	handshakeInterval = 1250 * time.Microsecond

	reserveInterval = 50 * time.Millisecond
)

var errNoConnection = errors.New("no connection came free")

// connectInTurn takes a connection that comes free, unless its turn to make one comes first.
func (l *listener) connectInTurn(timeout time.Duration) (*connection, error) {
	expired, slots, pace := time.After(silenceLimit), l.handshakes, (<-chan time.Time)(nil)
	for {
		select {
		case conn := <-l.freed:
			return conn, nil
		case <-expired: // The front-end may have stalled, so the request tries another.
			return nil, errNoConnection
		case slots <- struct{}{}:
			defer func() { <-l.handshakes }()
			slots, pace = nil, l.pace
			if pace == nil {
				return l.shakeHands(timeout)
			}
		case <-pace:
			return l.shakeHands(timeout)
		}
	}
}

func (l *listener) shakeHands(timeout time.Duration) (*connection, error) {
	conn, err := l.dial(timeout)
	if err != nil {
		return nil, err
	}
	conn.deadline = time.Now().Add(timeout)
	if err := cmp.Or(conn.SetDeadline(conn.deadline), conn.Conn.(*tls.Conn).Handshake()); err != nil {
		l.discard(conn)
		return nil, err
	}
	return conn, nil
}

// keepReserves opens connections before any request needs them, until ctx ends.
func (r *runner) keepReserves(ctx context.Context) {
	var opening sync.WaitGroup
	defer opening.Wait()
	for r.options.Connections > 0 && wait.Sleep(ctx, reserveInterval) == nil {
		for _, f := range r.frontends {
			for _, l := range f.listeners {
				for n := 0; n < maxHandshakes && ctx.Err() == nil && f.isSound() && l.isShort(); n++ {
					l.addToReserve(&opening, r.options.AttemptTimeout)
				}
			}
		}
	}
}

func (l *listener) isShort() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.open) < l.reserve
}

func (l *listener) addToReserve(opening *sync.WaitGroup, timeout time.Duration) {
	select {
	case l.handshakes <- struct{}{}:
		<-l.pace
		opening.Go(func() {
			defer func() { <-l.handshakes }()
			if conn, err := l.shakeHands(timeout); err == nil && !l.keep(conn, false) {
				l.discard(conn)
			}
		})
	default:
	}
}
