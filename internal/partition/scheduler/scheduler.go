// Package scheduler is admission control at a range's owner. It decides which commands a server takes
// in, and when each of them runs. It knows nothing of what they do, and the server nothing of how it decides.
//
// Invariants:
//  1. The requests in hand, and the answers that long scans are gathering, fit a fixed amount of memory.
//  2. Small requests never wait for the memory of large ones.
//  3. A task is either run or refused, once.
package scheduler

import (
	"bytes"
	"context"
	"runtime"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	// However much memory there is, a pool is no larger than this. A server with a slow link would
	// otherwise take in more uploads than it could finish before their callers had left.
	maxPoolBytes = 64 << 20

	// What a command takes, besides a byte of memory and a nanosecond for each of its bytes.
	commandBytes = 4 << 10
	commandCost  = 20 * time.Microsecond

	// scanBytes is set aside for the answer of each long scan.
	scanBytes = 4 << 20
)

var (
	errOverloaded = rpc.Errorf(rpc.Busy, "this partition key or account is sending more than its server can carry")

	// errNoRoom has the router ask again: a few dozen uploads are no overload.
	errNoRoom = rpc.Errorf(rpc.Unavailable, "the server has too many large requests in hand")
)

// Scheduler admits one server's commands.
type Scheduler struct {
	controller               *admission.Controller
	commands, uploads, scans *admission.Pool
	reservations             reservations
	workers                  workers
}

// New makes a scheduler, each of whose pools has up to poolBytes.
func New(controller *admission.Controller, poolBytes int64) *Scheduler {
	poolBytes = min(poolBytes, maxPoolBytes)
	return &Scheduler{
		controller: controller,
		commands:   controller.NewPool("commands", poolBytes),
		uploads:    controller.NewPool("uploads", poolBytes),
		scans:      controller.NewPool("scans", min(poolBytes, int64(runtime.GOMAXPROCS(0)+2)*scanBytes)),
	}
}

// Close ends the goroutines that are kept for reuse. Tasks are still run.
func (s *Scheduler) Close() { s.workers.dismiss() }

// Task is a command that has been let in.
type Task interface {
	// Run is called on a goroutine of its own, and may block.
	Run()
	// Refuse is called in its place, and must not.
	Refuse(error)
}

// Ticket is a command's standing with the scheduler, from Enter to Leave.
type Ticket struct {
	scheduler *Scheduler
	task      Task

	key       []byte
	anonymous bool
	inRange   partition.RangeID
	size      int
	deadline  time.Time

	pool     *admission.Pool // Nil if its memory is only borrowed.
	scanning bool
}

func (s *Scheduler) newTicket(e *partition.Envelope, size int, deadline time.Time) Ticket {
	return Ticket{scheduler: s, key: e.Request.Key, anonymous: e.Request.Anonymous, inRange: e.Claim.Range, size: size, deadline: deadline}
}

// work says whose the command is. A range is a group, so that a hot one delays only itself.
func (t *Ticket) work(class admission.Class, cost int64) admission.Work {
	work := admission.Work{
		Class: class, Tenant: admission.Anonymous, Group: uint64(t.inRange), Flow: xxhash.Sum64(keys.Boundary(t.key)),
		Cost: cost, Deadline: t.deadline,
	}
	if !t.anonymous {
		tenant, _, _ := bytes.Cut(keys.Tenant(t.key), []byte{0}) // The cluster's own keys have no slash.
		work.Tenant = unique.Make(string(tenant)).Value()        // This does not allocate.
	}
	return work
}

func (t *Ticket) class() admission.Class {
	if t.size > partition.SmallRequestBytes {
		return admission.Bulk
	}
	return admission.Command
}

func (t *Ticket) bytes() int64 { return commandBytes + int64(t.size) }

// Enter takes a request's memory. The request is here already, so it cannot wait for that.
func (s *Scheduler) Enter(e *partition.Envelope, deadline time.Time) (Ticket, error) {
	t := s.newTicket(e, e.Request.Size(), deadline)
	refusal := errOverloaded
	if t.class() == admission.Bulk {
		t.pool, refusal = s.uploads, errNoRoom
		if _, reserved := s.reservations.take(e.Reservation); reserved { // It was made for this very request.
			return t, nil
		}
	} else if s.commands.Borrow(t.bytes()) {
		return t, nil
	} else {
		t.pool = s.commands
	}
	if !t.pool.TryAcquire(t.work(t.class(), t.bytes())) {
		return Ticket{}, refusal
	}
	return t, nil
}

// Start has task run when a processor is free and it is its turn. It never blocks.
func (t *Ticket) Start(task Task) {
	t.task = task
	cost, controller := commandCost+time.Duration(t.size), t.scheduler.controller
	if t.class() == admission.Command && controller.TryAdmit(admission.Command, cost) {
		t.Admitted(nil)
	} else {
		controller.Submit(t.work(t.class(), int64(cost)), t)
	}
}

// Admitted implements admission.Waiter.
func (t *Ticket) Admitted(err error) {
	if err != nil {
		t.task.Refuse(errOverloaded)
	} else {
		t.scheduler.workers.run(t.task)
	}
}

// ReserveAnswer waits for memory for the answer of a long scan, unless it has that already.
func (t *Ticket) ReserveAnswer(ctx context.Context) error {
	if t.scanning {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, t.deadline)
	defer cancel()
	if t.scanning = t.scheduler.scans.Acquire(ctx, t.work(admission.Bulk, scanBytes)) == nil; !t.scanning {
		return errOverloaded
	}
	return nil
}

// Yield waits for a scan's next turn, and is told how long the last one took. The scan must hold no lock.
func (t *Ticket) Yield(ctx context.Context, took time.Duration) error {
	if t.scheduler.controller.Admit(ctx, t.work(admission.Bulk, int64(took))) == admission.ErrOverloaded {
		return errOverloaded
	}
	return nil
}

// Leave gives back all that the command holds, when it is answered.
func (t *Ticket) Leave() {
	if t.pool == nil {
		t.scheduler.commands.Repay(t.bytes())
	} else {
		t.pool.Release(t.work(t.class(), t.bytes()))
	}
	if t.scanning {
		t.scheduler.scans.Release(t.work(admission.Bulk, scanBytes))
	}
}
