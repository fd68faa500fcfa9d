package simulation

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/loop/looptest"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/router"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wire"
)

const (
	// maxGap is how long a range may refuse requests, and so also bounds any one answer.
	maxGap    = 10 * time.Second
	maxMapLag = 2 * time.Second
)

var frontAddrs = []string{"front1", "front2"}

// front is what a front-end has below its HTTP. All that it is told goes to the history.
type front struct {
	c        *cluster
	endpoint *rpc.Endpoint
	leader   rpc.Caller
	executor partition.Executor
	streams  *client.Client
	tables   *catalog.Catalog
	sent     *atomic.Uint64
}

func (c *cluster) newFront(addr string, mapLag time.Duration) *front {
	endpoint, log := c.listen(c.ctx, addr), c.log.With("node", addr)
	leader := coordinator.NewLeader(endpoint, coordinatorAddrs)
	routes := router.New(router.Config{Endpoint: endpoint, Leader: lateCaller{leader, c.dice, mapLag}, Log: log})
	streams := client.New(client.Config{Self: rpc.Node{ID: addr, Addr: addr}, Endpoint: endpoint, Leader: leader, Log: log})
	go routes.Run(c.ctx)
	go streams.Run(c.ctx)
	return &front{c, endpoint, leader, routes, streams, catalog.New(catalog.Tables, routes), new(atomic.Uint64)}
}

// lateCaller sits on its answers.
type lateCaller struct {
	rpc.Caller
	dice *dice
	lag  time.Duration
}

func (l lateCaller) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	reply, err := l.Caller.Call(ctx, method, head, body)
	time.Sleep(l.dice.upTo(l.lag))
	return reply, err
}

// stuckOn returns a front-end that sends everything, once, to one claim.
func (f *front) stuckOn(r partition.Range) *front {
	stuck := *f
	clock, err := call(f.c, f.c.operator.endpoint.Peer(r.Owner.Addr), partition.ReadClock, rpc.None{})
	if err != nil {
		f.c.Errorf("reading the clock of %s: %v", r.Owner.ID, err)
	}
	stuck.executor = fixedRoute{f.endpoint.Peer(r.Owner.Addr), r.Assignment(), clock.Reading, time.Now()}
	return &stuck
}

// sendingOnce returns a front-end whose writes end with the ledger's present owner.
func (c *cluster) sendingOnce(ledger int) *front {
	return c.operator.stuckOn(c.rangeOf(ledgerKey(ledger)))
}

type fixedRoute struct {
	peer       *rpc.Peer
	assignment partition.Assignment

	clock  partition.ClockReading
	readAt time.Time
}

func (r fixedRoute) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxGap)
	defer cancel()
	attempt := r.clock.Attempt(time.Since(r.readAt), partition.MaxLife)
	envelope := partition.Envelope{Assignment: r.assignment, Op: command.Op, Attempt: attempt, Request: request}
	answer, err := r.peer.Call(ctx, partition.Execute, envelope.AppendHead(nil), request.Body)
	return answer, partition.ParseFailure(err)
}

// execute sends half of the commands from a loop, and the others from a goroutine.
func (f *front) execute(ctx context.Context, command *partition.Command, request partition.Request) (reply []byte, err error) {
	if f.sent.Add(1)%2 == 0 {
		return f.executor.Execute(ctx, command, request)
	}
	looptest.Call(ctx, f.endpoint.Loops(), func(ctx context.Context) { reply, err = f.executor.Execute(ctx, command, request) })
	return reply, err
}

// run returns a view with a refusal too.
func (f *front) run(ctx context.Context, command *partition.Command, ledger int, o order) (v view, refused bool, err error) {
	began := time.Now()
	o.Emit = f.c.Outbox && command == writeLedger
	reply, err := f.execute(ctx, command, partition.Request{Key: ledgerKey(ledger), Args: wire.Marshal(o)})
	if took := time.Since(began); took > maxGap {
		f.c.violation("answers in time", "%s took %v", command.Name, took)
	}
	if rpc.CodeOf(err) == rpc.Invalid {
		f.c.violation("no internal error", "%s: %v", command.Name, err)
	}
	refusal, refused := errors.AsType[*partition.Refusal](err)
	if refused {
		reply, err = []byte(refusal.Detail), nil
	}
	if err == nil {
		err = wire.Unmarshal(reply, &v)
	}
	return v, refused, err
}

func (f *front) read(ctx context.Context, ledger int, o order) (view, error) {
	a := f.c.history.beginRead(ledger)
	v, _, err := f.run(ctx, readLedger, ledger, o)
	if err == nil {
		f.c.history.observe(a, v)
		f.c.count("reads", 1)
	}
	return v, err
}

func (f *front) write(ctx context.Context, ledger int, o order) (view, error) {
	h := &f.c.history
	a := h.beginWrite(ledger)
	o.Write = a.write
	if o.BlobBytes > 0 {
		o.Blob = a.write
	}
	if caller, ok := partition.CallerOf(ctx).(*caller); ok {
		defer time.AfterFunc(time.Until(caller.writesEnd()), func() { h.over(a) }).Stop()
	}
	v, refused, err := f.run(ctx, writeLedger, ledger, o)
	switch {
	case refused:
		h.notApplied(a)
		h.observe(a, v)
		f.c.count("writes refused", 1)
	case err == nil:
		h.acknowledged(a, v)
		f.c.count("writes acknowledged", 1)
	case rpc.NotApplied(err):
		h.notApplied(a)
		f.c.count("writes not applied", 1)
	default:
		if _, routed := f.executor.(*router.Router); routed {
			h.over(a)
		}
		f.c.count("writes of unknown outcome", 1)
	}
	return v, err
}

// readBlob reads the blob of one entry straight from its extent. The view was
// asked for at the given time, and the extent must outlast that by HoldDuration.
func (f *front) readBlob(ctx context.Context, v view, index int, asked time.Time) error {
	span := v.Spans[index]
	data, err := f.streams.Read(ctx, nil, span, 0, span.Length)
	switch code := rpc.CodeOf(err); {
	case err == nil && !bytes.Equal(data, blobContent(v.Entries[index].Blob, int(span.Length))):
		f.c.violation("right bytes", "the blob of %+v at %+v has other bytes", v.Entries[index], span)
	case err == nil:
		f.c.count("blobs read", 1)
	case code == rpc.Corrupt, code == rpc.NotFound && time.Since(asked) < stream.HoldDuration:
		f.c.violation("blobs stay", "the blob of %+v at %+v: %v", v.Entries[index], span, err)
	}
	return err
}

// readWhole reads a ledger and all its blobs.
func (f *front) readWhole(ledger int) (view, error) {
	asked := time.Now()
	v, err := f.read(f.c.ctx, ledger, order{Locate: true})
	for i := 0; err == nil && i < len(v.Entries); i++ {
		if v.Entries[i].Blob != 0 {
			err = f.readBlob(f.c.ctx, v, i, asked)
		}
	}
	return v, err
}

func (c *cluster) mustWrite(ledger int) view { return c.mustWriteWith(ledger, order{}) }

func (c *cluster) mustWriteWith(ledger int, o order) (v view) {
	c.await("writes resume", maxGap, func() (err error) {
		v, err = c.operator.write(c.ctx, ledger, o)
		return err
	})
	return v
}

func (c *cluster) mustRead(ledger int) (v view) {
	c.await("reads resume", maxGap, func() (err error) {
		v, err = c.operator.readWhole(ledger)
		return err
	})
	return v
}
