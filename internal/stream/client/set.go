package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// Set is this process's ownership of a stream set, for one epoch.
type Set struct {
	Share Share // It must be set before a log is replayed, if the set may share that.

	client       *Client
	owner        stream.Owner
	ctx          context.Context
	end          context.CancelCauseFunc
	commitWanted wait.Signal // There are seals or drops that should not wait for a commit.

	previewed  []replayedExtent // How far the log has been read before ReplayLog. See Resume.
	firstLog   *location        // What the manager allocated with the takeover, if anything.
	acquiredAt time.Duration    // In uptime.
	skipsGap   bool             // Set before the log is opened.
	firstLost  uint64           // Likewise, or zero. See EndLogBefore.

	replayPiece replayPiece // A replay makes one read at a time.
	sifting     sifting

	releasing      atomic.Bool
	successorUntil atomic.Int64 // In uptime. See ExpectSuccessor.
	replayed       atomic.Int64
	replayedStored atomic.Int64  // The same, before it was decompressed.
	dropCount      atomic.Uint64 // See Drops.
	wantedKey      atomic.Uint64 // See Outdate.

	turn     wait.Slots   // Held for the whole of a commit.
	sequence uint64       // Guarded by turn.
	stuckAt  atomic.Int64 // The uptime from which the commit that is under way counts as stuck, or zero.

	mu          sync.Mutex
	listed      map[stream.ExtentID]stream.Extent // As they will be once seals and drops are committed.
	keptUntil   map[stream.ExtentID]time.Duration // In uptime. See KeepForReader.
	seals       []stream.Seal
	drops       []stream.ExtentID
	retained    []stream.ExtentID
	spareTables []*location // See PrepareRelease.
	lastToken   uint64
	allocating  int  // Calls of allocate that have yet to list their extent.
	keptAll     bool // Its last commit has been made up, and no note or commit may follow.
}

// Acquire shuts out a set's earlier owners, waiting for as long as that takes, and returns the set
// with its roots. The set ends when ctx does, or when a later epoch fences it. A process must not
// acquire the same set twice at one epoch.
func (c *Client) Acquire(ctx context.Context, owner stream.Owner) (*Set, [][]byte, error) {
	s := c.newSet(ctx, owner)
	state, err := retryManager(s, stream.Acquire, owner)
	if err != nil {
		s.end(err)
		return nil, nil, err
	}
	s.begin(state)
	return s, state.Roots, nil
}

// Adopt is Acquire for an owner whose earlier ones the manager has shut out already, leaving that state.
func (c *Client) Adopt(ctx context.Context, owner stream.Owner, state stream.SetState) *Set {
	s := c.newSet(ctx, owner)
	s.begin(state)
	return s
}

func (c *Client) newSet(ctx context.Context, owner stream.Owner) *Set {
	s := &Set{
		client: c, owner: owner, listed: map[stream.ExtentID]stream.Extent{}, keptUntil: map[stream.ExtentID]time.Duration{},
		commitWanted: wait.NewSignal(), turn: wait.NewSlots(1),
	}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

func (s *Set) begin(state stream.SetState) {
	s.acquiredAt, s.sifting.shared = s.client.uptime(), state.SharedLog
	s.take(state)
	s.client.sets.Store(s, nil)
	context.AfterFunc(s.ctx, func() { s.client.sets.Delete(s) })
	go s.runCommits()
}

// take notes what the manager says that the set holds.
func (s *Set) take(state stream.SetState) {
	c := s.client
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, extent := range state.Extents {
		if learned := c.learn(extent); extent.ID == state.FirstLog {
			s.firstLog = new(*learned)
		}
		s.listed[extent.ID] = extent
		if extent.Kind == stream.Blobs && !state.ReadersKnown { // An earlier owner may just have told a reader of it.
			s.keptUntil[extent.ID] = c.uptime() + stream.HoldDuration
		}
	}
	for _, node := range state.Silent {
		c.suspects.ejectSilent(node)
	}
}

// Context ends when the set does. Its cause says why.
func (s *Set) Context() context.Context { return s.ctx }

// Extents returns the set's extents of one kind, in order of ID.
func (s *Set) Extents(kind stream.Kind) []stream.Extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	var extents []stream.Extent
	for _, id := range slices.Sorted(maps.Keys(s.listed)) {
		if s.listed[id].Kind == kind {
			extents = append(extents, s.listed[id])
		}
	}
	return extents
}

func (s *Set) describe(id stream.ExtentID) stream.Extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[id]
}

// Lists reports whether the set keeps the extent alive, and means to go on doing so.
func (s *Set) Lists(id stream.ExtentID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.listed[id]
	return ok
}

