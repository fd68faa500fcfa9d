package httpd

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/wait"
)

const (
	// requestCost is about what a front-end spends on a small request. A byte of a transfer costs a nanosecond.
	requestCost = 40 * time.Microsecond

	// A transfer waits for its turn at a processor after each sliceBytes.
	sliceBytes = 256 << 10
)

// claims are what a request holds until its answer has gone, and who pays for it.
type claims struct {
	account             string // Empty until its signature has been found good.
	queuedAs            string // The tenant as which it had its turn at a processor. Empty until then.
	counted, overShare  bool
	shed                bool // It was refused a processor, and so has waited long enough to be told at once.
	holds               []admission.Permit
	place               admission.Permit // Among the requests in flight.
	transfer, forwarded admission.Permit
	transferBytes       int64
	group, flow         uint64 // Hashes of its range and its partition key, or zero.
	waited              time.Duration
	queuedFor           time.Duration // From its arrival until its turn at a processor, if it had to wait for that.
}

// keep notes a hold, unless there was none to be had.
func (c *claims) keep(hold admission.Permit, err error) error {
	if err == nil {
		c.holds = append(c.holds, hold)
	}
	return err
}

func (c *claims) release() {
	for i := range c.holds {
		c.holds[i].Release()
	}
	c.place.Release()
	c.releaseTransfer()
	c.forwarded.Release()
}

func (c *claims) releaseTransfer() {
	c.transfer.Release()
	c.transferBytes = 0
}

// Identify says that the request is the account's. Until then it is anonymous, so that callers without a
// credential cannot spend the share of the account whose public blobs they read. It comes before any claim.
func (x *Exchange) Identify(account string) {
	if c := &x.claims; !c.counted {
		c.account = account
		x.Reservation().open(x.server.answers, x.bulk(0))
		x.conn.member.Identify(account)
	}
}

func (x *Exchange) tenant() string { return cmp.Or(x.claims.account, admission.Anonymous) }

// CountInFlight refuses a request that would leave other tenants too few connections.
func (x *Exchange) CountInFlight() error {
	switch {
	case x.claims.counted:
		return nil
	case x.ContentLength < 0: // It may be of any size.
		return x.takePlace(admission.Medium)
	case x.ContentLength > SmallRequestBytes: // It may last for hours, so it must also leave places to its own tenant's small requests.
		return x.takePlace(admission.Huge)
	}
	return x.takePlace(admission.Small)
}

func (x *Exchange) takePlace(size admission.SizeClass) (err error) {
	c := &x.claims
	c.place.Release()
	c.place, err = x.server.requests.TryAcquire(admission.Work{Class: admission.Request, Tenant: x.tenant(), Size: size, Cost: 1})
	c.counted, c.overShare = err == nil, err != nil
	return err
}

// claimLongHead charges a head that outgrows its buffer to whoever has used the connection before.
func (x *Exchange) claimLongHead() error {
	work := admission.Work{Class: admission.Request, Tenant: x.conn.member.Tenant(), Cost: 2 * MaxHeadBytes}
	if len(x.claims.holds) > 0 || work.Tenant == admission.Anonymous {
		return nil
	}
	return x.claims.keep(x.server.heads.TryAcquire(work))
}

// Reserve makes the memory for a transfer's buffers at least so much in all. It waits its turn until ctx ends or the
// client leaves. It gives up a smaller claim first, or a crowd could each hold a part and wait for the rest.
func (x *Exchange) Reserve(ctx context.Context, bytes int64) (err error) {
	c := &x.claims
	if bytes <= c.transferBytes {
		return nil
	}
	c.releaseTransfer()
	defer x.noteAdmission(time.Now())
	if c.transfer, err = x.server.transfers.Acquire(ctx, x.memory(bytes)); err == nil {
		c.transferBytes = bytes
	}
	return err
}

// ReserveIfFree is Reserve without the wait, and reports whether the request has that much.
func (x *Exchange) ReserveIfFree(bytes int64) (ok bool) {
	c := &x.claims
	if bytes <= c.transferBytes {
		return true
	}
	c.releaseTransfer()
	if c.transfer, ok = x.server.transfers.AcquireIfFree(x.memory(bytes)); ok {
		c.transferBytes = bytes
	}
	return ok
}

// ReserveToForward claims memory for what a body becomes on its way to its owner, until the answer is ready.
// It waits its turn until ctx ends or the client leaves. No client sets the pace of those that it waits for.
func (x *Exchange) ReserveToForward(ctx context.Context, bytes int64) (err error) {
	x.claims.forwarded.Release()
	defer x.noteAdmission(time.Now())
	x.claims.forwarded, err = x.server.forwarded.Acquire(ctx, x.memory(bytes))
	return err
}

// noteAdmission counts a wait that began at the given time, and ends now.
func (x *Exchange) noteAdmission(began time.Time) { x.claims.waited += time.Since(began) }

