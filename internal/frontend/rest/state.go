package rest

import (
	"context"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/httpd"
	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/prefetch"
	"strake/internal/trace"
)

// State is all that the commands of a request depend on. It is the context that Request.Context returns, so it
// reaches the front-end's executor through the object layer, which knows nothing of it. It may outlive its request.
// Its fields do not change once a command may be running: a new time limit or reservation makes a copy.
type State struct {
	context.Context // It ends at the request's deadline.
	*httpd.Client   // It bounds the life of the request's writes, as a partition.Caller. Nil for the chunks of an upload.

	Tenant      string             // The account whose key signed the request, or "" while it is anonymous.
	Memory      *httpd.Reservation // For the replies and the answer. It is nil whenever Client is.
	Credentials *credential.Set    // Those that have admitted the request.
	Trace       *trace.Request     // Where its time has gone.
	Finishing   bool               // As in partition.Request.

	loopHandle loop.Handle
	id         [GUIDBytes]byte // The memory of Request.ID, which is so fetched with the rest.
}

// LoopHandle is for loop.HandleOf. It is still this request's after the Client has gone on to another.
func (s *State) LoopHandle() loop.Handle { return s.loopHandle }

// Done implements context.Context. Whoever asks for it is about to wait, or to derive a context for
// other goroutines, and a loop must do neither. So the request first leaves the loops.
func (s *State) Done() <-chan struct{} {
	s.loopHandle.Leave()
	return s.Context.Done()
}

// StateOf returns the state of the request that ctx derives from. It returns nil for the front-end's own work,
// and for the steps that partition.WithCaller has detached from their client.
func StateOf(ctx context.Context) *State {
	switch held := ctx.Value(partition.CallerKey{}).(type) {
	case *State:
		return held
	case withoutClient:
		return held.state
	}
	return nil
}

// withoutClient holds a State in such a way that it is no partition.Caller.
type withoutClient struct{ state *State }

// Value implements context.Context.
func (s *State) Value(key any) any {
	switch {
	case key == trace.ContextKey{}:
		return s.Trace
	case key != partition.CallerKey{}:
		return s.Context.Value(key)
	case s.Client == nil:
		return withoutClient{s}
	}
	return s
}

// newState makes a state, its empty set of credentials and its trace in one allocation.
func newState(limit context.Context, client *httpd.Client, memory *httpd.Reservation) *State {
	both := &struct {
		state       State
		credentials credential.Set
		trace       trace.Request
	}{state: State{Context: limit, Client: client, Memory: memory}}
	both.state.Credentials, both.state.Trace = &both.credentials, &both.trace
	if client != nil {
		both.state.loopHandle = client.LoopHandle()
		both.state.loopHandle.Uses(prefetch.Of(both))
	}
	return &both.state
}
