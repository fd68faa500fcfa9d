package httpd

import (
	"context"

	"strake/internal/admission"
)

// Transfer is a long upload or download. Its client sets its pace, so it claims memory for one part at a time,
// and its parts shrink as more transfers are under way. Any goroutine may use it.
type Transfer struct {
	server   *Server
	exchange *Exchange
	work     admission.Work
}

// BeginTransfer counts the request among the long transfers, until End.
func (x *Exchange) BeginTransfer() *Transfer {
	x.server.longTransfers.Add(1)
	t := &Transfer{server: x.server, exchange: x, work: x.memory(0)}
	t.work.Size = admission.Huge // However small its parts are.
	return t
}

// CountAnswer refuses a long download that would leave its tenant's small requests no place.
// Only the handler may call it, before it answers.
func (t *Transfer) CountAnswer(bytes int64) error {
	if bytes <= SmallRequestBytes {
		return nil
	}
	return t.exchange.takePlace(admission.Huge)
}

// End follows BeginTransfer, once. It releases no permit.
func (t *Transfer) End() { t.server.longTransfers.Add(-1) }

// FairBytes is how much each long transfer may hold now, for all of them together to hold half of their pool.
func (t *Transfer) FairBytes() int64 {
	return t.server.transfers.Size() / 2 / max(1, t.server.longTransfers.Load())
}

// Acquire waits for the memory of a part, until ctx ends or the client leaves.
func (t *Transfer) Acquire(ctx context.Context, bytes int64) (admission.Permit, error) {
	return t.server.transfers.Acquire(ctx, t.costing(bytes))
}

// AcquireIfFree is Acquire without the wait.
func (t *Transfer) AcquireIfFree(bytes int64) (admission.Permit, bool) {
	return t.server.transfers.AcquireIfFree(t.costing(bytes))
}

func (t *Transfer) costing(bytes int64) admission.Work {
	work := t.work
	work.Cost = bytes
	return work
}