// bulk gives each connection's transfer its own turn.
func (x *Exchange) bulk(bytes int64) admission.Work {
	return admission.Work{Class: admission.Bulk, Tenant: x.tenant(), Group: x.conn.id, Size: admission.SizeClassOf(bytes), Cost: bytes, Abandoned: x.conn.caller.Leaving()}
}

// TakeTurnsAs has the request's later waits for memory take turns by range, and then by partition key.
// So a crowd on one of them, which may hold its memory for seconds, is only one turn ahead of any other.
func (x *Exchange) TakeTurnsAs(rangeStart []byte, key string) {
	x.claims.group, x.claims.flow = xxhash.Sum64(rangeStart), xxhash.Sum64String(key)
}

// memory is a claim for buffers. Requests that have named no range count as one, in which each connection has its own turn.
func (x *Exchange) memory(bytes int64) admission.Work {
	work := x.bulk(bytes)
	work.Group, work.Flow = x.claims.group, cmp.Or(x.claims.flow, x.conn.id)
	return work
}

// ReachableByPeers reports whether the connection's last signed request was the account's. If this one claims to be
// too, it may be admitted as such before its signature has been checked, which makes a refusal cheaper.
func (x *Exchange) ReachableByPeers(account string) bool { return x.conn.member.Tenant() == account }

// Admit waits for the request's turn at a processor, unless it has had one. The tenant is the one
// given, or else the request's own. Requests that name the same flow take one turn between them.
func (x *Exchange) Admit(tenant, flow string) error {
	if x.claims.queuedAs != "" {
		return nil
	}
	x.claims.queuedAs = cmp.Or(tenant, x.tenant())
	cost := requestCost + time.Duration(min(max(x.ContentLength, 0), sliceBytes))
	refusals := x.conn.refusals
	x.conn.refusals = 0
	if x.server.controller.TryAdmit(admission.Request, cost) || !x.hasTimeToQueue() {
		return nil
	}
	work := admission.Work{Class: admission.Request, Tenant: x.claims.queuedAs, Flow: x.conn.id, Cost: int64(cost), Refusals: refusals, Abandoned: x.conn.caller.Leaving()}
	if flow != "" {
		work.Flow = xxhash.Sum64String(flow)
	}
	began, arrived := time.Now(), x.conn.caller.headArrived
	work.Deadline = x.server.controller.DeadlineAfter(arrived)
	err := x.server.controller.AdmitDuring(x.conn.caller.loopHandle, work)
	waited := time.Since(began)
	x.claims.waited += waited
	if err != nil {
		x.claims.shed, x.conn.refusals = true, max(refusals, refusals+1)
	} else {
		x.claims.queuedFor = began.Sub(arrived) + waited
	}
	return err
}

// noteIfWasted comes when the answer is ready.
func (x *Exchange) noteIfWasted() {
	if x.claims.queuedFor > 0 && wait.Closed(x.conn.caller.Leaving()) {
		x.server.controller.NoteWaste(x.claims.queuedFor)
	}
}

// hasTimeToQueue reports whether a wait for a processor, and then for the turn to be refused, would end within the time limit.
func (x *Exchange) hasTimeToQueue() bool { return time.Since(x.Began) < timeLimit/2 }

// PayForCommands waits for the tenant's turn at a processor, for a request that sends many more commands
// than its admission has covered. Any of the handler's goroutines may call it.
func (x *Exchange) PayForCommands(ctx context.Context, n int) error {
	cost := time.Duration(n) * requestCost
	if x.server.controller.TryAdmit(admission.Request, cost) {
		return nil
	}
	work := admission.Work{Class: admission.Bulk, Tenant: x.tenant(), Group: x.conn.id, Cost: int64(cost)}
	work.Deadline, _ = ctx.Deadline()
	return x.server.controller.AdmitDuring(loop.HandleOf(ctx), work)
}

// awaitTurnToAnswer keeps requests that were refused, for whatever reason, from taking more than
// their share by coming straight back.
func (x *Exchange) awaitTurnToAnswer(status int) {
	if status != http.StatusServiceUnavailable {
		_ = x.Admit("", "") // Either way it has waited.
		return
	}
	x.Reservation().close()
	x.claims.release()
	if !x.claims.shed && x.hasTimeToQueue() {
		x.server.controller.Refuse(x.conn.caller.loopHandle, cmp.Or(x.claims.queuedAs, x.tenant()), requestCost)
	}
}

// pace has a long transfer share the processors with everything else.
type pace struct {
	x     *Exchange // Nil for one that is not paced.
	moved int
}

func (p *pace) count(bytes int) {
	p.moved += bytes
	if p.moved >= sliceBytes && p.x != nil {
		p.x.conn.caller.loopHandle.Leave()
		work := p.x.bulk(0) // A tenant has one turn, whatever the sizes of its slices.
		work.Cost = int64(p.moved)
		defer p.x.noteAdmission(time.Now())
		_ = p.x.server.controller.Admit(context.Background(), work) // If its client has left, the transfer finds that out.
		p.moved = 0
	}
}
