package server

import (
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/partition/server/creditor"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wire"
)

const (
	// A server is saturated once a queue for credit has lasted this long.
	saturatedAfter = 150 * time.Millisecond

	// maxCreditBytes is half of the largest pool that the scheduler has for requests.
	maxCreditBytes = 32 << 20
)

var errTooManyWaiting = rpc.Errorf(rpc.Busy, "too many requests are waiting at the range's owner")

// queues describes the ranges whose requests wait for credit.
func (s *Server) queues() (queues []partition.RangeQueue) {
	saturated := false
	for id, r := range s.allRanges() {
		if q, exists := s.credit.Queue(r.accounts); exists && r.life.isServing() {
			queues = append(queues, partition.RangeQueue{Range: id, Lasted: q.Lasted, Delay: q.Delay, Bytes: q.Bytes, Offered: q.Offered, Served: q.Served})
			saturated = saturated || q.Lasted >= saturatedAfter
		}
	}
	s.saturated.Store(saturated)
	return queues
}

func (s *Server) receiveReceipt(call rpc.Call, body []byte) {
	request := wire.NewReader(body)
	s.credit.HearEcho(credit.Grant(request.Uint()))
	call.Reply(nil)
}

// awaitCredit has a job begin once it has credit. A sender that reports no demand takes none.
func (j *job) awaitCredit(demand credit.Demand, now time.Duration) {
	if demand.Router == 0 && j.reservation == 0 {
		j.begin()
		return
	}
	j.watch.Start(trace.Credit, now)
	j.claim, j.takesCredit = j.request.Claim(now, j.lapsesAt), true
	if j.r.server.credit.Redeem(j.reservation, &j.claim, demand) {
		j.begin()
	} else {
		j.enterBudget(j, demand)
	}
}

// enterBudget calls waiter once the job's claim is admitted or overdue. If too many wait, it fails the job instead.
func (j *job) enterBudget(waiter creditor.Waiter, demand credit.Demand) {
	j.claim.Waiter, j.claim.Local = waiter, j.call.Local()
	switch j.r.server.credit.Enter(&j.claim, &j.r.accounts[j.command.Class(j.claim.Size)], demand) {
	case credit.Admitted:
		j.watch.Relabel(trace.Owner)
		waiter.CreditDecided()
	case credit.Refused:
		j.fail(errTooManyWaiting)
	}
}

func (j *job) CreditDecided() {
	if j.claim.IsAdmitted() {
		j.begin()
	} else {
		j.fail(errExpired)
	}
}

// returnCredit is for a job that is about to be answered, with its reply or else with err.
func (j *job) returnCredit(err error) {
	if !j.takesCredit {
		return
	}
	outcome, code := credit.Failed, rpc.CodeOf(err)
	switch code {
	case rpc.OK:
		outcome = credit.Served
	case rpc.Busy:
		outcome = credit.Shed
	}
	now := j.r.server.clock.Uptime()
	j.watch.Enter(trace.Owner, now)
	j.watch.Explain(trace.Log, j.logTiming)
	grant := j.r.server.credit.Leave(&j.claim, outcome, len(j.reply), now)
	if j.r.surges.HoldsBack(now) {
		grant = grant.Least()
	}
	j.call = j.call.WithTiming(j.watch.Timing())
	// If the next request would fail too, the answer has no grant, and the router shuts its window.
	if err == nil || j.r.life.serves(j.command) && (code != rpc.Unavailable || j.hasRun || j.command.Effect == partition.Reads) {
		j.call = j.call.WithCredit(uint64(grant))
	}
}
