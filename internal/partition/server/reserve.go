package server

import (
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// ask is a job whose body has yet to be sent.
type ask job

// receiveReserve answers when a request's body may be sent, or as soon as it is clear that it would fail.
func (s *Server) receiveReserve(call rpc.Call, body []byte) {
	request := wire.NewReader(call.Keep(body))
	bytes, timeout := int(min(request.Uint(), rpc.MaxBodyBytes)), time.Duration(request.Int())
	j, now := &job{call: call}, s.clock.Uptime()
	demand, err := j.decode(s, request.Rest(), now)
	if err != nil {
		call.Fail(err)
		return
	}
	j.claim, j.takesCredit = j.request.Claim(now, now+timeout), true
	j.claim.Size, j.claim.Asks = bytes, true
	j.enterBudget((*ask)(j), demand)
}

func (a *ask) CreditDecided() {
	j := (*job)(a)
	var err error
	switch {
	case !j.claim.IsAdmitted():
		err = errExpired
	case j.r.life.state() != partition.Opening:
		err = j.r.checkReady(j)
	default: // The body may come, and wait here for as long as small requests do.
		err = j.r.queue.checkOpening()
	}
	if err != nil {
		j.fail(err)
		return
	}
	id, grant := j.r.server.credit.Reserve(&j.claim)
	j.call.WithCredit(uint64(grant)).Reply(wire.AppendUint(nil, uint64(id)))
}

func (s *Server) receiveCancel(call rpc.Call, body []byte) {
	request := wire.NewReader(body)
	s.cancel(partition.Reservation(request.Uint()))
	call.Reply(nil)
}

// cancel frees a reservation, unless it has been used or freed already.
func (s *Server) cancel(id partition.Reservation) {
	if id != 0 {
		s.credit.Cancel(id)
	}
}
