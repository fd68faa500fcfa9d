package httpd

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/admission"
	"strake/internal/partition"
)

const (
	// requestCost is about what a front-end spends on a small request. A byte of a transfer costs a nanosecond.
	requestCost = 40 * time.Microsecond

	// A transfer waits for its turn at a processor after each sliceBytes.
	sliceBytes = 256 << 10
)

// claims are what a request holds until its answer has gone, and who pays for it.
type claims struct {
	account                      string // Empty until its signature has been found good.
	counted, borrowed, overShare bool
	admitted                     bool
	head, transfer               int64
	answer                       int64
	headTenant, queuedAs         string
}

// Identify says that the request is the account's. Until then it is anonymous, so that callers without a
// credential cannot spend the share of the account whose public blobs they read. It comes before any claim.
func (x *Exchange) Identify(account string) {
	if c := &x.claims; !c.counted {
		c.account = account
		x.conn.caller.identified.Store(true)
		x.conn.member.Identify(account)
	}
}

func (x *Exchange) tenant() string { return cmp.Or(x.claims.account, admission.Anonymous) }

func (x *Exchange) work(class admission.Class, cost int64) admission.Work {
	return admission.Work{Class: class, Tenant: x.tenant(), Cost: cost}
}

// CountInFlight refuses a request that would leave other tenants too few connections.
func (x *Exchange) CountInFlight() error {
	c := &x.claims
	if !c.counted {
		c.borrowed = x.server.requests.Borrow(1)
		c.counted = c.borrowed || x.server.requests.TryAcquire(x.work(admission.Request, 1))
	}
	if c.overShare = !c.counted; c.overShare {
		return admission.ErrOverloaded
	}
	return nil
}

// claimLongHead charges a head that outgrows its buffer to whoever has used the connection before.
func (x *Exchange) claimLongHead() error {
	work := admission.Work{Class: admission.Request, Tenant: x.conn.member.Tenant(), Cost: 2 * MaxHeadBytes}
	if x.claims.head > 0 || work.Tenant == admission.Anonymous {
		return nil
	}
	if !x.server.answers.TryAcquire(work) {
		return admission.ErrOverloaded
	}
	x.claims.head, x.claims.headTenant = work.Cost, work.Tenant
	return nil
}

// Reserve claims memory for a transfer's buffers. It waits its turn until ctx ends or the client leaves.
func (x *Exchange) Reserve(ctx context.Context, bytes int64) error {
	return x.acquire(ctx, x.server.transfers, bytes, &x.claims.transfer)
}

// ReserveAnswer is Reserve for an answer of that size in all.
func (x *Exchange) ReserveAnswer(ctx context.Context, bytes int64) error {
	return x.acquire(ctx, x.server.answers, max(0, bytes-x.claims.answer), &x.claims.answer)
}

func (x *Exchange) acquire(ctx context.Context, pool *admission.Pool, bytes int64, held *int64) error {
	work := x.work(admission.Bulk, bytes)
	work.Group, work.Abandoned = x.conn.id, x.conn.caller.Leaving()
	err := pool.Acquire(ctx, work)
	if err == nil {
		*held += bytes
	}
	return err
}

// Cover is ReserveAnswer for an answer that is in memory already, and so cannot wait. It reports whether it could.
func (x *Exchange) Cover(bytes int64) bool {
	if bytes <= 2*SmallBodyBytes || bytes <= x.claims.answer {
		return true
	}
	covered := x.server.answers.TryAcquire(x.work(admission.Bulk, bytes-x.claims.answer))
	if covered {
		x.claims.answer = bytes
	}
	return covered
}

func (x *Exchange) release() {
	s, c := x.server, &x.claims
	if c.borrowed {
		s.requests.Repay(1)
	} else if c.counted {
		s.requests.Release(x.work(admission.Request, 1))
	}
	if c.head > 0 {
		s.answers.Release(admission.Work{Tenant: c.headTenant, Cost: c.head})
	}
	if c.transfer > 0 {
		s.transfers.Release(x.work(admission.Bulk, c.transfer))
	}
	if c.answer > 0 {
		s.answers.Release(x.work(admission.Bulk, c.answer))
	}
	c.counted, c.borrowed, c.head, c.transfer, c.answer = false, false, 0, 0, 0
}

// Vouched reports whether the connection's last signed request was the account's. If this one claims to be
// too, it may be admitted as such before its signature has been checked, which makes a refusal cheaper.
func (x *Exchange) Vouched(account string) bool { return x.conn.member.Tenant() == account }

// Admit waits for the request's turn at a processor, unless it has had one. The tenant is the one
// given, or else the request's own. Requests that name the same flow take one turn between them.
func (x *Exchange) Admit(tenant, flow string) error {
	if x.claims.admitted {
		return nil
	}
	x.claims.admitted = true
	cost := requestCost + time.Duration(min(max(x.ContentLength, 0), sliceBytes))
	if x.server.controller.TryAdmit(admission.Request, cost) {
		return nil
	}
	x.claims.queuedAs = cmp.Or(tenant, x.tenant())
	work := admission.Work{Class: admission.Request, Tenant: x.claims.queuedAs, Flow: x.conn.id, Cost: int64(cost)}
	if flow != "" {
		work.Flow = xxhash.Sum64String(flow)
	}
	return x.server.controller.Admit(context.Background(), work)
}

// IsAnonymous reports whether ctx was made for a request that has shown no credential.
func IsAnonymous(ctx context.Context) bool {
	c, _ := partition.CallerOf(ctx).(*caller)
	return c != nil && !c.identified.Load()
}

// awaitTurnToAnswer keeps requests that were refused, for whatever reason, from taking more than
// their share by coming straight back.
func (x *Exchange) awaitTurnToAnswer(status int) {
	busy := status == http.StatusServiceUnavailable
	if busy {
		x.release()
	}
	if (busy || x.Admit("", "") != nil) && time.Since(x.Began) < timeLimit/2 {
		x.server.refusals.Wait(cmp.Or(x.claims.queuedAs, x.tenant()))
	}
}

// pace has a long transfer share the processors with everything else.
type pace struct {
	x     *Exchange // Nil for one that is not paced.
	moved int
}

func (p *pace) count(bytes int) {
	if p.moved += bytes; p.moved >= sliceBytes && p.x != nil {
		work := p.x.work(admission.Bulk, int64(p.moved))
		work.Group, p.moved = p.x.conn.id, 0
		_ = p.x.server.controller.Admit(context.Background(), work) // Bulk work without a deadline is never refused.
	}
}
