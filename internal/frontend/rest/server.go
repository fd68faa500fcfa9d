package rest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"strake/internal/wait"
)

const (
	// Connections may take a third of the memory, counting for each a buffer, a stack, and the longest head twice.
	connectionBytes                = smallBodyBytes + 2*MaxHeadBytes + 8<<10
	minConnections, maxConnections = 512, 24 << 10

	// Bodies may take a quarter. See Request.Reserve.
	minReservedBytes, maxReservedBytes = 32 << 20, 256 << 20

	// timeLimit leaves some of a request's ten seconds for sending the answer.
	timeLimit = 9 * time.Second

	// idleTimeout is longer than the SDKs keep an idle connection, so that they close it first.
	idleTimeout  = 5 * time.Minute
	drainTimeout = 5 * time.Second

	logLinesPerSecond = 2
	logBurstLines     = 20
)

// Server carries the three services, which share its allowance of memory.
type Server struct {
	log      *slog.Logger
	logLimit *rate.Limiter
	tls      *tls.Config

	instance    uint64
	requests    atomic.Uint64
	deadlines   wait.Deadlines
	memory      *allowance
	connections *connections
	inFlight    *allowance // Of requests being answered. See Request.CountInFlight.
	exchanges   sync.Pool
	counters    map[Kind]*counters
}

// NewServer makes a server, which speaks HTTPS if it is given a TLS configuration.
// Its connections and its requests' bodies get shares of memoryBytes.
func NewServer(tls *tls.Config, memoryBytes int64, log *slog.Logger) *Server {
	limit := int(min(max(memoryBytes/3/connectionBytes, minConnections), maxConnections))
	return &Server{
		log: log, logLimit: rate.NewLimiter(logLinesPerSecond, logBurstLines), tls: tls,
		instance:    rand.Uint64(),
		deadlines:   wait.Deadlines{Limit: timeLimit},
		memory:      newAllowance(min(max(memoryBytes/4, minReservedBytes), maxReservedBytes)),
		connections: newConnections(limit),
		inFlight:    newAllowance(int64(limit)),
		exchanges:   sync.Pool{New: func() any { return new(exchange) }},
		counters:    map[Kind]*counters{Blob: {}, Queue: {}, Table: {}},
	}
}

// Stats returns each service's counts.
func (s *Server) Stats() map[Kind]Stats {
	stats := make(map[Kind]Stats, len(s.counters))
	for kind, c := range s.counters {
		stats[kind] = c.read()
	}
	return stats
}

// Serve answers service's requests until ctx ends. Then it closes the listener,
// and gives those under way a short while to finish.
func (s *Server) Serve(ctx context.Context, service Service, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var serving sync.WaitGroup
	for {
		c, err := s.accept(listener)
		if err == nil {
			serving.Add(1)
			stop := context.AfterFunc(ctx, c.dismiss)
			go s.serveConn(&service, c, func() { stop(); serving.Done() })
			continue
		}
		if ctx.Err() == nil {
			return err
		}
		drained := make(chan struct{})
		go func() { serving.Wait(); close(drained) }()
		wait.Within(context.Background(), drained, drainTimeout) // Whoever is still being answered is left to finish.
		return nil
	}
}

// serveConn answers one connection's requests, in turn, until it ends or is dismissed, and then calls ended.
func (s *Server) serveConn(service *Service, c *conn, ended func()) {
	counters := s.counters[service.Kind]
	err := c.await()
	for err == nil && s.exchange(service, counters, c) {
		c.rest()
		err = c.await()
	}
	if err == errDrowsy {
		c.doze(func() { s.serveConn(service, c, ended) })
		return
	}
	c.hangUp()
	s.connections.remove(c)
	ended()
}
