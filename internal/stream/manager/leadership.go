package manager

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
)

// maxEvents is how many announcements are kept for Status.
const maxEvents = 200

// leadership is what all parts of a Manager share for one term: the lock, the clock, and the
// ways to make changes durable and to reach nodes.
type leadership struct {
	// These are set before the term's work begins, and never change.
	term     coordinator.Term // It is the mirror, so nothing is acted on that the extent nodes could not rebuild.
	mirror   *mirror.Mirror
	endpoint *rpc.Endpoint
	shutOut  func(id string) bool
	noMirror bool
	log      *slog.Logger

	// mu guards the fields below, the metadata, and the fields of every part. There is one lock because
	// changes must reach the term in the order in which they were made. It is never held across I/O.
	// A method that uses those fields and does not take mu itself needs its caller to hold it.
	mu     sync.Mutex
	now    time.Duration // The ticks so far, which make a clock that stops while the manager does.
	random *rand.Rand
	events []stream.Event
}

func (l *leadership) locked(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

// decide runs step under the lock, and returns once all that it saw or changed
// is durable and mirrored. A refusal need only be durable: a deposed manager's may be false.
func (l *leadership) decide(ctx context.Context, step func() error) (err error) {
	l.locked(func() { err = step() })
	if err != nil {
		return cmp.Or(l.mirror.Term.Sync(ctx), err)
	}
	return l.term.Sync(ctx)
}

// consult is decide for a step that changes nothing stored, and whose answer no write builds on. It does
// not wait for the mirror, so reads and operators are served at once while no node can write.
func (l *leadership) consult(ctx context.Context, step func() error) (err error) {
	l.locked(func() { err = step() })
	return cmp.Or(l.mirror.Term.Sync(ctx), err)
}

// due lists up to limit of the extents whose time in schedule has come.
func (l *leadership) due(schedule map[*extent]time.Duration, limit int) (extents []*extent) {
	for e, at := range schedule {
		if at <= l.now {
			extents = append(extents, e)
			if len(extents) == limit {
				break
			}
		}
	}
	sortExtents(extents)
	return extents
}

// awaitMirror reports false if the term ends before the mirror has all changes so far.
func (l *leadership) awaitMirror() bool {
	ctx := l.term.Context()
	for l.term.Sync(ctx) != nil && ctx.Err() == nil {
	}
	return ctx.Err() == nil
}

// outwaitMirror is a Sync that waits as long for slow disks as the making of an extent does.
func (l *leadership) outwaitMirror(ctx context.Context) error {
	for began := time.Now(); ; {
		if err := l.term.Sync(ctx); err == nil || ctx.Err() != nil || l.term.Context().Err() != nil || time.Since(began) >= createTimeout {
			return err
		}
	}
}

// announce tells the operator, in the log and in Status.
func (l *leadership) announce(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	l.log.Info(text)
	if len(l.events) == maxEvents {
		l.events = slices.Delete(l.events, 0, 1)
	}
	l.events = append(l.events, stream.Event{Time: time.Now(), Text: text})
}

func (l *leadership) peer(n *node) *rpc.Peer { return n.Peer(l.endpoint) }

// eject makes a node a second choice for a while.
func (l *leadership) eject(n *node) { n.ejectedUntil = l.now + ejectDuration }

// noteFailure follows a command that failed, and that may be carried out later.
func (l *leadership) noteFailure(n *node, err error) {
	l.eject(n)
	if !rpc.NotApplied(err) {
		n.quietAt, n.inventoryAt = never, min(n.inventoryAt, n.ejectedUntil)
	}
}

// forgottenBelow bounds the IDs of extents whose records may have been lost in a
// forced recovery of the coordinators. It is 0 if there has been none.
func (l *leadership) forgottenBelow() stream.ExtentID {
	return stream.ExtentID(l.term.Epoch().RecoveryBase())
}
