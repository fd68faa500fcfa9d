package frontend

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/admission"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/trace"
)

// maxLoopFootprint bounds the replies that a loop makes into answers. A goroutine takes a longer page.
const maxLoopFootprint = 384 << 10

// errNoMemory is a 503 to the client, and "not applied" to the layers in between.
var errNoMemory = errors.Join(admission.ErrOverloaded, rpc.Errorf(rpc.Busy, "there is no memory for the reply"))

// replySizes are the memory that similar commands have needed lately. While memory is plentiful a request
// starts with that much, and so asks its owner only once.
type replySizes [1 << 14]atomic.Int64

// of gives each command of a tenant some places of its own, among which its keys are spread.
func (s *replySizes) of(command *partition.Command, request *partition.Request) *atomic.Int64 {
	const places = 32
	at := xxhash.Sum64(keys.Tenant(request.Key)) + places*uint64(command.Op) + xxhash.Sum64(keys.Boundary(request.Key))%places
	if request.Anonymous {
		at = ^at
	}
	return &s[at%uint64(len(s))]
}

// replyRoom keeps a command from bringing a reply that its request has no memory for. The owner is told how much there is. If that is
// too little it applies nothing and says how much is needed, and the request waits for that and asks again. The zero value sets no limit.
type replyRoom struct {
	memory *httpd.Reservation
	lately *atomic.Int64
	before int // What memory held before the command.
}

func (s *replySizes) makeRoom(state *rest.State, command *partition.Command, request *partition.Request) replyRoom {
	if command.Footprint == nil || state == nil || state.Memory == nil {
		return replyRoom{}
	}
	r := replyRoom{state.Memory, s.of(command, request), state.Memory.Bytes()}
	request.ReplyLimit = max(max(r.before, httpd.SmallAnswerBytes)-request.Kept, 1) // Zero would be no limit.
	if usual := int(r.lately.Load()); usual > request.ReplyLimit && r.memory.Expect(request.Kept+withSlack(usual)) {
		request.ReplyLimit = withSlack(usual)
	}
	return r
}

func (r *replyRoom) grow(ctx context.Context, state *rest.State, request *partition.Request, needed int) error {
	request.ReplyLimit = withSlack(needed)
	if r.memory.Grow(request.Kept + request.ReplyLimit) {
		return nil
	}
	// The owner's guesses get there in steps. Were a crowd to take them side by side, none would finish in time.
	needed = max(needed, int(r.lately.Load()))
	r.lately.Store(int64(needed))
	request.ReplyLimit = withSlack(needed)
	if request.Kept > 0 {
		return errNoMemory
	}
	defer state.Trace.AddSince(trace.Admission, time.Now())
	if err := r.memory.Reserve(ctx, request.ReplyLimit); err != nil {
		return errors.Join(errNoMemory, err)
	}
	return nil
}

// settle gives back what the reply does not need. Kept is as in partition.Request.
func (r *replyRoom) settle(state *rest.State, command *partition.Command, kept int, reply []byte, err error) {
	if r.memory == nil {
		return
	}
	needed := 0
	if err == nil {
		needed = command.Footprint(reply)
		learn(r.lately, needed)
		r.memory.Cover(needed) // From now on the reservation is in use, and is not given up for a wait.
	}
	if needed > maxLoopFootprint {
		state.LoopHandle().Leave()
	}
	r.memory.Keep(max(r.before, kept+needed))
}

// learn remembers a large reply at once, and forgets it slowly.
func learn(lately *atomic.Int64, needed int) {
	const forgottenShare = 16
	if usual := int(lately.Load()); max(usual, needed) > httpd.SmallAnswerBytes {
		lately.Store(int64(max(needed, usual-usual/forgottenShare)))
	}
}

// withSlack allows for a reply that is a little longer than the last.
func withSlack(bytes int) int { return bytes + bytes/8 }
