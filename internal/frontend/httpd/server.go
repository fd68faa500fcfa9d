// Package httpd is the front-end's HTTP/1.1 server. It knows nothing of Azure. We have one of our own
// for speed, and so that a request's cost can be admitted and its life bounded (see journal/http-server.md).
//
// Each connection is a loop.Coroutine, Server.serveConn, which calls Server.exchange for each request.
// That reads its head (framing.go) and hands it to a Handler, which claims what it needs
// (admission.go) and sends an Answer (answer.go).
//
// Invariants:
//  1. Targets are never cleaned, and header names keep the case they were sent in.
//  2. Connections, the time for which a client may keep a transfer waiting, and the bytes buffered
//     for all requests together are bounded.
//  3. No client can make a loop wait, and an idle connection has neither a stack nor a buffer.
package httpd

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/limits"
	"strake/internal/loop"
	"strake/internal/wait"
)

const (
	// Connections may take a third of the memory, counting for each a buffer, a stack of twice that and a short head.
	// A long head is paid for apart, or else by there being few anonymous connections.
	connectionBytes                = 4 * SmallBodyBytes
	minConnections, maxConnections = 512, 24 << 10
	maxAnonymous                   = 2048

	// Bodies on their way in or out may take a quarter, and answers that wait to be read half as much. What is on its way
	// to owners may take three sixteenths. Each has a least size, so that the largest request fits beside others.
	minTransferBytes, minAnswerBytes, minForwardedBytes = 20 << 20, 16 << 20, 12 << 20

	// However much memory there is, long heads take at most this. So do the batches that are on their way to owners.
	maxHeadsBytes, maxForwardedBytes = 128 << 20, 192 << 20

	// timeLimit leaves some of a request's ten seconds for sending the answer.
	timeLimit = limits.Handler

	// idleTimeout is longer than the SDKs keep an idle connection, so that they close it first.
	idleTimeout  = 5 * time.Minute
	drainTimeout = 5 * time.Second
)

// Handler answers a request, with one call of Exchange.Send. It may be called on a loop: see Client.LoopHandle.
type Handler func(*Exchange)

// Server carries any number of listeners, which share its connections and its memory.
type Server struct {
	tls         *tls.Config
	deadlines   wait.Deadlines
	exchanges   sync.Pool
	idleTimeout time.Duration

	controller  *admission.Controller
	connections *admission.Connections
	accepted    acceptQueue

	// A request waits for one of these only while it holds nothing of that one, or of any after it.
	requests, heads, transfers, forwarded, answers *admission.Pool

	helpers       *Helpers
	uploads       *gate
	longTransfers atomic.Int64
	gatherings    atomic.Int32 // Of TLS records.
}

// NewServer makes a server, which speaks HTTPS if it is given a TLS configuration.
func NewServer(tls *tls.Config, memoryBytes int64, controller *admission.Controller) *Server {
	connections := min(max(int(memoryBytes/3/connectionBytes), minConnections), maxConnections, admission.ClientShare.Descriptors())
	transferBytes, answerBytes := max(memoryBytes/4, minTransferBytes), max(memoryBytes/8, minAnswerBytes)
	return &Server{
		tls: new(handshakes).guard(tls), deadlines: wait.Deadlines{Limit: timeLimit}, exchanges: sync.Pool{New: func() any { return new(Exchange) }},
		idleTimeout: idleTimeout,
		controller:  controller,
		helpers:     newHelpers(memoryBytes),
		connections: admission.NewConnections(connections, min(connections/4, maxAnonymous)),
		accepted:    newAcceptQueue(memoryBytes, connections),
		requests:    controller.NewPool("requests", int64(connections)),
		heads:       controller.NewPool("heads", min(answerBytes, maxHeadsBytes)),
		transfers:   controller.NewPool("transfers", transferBytes),
		forwarded:   controller.NewPool("forwarded", min(max(memoryBytes/16*3, minForwardedBytes), maxForwardedBytes)),
		answers:     controller.NewPool("answers", answerBytes),
		uploads:     newGate(transferBytes / 3), // Transfer.FairBytes then has room for full chunks.
	}
}

// Serve answers requests until ctx ends. Then it closes the listener, and gives those under way a
// short while to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handle Handler) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var serving sync.WaitGroup
	s.accepted.serve(listener, func(accepted net.Conn) {
		if ctx.Err() != nil {
			accepted.Close()
			return
		}
		c := s.admit(accepted)
		serving.Add(1)
		stop := context.AfterFunc(ctx, c.dismiss)
		ended := func() { stop(); serving.Done() }
		c.start(func(loopHandle loop.Handle) { s.serveConn(c, loopHandle, handle, ended) })
	})
	if ctx.Err() == nil {
		return net.ErrClosed
	}
	drained := make(chan struct{})
	go func() { serving.Wait(); close(drained) }()
	wait.Within(context.Background(), drained, drainTimeout) // Whoever is still being answered is left to finish.
	return nil
}

// serveConn answers a connection's requests, in turn, until it is idle. It calls ended once the connection has ended or been dismissed.
func (s *Server) serveConn(c *conn, loopHandle loop.Handle, handle Handler, ended func()) {
	if c.ended {
		return
	}
	c.caller.loopHandle = loopHandle
	err := c.await()
	for err == nil && s.exchange(c, handle) {
		c.rest(s.idleTimeout)
		err = c.await()
		if err == nil && c.stream != nil { // A client that pipelines has one request served in each pass.
			c.coroutine.Wake()
			return
		}
	}
	if err == errIdle {
		c.park()
		return
	}
	c.hangUp()
	c.member.Leave()
	ended()
}
