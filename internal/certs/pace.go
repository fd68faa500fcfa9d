package certs

import (
	"context"
	"crypto/tls"
	"runtime"
	"time"

	"strake/internal/wait"
)

// maxHandshakeWait keeps the work from being done for a client that has given up.
const maxHandshakeWait = 2 * time.Second

// Paced returns settings that bound the TLS handshakes being computed at once, and have each yield
// the processor first. A handshake costs as much as ten requests, and they come in bursts: clients
// open connections when answers are slow, and every front-end dials the new owner of a hot range at
// once. They would otherwise delay answers and heartbeats. With processors to spare, none waits.
func Paced(config *tls.Config) *tls.Config { return pace(config, runtime.Gosched) }

func pace(config *tls.Config, yield func()) *tls.Config {
	if config == nil {
		return nil
	}
	turns := wait.NewSlots(runtime.GOMAXPROCS(0))
	paced := config.Clone()
	// This is called between the client's first message and the work, so a slow client holds no turn.
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeWait)
		defer cancel()
		if err := turns.Acquire(ctx); err != nil {
			return nil, err
		}
		defer turns.Release()
		yield()
		return nil, nil
	}
	return paced
}
