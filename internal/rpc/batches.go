package rpc

import (
	"sync"
	"time"

	"strake/internal/wire"
)

// A procedure that is called more than busyCalls times in busyPeriod has its calls wait for up to gatherTime, and so share
// the waking of threads. That costs more than a heartbeat's own work.
const busyCalls, busyPeriod, gatherTime = 100, 100 * time.Millisecond, 2 * time.Millisecond

// Exchange is one call of a batch. The server fills in Response or Err.
type Exchange[Request, Response any] struct {
	Request  Request
	Response Response
	Err      error

	call Call
}

// ServeInBatches answers the procedure on e, with one goroutine for all the calls that arrive together. It suits frequent
// calls that need nothing but a lock, which serve then takes once. A batch does not wait for those before it.
func (p Procedure[Request, Response]) ServeInBatches(e *Endpoint, serve func([]Exchange[Request, Response])) {
	b := &batcher[Request, Response]{name: p.Name, serve: serve}
	e.Handle(Method(p), b.receive)
}

type keptCall struct {
	call Call
	body []byte
}

type batcher[Request, Response any] struct {
	name   string
	serve  func([]Exchange[Request, Response])
	inHand callsInHand

	mu            sync.Mutex
	gathered      []keptCall // If there are any, a call of serveGathered is on its way.
	periodBegan   time.Time
	callsInPeriod int
	busyUntil     time.Time
}

func (b *batcher[Request, Response]) receive(call Call, body []byte) {
	if err := b.inHand.admit(b.name, body); err != nil {
		call.Fail(err)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gathered = append(b.gathered, keptCall{call, call.Keep(body)})
	isBusy := b.countLocked(time.Now())
	switch {
	case len(b.gathered) > 1:
	case isBusy:
		time.AfterFunc(gatherTime, b.serveGathered)
	default:
		go b.serveGathered()
	}
}

func (b *batcher[Request, Response]) countLocked(now time.Time) (isBusy bool) {
	if now.Sub(b.periodBegan) >= busyPeriod {
		b.periodBegan, b.callsInPeriod = now, 0
	}
	b.callsInPeriod++
	if b.callsInPeriod > busyCalls {
		b.busyUntil = now.Add(busyPeriod)
	}
	return now.Before(b.busyUntil)
}

func (b *batcher[Request, Response]) serveGathered() {
	growStack()
	b.mu.Lock()
	calls := b.gathered
	b.gathered = nil
	b.mu.Unlock()

	batch, decoded := make([]Exchange[Request, Response], len(calls)), 0
	for _, kept := range calls {
		batch[decoded] = Exchange[Request, Response]{call: kept.call}
		if err := wire.Unmarshal(kept.body, &batch[decoded].Request); err != nil {
			kept.call.Fail(Errorf(Invalid, "%s: %v", b.name, err))
		} else {
			decoded++
		}
	}
	b.serve(batch[:decoded])
	for i := range decoded {
		if x := &batch[i]; x.Err != nil {
			x.call.Fail(x.Err)
		} else {
			x.call.Reply(wire.Marshal(&x.Response))
		}
	}
	for _, kept := range calls {
		b.inHand.release(kept.body)
	}
}
