package blob

import (
	"net/http"

	"github.com/google/uuid"

	"strake/internal/frontend/auth"
	"strake/internal/object/blob"
)

const (
	minLeaseSeconds = 15
	maxLeaseSeconds = 60
	infiniteLease   = "-1"
)

func parseGUID(text string) (string, bool) {
	id, err := uuid.Parse(text)
	return id.String(), err == nil
}

// leaseRequest parses a request about a lease. The permission to delete allows
// only a break; anything else needs write.
func (c *call) leaseRequest(write auth.Need) blob.LeaseRequest {
	const action, id, proposed = "x-ms-lease-action", "x-ms-lease-id", "x-ms-proposed-lease-id"
	c.required(action)
	request := blob.LeaseRequest{ID: c.guid(id), Proposed: c.guid(proposed)}
	request.Action = blob.LeaseAction(c.choice(action,
		string(blob.Acquire), string(blob.Renew), string(blob.Change), string(blob.Release), string(blob.Break)))
	if request.Action != blob.Break {
		c.reject(c.grant.Allow(write, c.ref.Container.Name))
	}
	switch request.Action {
	case blob.Acquire:
		request.Seconds = c.leaseSeconds()
		if request.Proposed == "" {
			request.Proposed = uuid.NewString()
		}
	case blob.Change:
		c.required(id)
		c.required(proposed)
	case blob.Renew, blob.Release:
		c.required(id)
	case blob.Break:
		request.BreakPeriod = c.number("x-ms-lease-break-period")
		if request.BreakPeriod.Value > maxLeaseSeconds {
			c.rejectHeader("x-ms-lease-break-period")
		}
	}
	return request
}

func (c *call) leaseSeconds() int64 {
	const duration = "x-ms-lease-duration"
	if c.required(duration) == infiniteLease {
		return 0
	}
	seconds := c.number(duration).Value
	if seconds < minLeaseSeconds || seconds > maxLeaseSeconds {
		c.rejectHeader(duration)
	}
	return seconds
}

func (c *call) answerLease(action blob.LeaseAction, lease blob.Lease, modified, now blob.Ticks) {
	SetVersion(c.w, modified)
	switch action {
	case blob.Acquire:
		c.w.Status = http.StatusCreated
		c.w.SetHeader("x-ms-lease-id", lease.ID)
	case blob.Renew, blob.Change:
		c.w.SetHeader("x-ms-lease-id", lease.ID)
	case blob.Break:
		c.w.Status = http.StatusAccepted
		c.w.SetInt("x-ms-lease-time", lease.SecondsLeft(now))
	}
}

func (c *call) leaseBlob() error {
	request, k := c.leaseRequest(writeBlob), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	receipt, err := c.ref.Lease(c.r.Context(), request, k)
	c.answerLease(request.Action, receipt.Lease, receipt.Modified, receipt.Now)
	return err
}

func (c *call) leaseContainer() error {
	request, k := c.leaseRequest(changeContainer), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	s, err := c.ref.Container.Lease(c.r.Context(), request, k)
	c.answerLease(request.Action, s.Lease, s.Modified, s.Now)
	return err
}