// ShareUsage says how much of some extents this set needs, and returns how much
// all sets do.
func (s *Set) ShareUsage(usage []stream.Usage) ([]stream.Usage, error) {
	return askManager(s.ctx, s.client, stream.ShareUsage, stream.UsageRequest{Set: s.owner.Set, Usage: usage})
}

// Demote is stream.Demote.
func (s *Set) Demote(request stream.DemoteRequest) ([]stream.ExtentID, error) {
	return askManager(s.ctx, s.client, stream.Demote, request)
}

// UseReserve calls use with the bytes that BlobWriter.Rewrite may take from the reserves meanwhile, if it is this set's turn
// and there are at least leastBytes.
func (s *Set) UseReserve(leastBytes int64, use func(bytes int64) error) error {
	bytes, err := askManager(s.ctx, s.client, stream.UseReserve, stream.UseReserveRequest{Set: s.owner.Set, LeastBytes: leastBytes})
	if err != nil || bytes == 0 {
		return err
	}
	err = use(bytes)
	// The set may have ended, and others should not have to wait for the turn to run out.
	_, _ = askManager(context.WithoutCancel(s.ctx), s.client, stream.EndReserveUse, s.owner.Set)
	return err
}

// Refresh learns where extents are, and which of the set's open ones others have since sealed.
func (s *Set) Refresh(ids []stream.ExtentID) error {
	extents, err := askManager(s.ctx, s.client, stream.Locate, ids)
	s.client.Learn(extents)
	for _, extent := range extents {
		s.mu.Lock()
		if _, ok := s.listed[extent.ID]; ok && extent.Sealed {
			s.listed[extent.ID] = extent
		}
		s.mu.Unlock()
	}
	return err
}

// allocate makes one attempt to add an open extent, away from suspect nodes.
func (s *Set) allocate(ctx context.Context, request stream.AllocateRequest) (*location, error) {
	request.Avoid = s.client.suspects.avoided(s.client.uptime())
	if self := s.client.config.Self.ID; request.Near == "" && !slices.Contains(request.Avoid, self) {
		request.Prefer = []string{self}
	}
	s.mu.Lock()
	s.lastToken++
	request.Owner, request.Token = s.owner, s.lastToken
	s.allocating++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.allocating--
	}()

	extent, err := askManager(ctx, s.client, stream.Allocate, request)
	if rpc.CodeOf(err) == rpc.Unknown && ctx.Err() == nil {
		// Asking again finds the extent, if there is one. Failing that, it stays
		// listed and empty until the next owner drops it, or DropOutdatedStrays does.
		extent, err = stream.Allocate.CallWithin(ctx, slowManagerTimeout, s.client.config.Leader, request)
	}
	if err != nil {
		s.endIfFenced(err)
		return nil, err
	}
	s.mu.Lock()
	s.listed[extent.ID] = extent
	s.mu.Unlock()
	allocated := *s.client.learn(extent)
	allocated.tolerated = slices.ContainsFunc(allocated.nodes(), func(node string) bool { return slices.Contains(request.Avoid, node) })
	return &allocated, nil
}

// endIfFenced leaves a set that is being released for Release to end. The release
// itself fences a stray allocation, whose answer may overtake its own.
func (s *Set) endIfFenced(managersAnswer error) {
	if rpc.CodeOf(managersAnswer) == rpc.Fenced && !s.releasing.Load() && !s.awaitsSuccessor() {
		s.end(managersAnswer)
	}
}

// retryManager repeats a call to the manager until it gets a final answer or the set ends.
func retryManager[Request, Response any](s *Set, procedure rpc.Procedure[Request, Response], request Request) (Response, error) {
	for timeout := managerTimeout; ; timeout = slowManagerTimeout {
		response, err := procedure.CallWithin(s.ctx, timeout, s.client.config.Leader, request)
		for rpc.CodeOf(err) == rpc.Fenced && s.awaitsSuccessor() && wait.Sleep(s.ctx, successorPoll) == nil {
		}
		switch rpc.CodeOf(err) {
		case rpc.OK, rpc.Fenced, rpc.NotFound, rpc.Invalid:
			s.endIfFenced(err)
			return response, err
		case rpc.Corrupt: // Bytes that this owner relies on were given up. No later commit could succeed.
			s.end(err)
			return response, err
		}
		if wait.Sleep(s.ctx, retryPause) != nil {
			return response, rpc.Errorf(rpc.Unknown, "%s: %v (last: %v)", procedure.Name, context.Cause(s.ctx), err)
		}
	}
}
