package rpc

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"strake/internal/wire"
)

const (
	// For each procedure.
	maxConcurrentCalls = 8192
	maxConcurrentBytes = 4 * MaxBodyBytes

	maxProcedureTime = 10 * time.Minute
)

// Caller is somewhere to send a request: a Peer, or whoever leads at present.
type Caller interface {
	Call(ctx context.Context, method Method, head, body []byte) ([]byte, error)
}

// Procedure is a Method with typed messages and a handler that may block. It
// is the usual way to call; hot paths use Send and Handle directly.
type Procedure[Request, Response any] Method

// None is the message of a procedure that has nothing to say.
type None struct{}

// Call sends request to callee and waits for the response.
func (p Procedure[Request, Response]) Call(ctx context.Context, callee Caller, request Request) (Response, error) {
	var response Response
	body, err := callee.Call(ctx, Method(p), nil, wire.Marshal(request))
	if err == nil {
		err = wire.Unmarshal(body, &response)
	}
	return response, err
}

// CallWithin is Call, for no longer than timeout.
func (p Procedure[Request, Response]) CallWithin(ctx context.Context, timeout time.Duration, callee Caller, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.Call(ctx, callee, request)
}

// Serve answers the procedure on e, each request in a goroutine of its own.
func (p Procedure[Request, Response]) Serve(e *Endpoint, serve func(context.Context, Request) (Response, error)) {
	var inHand callsInHand
	e.Handle(Method(p), func(call Call, body []byte) {
		if err := inHand.admit(p.Name, body); err != nil {
			call.Fail(err)
			return
		}
		body = call.Keep(body)
		go func() {
			growStack()
			defer inHand.release(body)
			var request Request
			if err := wire.Unmarshal(body, &request); err != nil {
				call.Fail(Errorf(Invalid, "%s: %v", p.Name, err))
				return
			}
			ctx, cancel := context.WithTimeout(e.ctx, maxProcedureTime)
			defer cancel()
			if response, err := serve(ctx, request); err != nil {
				call.Fail(err)
			} else {
				call.Reply(wire.Marshal(response))
			}
		}()
	})
}

// callsInHand bounds the calls of one procedure that have yet to be answered.
type callsInHand struct{ calls, bytes atomic.Int64 }

func (h *callsInHand) admit(procedure string, body []byte) error {
	calls, bytes := h.calls.Add(1), h.bytes.Add(int64(len(body)))
	if calls > maxConcurrentCalls || bytes > maxConcurrentBytes {
		h.release(body)
		return Errorf(Busy, "%s: too many calls, or too large ones, at once", procedure)
	}
	return nil
}

func (h *callsInHand) release(body []byte) {
	h.calls.Add(-1)
	h.bytes.Add(-int64(len(body)))
}

// growStack gives a new goroutine room for decoding, while its stack has nothing to copy. Go would otherwise double it several times, deep in the decoder.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}

// Send is Call for a caller that wants only the outcome, and will not wait for
// it. Done is treated as in Peer.Send.
func (p Procedure[Request, Response]) Send(peer *Peer, request Request, done func(error)) {
	peer.Send(Method(p), wire.Marshal(request), nil, func(_ Reply, err error) { done(err) })
}
