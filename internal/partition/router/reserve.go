package router

import (
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// reserve waits for a large request's turn at its owner. Hundreds of routers that sent such bodies
// unasked would fill the owner's link, and the appends that were to make
// room would wait behind them. It applies nothing, so it never fails with rpc.Unknown.
func (r *Router) reserve(e *execution) (partition.Reservation, error) {
	if _, err := r.setLife(e); err != nil {
		return 0, err
	}
	l, ask := e.route.link, e.envelope
	c, w := r.callFor(e, lacksAnswer), l.way.Load()
	ask.Request.Args, ask.Demand = nil, e.depart(c, r.id)
	c.head = wire.AppendInt(wire.AppendUint(c.head[:0], uint64(e.envelope.Request.Size())), int64(e.timeLeft()))
	c.head = ask.AppendHead(c.head)
	w.send(partition.Reserve, 0, c.head, nil, c.done)
	o, answered := r.await(c, e, w)
	if answered {
		r.release(c)
	} else {
		go cancelWhenGranted(l, c)
	}
	e.hear(w, &o)
	switch rpc.CodeOf(o.err) {
	case rpc.Unreachable:
		r.doubt(e.route)
		r.probeLink(l)
	case rpc.Expired:
		r.refreshClock(l) // As in afterFailure.
	case rpc.Unknown:
		return 0, rpc.Errorf(rpc.Unavailable, "%v", o.err)
	}
	return reservationIn(o), o.err
}

func reservationIn(o outcome) partition.Reservation {
	answer := wire.NewReader(o.answer)
	return partition.Reservation(answer.Uint())
}

// cancelWhenGranted is for a request that has left while it waited for its turn. The owner answers by the request's deadline.
func cancelWhenGranted(l *link, c *call) {
	for c.lacks(lacksAnswer) {
		<-c.woken
	}
	cancel(l, reservationIn(c.outcome))
}

// cancel frees a reservation that will not be used. If this is lost, the reservation expires.
func cancel(l *link, id partition.Reservation) {
	if id != 0 {
		l.way.Load().send(partition.CancelReservation, 0, wire.AppendUint(nil, uint64(id)), nil, func(rpc.Reply, error) {})
	}
}
