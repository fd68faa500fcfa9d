package httpd

import (
	"container/list"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/socket"
)

const (
	// This many handshakes at once may ask for a processor, which is enough to keep one busy.
	handshakeSlots = 32

	// The others wait for up to maxHandshakeWait, or for crowdedHandshakeWait while there are too many.
	maxHandshakeWait     = 2 * time.Second
	crowdedHandshakeWait = 100 * time.Millisecond
)

var errClientGone = errors.New("the client has hung up")

// handshakes serves a backlog of TLS handshakes newest first, and sheds the oldest before any work is spent on them.
// Oldest first, each would be finished just as its client gave up, or was closed to make room, and a crowd would never get in.
type handshakes struct {
	crowd int // More than this many that wait are too many.

	mu      sync.Mutex
	taken   int
	waiting list.List // Of *handshake, oldest first.
}

type handshake struct {
	since   time.Time
	granted chan bool
}

// guard puts the backlog ahead of whatever config does on a client's first message.
func (h *handshakes) guard(config *tls.Config) *tls.Config {
	if config == nil || config.GetConfigForClient == nil {
		return config
	}
	pace, guarded := config.GetConfigForClient, config.Clone()
	guarded.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !h.acquire() {
			return nil, admission.ErrOverloaded
		}
		defer h.release()
		if origin, ok := hello.Conn.(*outlet).Conn.(socket.Origin); ok && origin.ProbePeerClosed() {
			return nil, errClientGone
		}
		return pace(hello)
	}
	return guarded
}

func (h *handshakes) acquire() bool {
	h.mu.Lock()
	if h.taken < handshakeSlots {
		h.taken++
		h.mu.Unlock()
		return true
	}
	next := &handshake{time.Now(), make(chan bool, 1)}
	h.waiting.PushBack(next)
	h.shedLocked(next.since)
	h.mu.Unlock()
	return <-next.granted
}

func (h *handshakes) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.shedLocked(time.Now()); h.waiting.Len() == 0 {
		h.taken--
		return
	}
	h.waiting.Remove(h.waiting.Back()).(*handshake).granted <- true
}

// shedLocked runs often enough without a timer: while any wait, every slot is held, and each for a bounded time.
func (h *handshakes) shedLocked(now time.Time) {
	for oldest := h.waiting.Front(); oldest != nil; oldest = h.waiting.Front() {
		waited := now.Sub(oldest.Value.(*handshake).since)
		if waited <= crowdedHandshakeWait || waited <= maxHandshakeWait && h.waiting.Len() <= h.crowd {
			return
		}
		h.waiting.Remove(oldest).(*handshake).granted <- false
	}
}
