package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

var errNoMemoryToStandBy = errors.New("the memory is needed for ranges that are being served")

// standby is a range that this server may soon be given, because it is to be moved, or made by a split, or its owner seems to have stopped. It
// has the checkpoint restored and the log replayed, so that a takeover has little left to do. It
// holds no assignment, and nothing can reach it until it is adopted.
type standby struct {
	r     *Range
	bytes atomic.Int64 // Of its memtable.

	stop    context.CancelFunc
	stopped chan struct{}
	preview *client.Preview // Set before stopped is closed, unless the replay came to nothing.
}

// standBy is partition.StandBy.
func (s *Server) standBy(ctx context.Context, request partition.OpenRequest) (rpc.None, error) {
	if err := s.checkManager(request.Manager); err != nil {
		return rpc.None{}, err
	}
	if s.isOverloaded() {
		return rpc.None{}, rpc.Errorf(rpc.Busy, "%s has no processor to spare", s.config.Self.ID)
	}
	if b := s.standbyFor(request.Range, request.Set); b != nil {
		if _, stopped := wait.Within(ctx, b.stopped, partition.StandbyLife); !stopped || b.preview == nil {
			return rpc.None{}, rpc.Errorf(rpc.Unavailable, "%s has not replayed the log of range %d", s.config.Self.ID, request.Range.ID)
		}
	}
	return rpc.None{}, nil
}

// standbyFor starts a standby, unless there is one. It returns nil if the assignment has been opened. Parent is nil except for a part of a split.
func (s *Server) standbyFor(assigned partition.Range, parent *stream.SetState) *standby {
	assignment := assigned.Assignment()
	s.mu.Lock()
	defer s.mu.Unlock()
	if assignment.Epoch <= s.opened[assignment.Range] || s.standbys[assignment] != nil {
		return s.standbys[assignment]
	}
	b := &standby{r: newRange(s, assigned), stopped: make(chan struct{})}
	var ctx context.Context
	ctx, b.stop = context.WithCancel(b.r.life.ctx)
	s.standbys[assignment] = b
	go b.run(ctx, parent)
	time.AfterFunc(partition.StandbyLife, func() { s.dismiss(b) })
	return b
}

// dismiss frees a standby, unless it has been adopted.
func (s *Server) dismiss(b *standby) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.standbys[b.r.assignment] == b {
		delete(s.standbys, b.r.assignment)
		b.r.life.end(rpc.Errorf(rpc.NotOwner, "it was not given the range"))
	}
}

func (s *Server) standbyBytes() (sum int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.standbys {
		sum += b.bytes.Load()
	}
	return sum
}

func (b *standby) run(ctx context.Context, parent *stream.SetState) {
	defer close(b.stopped)
	r := b.r
	preview, err := r.server.config.Streams.Preview(ctx, r.owner(), r.share(), parent)
	if err == nil {
		err = r.restore(preview.Roots)
	}
	if err == nil {
		go r.Tree.Warm(ctx) // The takeover tries again, and reports any failure.
		err = preview.Replay(r.commits.lastApplied(), b.replay)
	}
	if err != nil {
		r.logger.Debug("could not stand by for a range", "error", err)
		return
	}
	b.preview = preview
}

func (b *standby) replay(encoded []byte) error {
	if b.r.server.shared.IsTight() {
		return errNoMemoryToStandBy
	}
	b.bytes.Add(int64(len(encoded)))
	return b.r.replay(encoded)
}

// finish stops the standby's work, and returns its preview if that is of any use. The standby may be nil.
func (b *standby) finish() *client.Preview {
	if b == nil {
		return nil
	}
	b.stop()
	<-b.stopped
	return b.preview
}
