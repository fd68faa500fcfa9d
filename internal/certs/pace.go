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

// Paced returns settings under which the handshakes of callers take turns with all else
// that the process has to do. Each costs as much as ten requests, and they come in crowds:
// clients open connections when answers are slow, and every front-end dials the new owner
// of a hot range at once. They would otherwise crowd out answers and heartbeats. With
// processors to spare, a turn comes at once.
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
