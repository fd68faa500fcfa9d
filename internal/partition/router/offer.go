package router

import (
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// offersLastFor is how long large requests are offered first, once one has been turned away.
// It outlasts the request, so that the client's next try is offered too.
const offersLastFor = requestTimeout + 3*time.Second

// crowding remembers that some owner has turned a large request away, or not answered it. Hundreds
// of routers that kept sending it such bodies would fill its link, the appends that were to make
// room would wait behind them, and it would never recover. A router has one for all owners, since
// a needless offer costs only a round trip.
type crowding struct{ lastSeen atomic.Pointer[time.Time] }

func (c *crowding) note() {
	now := time.Now()
	c.lastSeen.Store(&now)
}

func (c *crowding) isRecent() bool {
	seen := c.lastSeen.Load()
	return seen != nil && time.Since(*seen) < offersLastFor
}

// attemptLarge spends a round trip on an offer only where there has been crowding.
func (r *Router) attemptLarge(e *execution, route *route) (answer []byte, err error) {
	if r.crowding.isRecent() {
		err = r.offer(e, route)
	}
	if err == nil {
		answer, err = r.send(e, route)
	}
	if code := rpc.CodeOf(err); code == rpc.Unavailable || code == rpc.Busy || code == rpc.Expired || code == rpc.Unknown {
		r.crowding.note()
	}
	return answer, err
}

// offer applies nothing, so it never fails with rpc.Unknown.
func (r *Router) offer(e *execution, route *route) error {
	envelope, _, err := r.envelope(e, route)
	if err != nil {
		return err
	}
	head := envelope.AppendHead(wire.AppendUint(nil, uint64(len(e.request.Body))))
	answered := make(chan error, 1)
	route.peer.Send(partition.Offer, head, nil, func(_ rpc.Reply, err error) { answered <- err })
	err = errTimedOut
	select {
	case err = <-answered:
	case <-route.superseded:
		err = errSuperseded
	case <-e.expired:
	case <-e.ctx.Done():
	}
	if rpc.CodeOf(err) == rpc.Unknown {
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return err
}
