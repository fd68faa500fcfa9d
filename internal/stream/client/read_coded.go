package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"strake/internal/buffer"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/erasure"
	"strake/internal/stream/window"
)

const (
	// A decode fetches the same blocks of up to sixteen fragments. These bound the memory that this takes,
	// and let a document of 256 KiB be decoded in one round trip.
	maxDecodeBlocks = 68
	maxDecodes      = 16
	maxDecodeBytes  = maxDecodes * 2 * stream.MaxFragments * maxDecodeBlocks * stream.BlockBytes

	// maxDecodeAllowance bounds the wait for a dead node, if slow disks or long round trips have been taken for a narrow link.
	maxDecodeAllowance = 250 * time.Millisecond

	// noFragment stands in place of a fragment's index.
	noFragment = -1
)

// readPool bounds the memory that reads of fragments take, beyond that of what they return.
type readPool struct {
	least, most int64 // For one read.
	free        *semaphore.Weighted
}

func newReadPool(bytes, reads int64) readPool {
	return readPool{bytes / reads, bytes, semaphore.NewWeighted(bytes)}
}

// take is for answers of so many bytes. Each is held as it arrived, and again without its framing.
func (p readPool) take(ctx context.Context, answerBytes int) (release func(), err error) {
	bytes := min(max(2*int64(answerBytes), p.least), p.most)
	if err := p.free.Acquire(ctx, bytes); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "waiting for the memory to read fragments: %v", err)
	}
	return func() { p.free.Release(bytes) }, nil
}

// errTooLongToDecode has a piece read again in shorter ones.
var errTooLongToDecode = rpc.Errorf(rpc.Unavailable, "the fragment did not answer")

// fragmentHolder is a node that holds fragments. All locations share it, since a process may know of two million fragments.
type fragmentHolder struct {
	member rpc.Node
	replica
}

// locateFragments gives a location the holders of its extent's fragments.
func (c *Client) locateFragments(l *location) {
	if !l.extent.Coding.Valid() {
		return
	}
	coding := &stream.Coding{Code: l.extent.Coding.Code, Fragments: slices.Clone(l.extent.Coding.Fragments)}
	l.extent.Coding, l.fragments = coding, make([]*fragmentHolder, len(coding.Fragments))
	for index, member := range coding.Fragments {
		if member == (rpc.Node{}) {
			continue
		}
		holder, known := c.fragmentHolders.Load(member)
		if !known {
			r := replica{node: member.ID, peer: member.Peer(c.config.Endpoint), health: c.config.Health.Peer(member.Addr)}
			c.suspects.byNode.Store(member.ID, r.health)
			holder, _ = c.fragmentHolders.LoadOrStore(member, &fragmentHolder{member, r})
		}
		l.fragments[index] = holder.(*fragmentHolder)
		coding.Fragments[index] = l.fragments[index].member
	}
}

// someHolders lists nodes of which a reader that is making progress can reach at least one.
func (l *location) someHolders() []replica {
	holders := slices.Clone(l.replicas)
	for _, holder := range l.fragments {
		if holder != nil && len(holders) <= l.extent.Coding.Code.ParityFragments() {
			holders = append(holders, holder.replica)
		}
	}
	return holders
}

// CodeOf returns the code of an extent that was last heard to have only fragments, or else NoCode.
func (c *Client) CodeOf(id stream.ExtentID) stream.Code {
	if l := c.locations.get(id); l != nil && l.fragments != nil && len(l.replicas) == 0 {
		return l.extent.Coding.Code
	}
	return stream.NoCode
}

// readAt prefers fragments to replicas, since an extent that has both is usually about to lose its replicas.
func (c *Client) readAt(ctx context.Context, transfer *window.Transfer, extent *location, request stream.ReadRequest, take func(stream.BlockReader) error) error {
	accept := func(stored []byte) error { return take(extent.blocks(stored, request)) }
	if extent.fragments != nil {
		if err := c.readCoded(ctx, transfer, extent, request, accept); err == nil || len(extent.replicas) == 0 {
			return err
		}
	}
	return c.readFrom(ctx, transfer, extent, request, accept)
}

// readCoded offers accept the requested bytes, put together from fragments. If it refuses them, some fragment has good
// checksums around the wrong content. Nothing says which, so each is left out in turn.
func (c *Client) readCoded(ctx context.Context, transfer *window.Transfer, extent *location, request stream.ReadRequest, accept func([]byte) error) error {
	if request.Offset+request.Length > extent.extent.Length {
		return rpc.Errorf(rpc.Unavailable, "extent %d does not reach %d", request.Extent, request.Offset+request.Length)
	}
	if !inBackground(request.Class) { // That work is bounded by itself, and is slow on purpose.
		release, err := c.codedReads.take(ctx, int(request.Length))
		if err != nil {
			return err
		}
		defer release()
	}
	r := codedRead{client: c, transfer: transfer, holders: extent.fragments, request: request, layout: erasure.LayoutOf(extent.id(), extent.extent.Coding.Code, extent.extent.Length)}
	for r.leftOut = noFragment; r.leftOut < len(r.holders); r.leftOut++ {
		stored, err := r.assemble(ctx)
		if err != nil {
			return rpc.Errorf(rpc.Unavailable, "reading extent %d: %v", request.Extent, err)
		}
		if accept(stored) == nil {
			if r.leftOut != noFragment {
				c.config.Log.Error("a fragment has the wrong content; run strake verify to have it replaced", "extent", request.Extent)
			}
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "reading extent %d: its fragments decode to a bad block", request.Extent)
}

// codedRead is one read of a coded extent.
type codedRead struct {
	client   *Client
	transfer *window.Transfer // Nil unless it is background work.
	holders  []*fragmentHolder
	layout   erasure.Layout
	request  stream.ReadRequest
	leftOut  int
	failed   [stream.MaxFragments]bool          // The fragments that have failed this read, or been late.
	lateBy   [stream.MaxFragments]time.Duration // How long each was waited for in vain, when it was asked by itself.
}

func (r *codedRead) assemble(ctx context.Context) ([]byte, error) {
	stored := buffer.Get(int(r.request.Length))[:0]
	for done := int64(0); done < r.request.Length; done = int64(len(stored)) {
		offset, length := r.request.Offset+done, r.request.Length-done
		piece := r.layout.FirstPiece(offset, length, 2*maxReadBlocks)
		direct := r.worthAsking(piece.Index)
		if !direct || r.failed[piece.Index] {
			piece = r.layout.FirstPiece(offset, length, maxDecodeBlocks)
		}
		fetch := stripeFetch{codedRead: r, piece: piece}
		payload, err := fetch.run(ctx, direct)
		if err == errTooLongToDecode {
			continue
		} else if err != nil {
			return nil, err
		}
		stored = append(stored, payload[piece.Skip:][:piece.Take]...)
		buffer.Put(payload)
	}
	return stored, nil
}

func (r *codedRead) mayAsk(index int) bool { return r.holders[index] != nil && index != r.leftOut }

// avoidedFor ranks a fragment that may be asked. It is zero for one that should answer promptly.
func (r *codedRead) avoidedFor(index int, now time.Duration) time.Duration {
	avoided := max(0, r.holders[index].health.AvoidedUntil(health.Read)-now)
	if r.failed[index] {
		return max(avoided, briefEjection)
	}
	return avoided
}

// worthAsking reports whether to try a data fragment by itself. Even one that is being avoided is, unless a decode
// could do with sound nodes alone: when all are behind, it would only multiply their load.
func (r *codedRead) worthAsking(index int) bool {
	now := r.client.uptime()
	if !r.mayAsk(index) || r.avoidedFor(index, now) == 0 {
		return r.mayAsk(index)
	}
	sound := 0
	for other := range r.holders {
		if r.mayAsk(other) && r.avoidedFor(other, now) == 0 {
			sound++
		}
	}
	return sound < r.layout.Code.DataFragments()
}

// stripeFetch gets the payload of one piece, from its own fragment or by decoding the same blocks of others.
type stripeFetch struct {
	*codedRead
	piece erasure.Piece

	results *readAnswers // A result's rank is its fragment's index. No late one touches the stripe.
	asked   [stream.MaxFragments]bool
	pending int
	stripe  erasure.Stripe
	failure error
}

func (f *stripeFetch) run(ctx context.Context, direct bool) ([]byte, error) {
	c, index := f.client, f.piece.Index
	f.results, f.stripe = newReadAnswers(len(f.holders)), erasure.NewStripe(f.layout.Code)
	defer f.results.end()
	defer f.stripe.Recycle()
	if direct {
		f.askAlone(ctx)
	}
	if f.stripe[index] == nil {
		if f.piece.Run.Count > maxDecodeBlocks && ctx.Err() == nil {
			return nil, errTooLongToDecode
		}
		began := c.uptime()
		release, err := c.decodes[f.decodeQueue()].take(ctx, len(f.holders)*f.piece.Run.PayloadBytes())
		if err != nil {
			return nil, err
		}
		defer release()
		if err := f.gather(ctx); err != nil {
			return nil, err
		}
		if f.stripe[index] == nil && !c.HardDisks.Exist() && f.lateBy[index] > overtakingFactor*(c.uptime()-began) {
			f.holders[index].health.Eject(health.Read, briefEjection)
		}
	}
	if payload := f.stripe[index]; payload != nil {
		f.stripe[index] = nil
		return payload, nil
	}
	c.counters.decodedReads.Add(1)
	return f.stripe.Rebuild(f.layout.Code, index), nil
}

// decodeQueue keeps clients' decodes from waiting behind those that the disks delay on purpose.
func (f *stripeFetch) decodeQueue() int {
	if inBackground(f.request.Class) {
		return 1
	}
	return 0
}

func (f *stripeFetch) transferTime() time.Duration {
	bytes := int64(f.piece.Run.PayloadBytes())
	return max(time.Duration(bytes)*time.Second/hedgeBytesPerSecond, f.client.config.Window.TransferTime(bytes))
}

// hedgeDelay is never less than a decode would take. That draws all its sources through this node's one link,
// so on a narrow link an earlier one would only delay the answer that it was meant to replace.
func (f *stripeFetch) hedgeDelay() time.Duration {
	if inBackground(f.request.Class) {
		return backgroundHedgeDelay
	}
	c := f.client
	decoding := min(c.fetchRate.timeFor(f.layout.Code.DataFragments()*f.piece.Run.PayloadBytes()), maxDecodeAllowance)
	return max(hedgeAfter, c.config.Health.Usual(health.Read), decoding) + f.transferTime()
}

// askAlone asks the piece's own fragment, and waits until that answers or is overdue. The decode that follows
// costs the hedge budget as many reads as it makes.
func (f *stripeFetch) askAlone(ctx context.Context) {
	c, delay, began := f.client, f.hedgeDelay(), f.client.uptime()
	peer, lane := f.holders[f.piece.Index].peer, readMethod(f.layout.Request(f.piece.Index, f.piece.Run), f.transfer).Lane
	isNew := peer.Stage(lane) != rpc.Greeted
	f.ask(f.piece.Index)
	// A new connection is slow even after its handshake, until TCP has found the link's rate.
	if f.await(ctx, delay) || isNew && peer.Stage(lane) != rpc.Dialling && f.await(ctx, handshakeAllowance) {
		return
	}
	affordable := inBackground(f.request.Class) || c.hedges.spendMany(c.counters.reads.Load(), f.layout.Code.DataFragments())
	if !affordable && f.await(ctx, min(overBudgetFactor*delay, readTimeout)) || ctx.Err() != nil {
		return
	}
	c.counters.hedgedReads.Add(1)
	f.failed[f.piece.Index], f.lateBy[f.piece.Index] = true, c.uptime()-began
	f.holders[f.piece.Index].health.Suspect()
}

// gather returns once the stripe has the piece's own fragment, or enough others. It asks one more than it needs,
// so that no single node can delay it, and all the rest if those are overdue.
func (f *stripeFetch) gather(ctx context.Context) error {
	needed, untried := f.layout.Code.DataFragments(), f.untried()
	for wanted := needed + 1 + f.pending; f.stripe[f.piece.Index] == nil && f.stripe.Known() < needed; {
		for ; len(untried) > 0 && f.stripe.Known()+f.pending < wanted; untried = untried[1:] {
			f.ask(untried[0])
		}
		if f.pending == 0 {
			return rpc.Errorf(rpc.Unavailable, "%d fragments answered, and decoding needs %d: %v", f.stripe.Known(), needed, f.failure)
		}
		if len(untried) > 0 {
			if !f.await(ctx, f.hedgeDelay()) {
				wanted = len(f.holders)
			}
		} else if !f.await(ctx, readTimeout) {
			return rpc.Errorf(rpc.Unavailable, "%d fragments answered in time, and decoding needs %d", f.stripe.Known(), needed)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// untried lists the fragments that are left to ask, those on unhealthy nodes last. Among the rest it takes turns.
func (f *stripeFetch) untried() (indexes []int) {
	now, turn := f.client.uptime(), int(f.client.counters.reads.Load()%stream.MaxFragments)
	var avoided [stream.MaxFragments]time.Duration
	for i := range f.holders {
		if index := (turn + i) % len(f.holders); f.mayAsk(index) && !f.asked[index] {
			indexes, avoided[index] = append(indexes, index), f.avoidedFor(index, now)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(avoided[a], avoided[b]) })
	return indexes
}

func (f *stripeFetch) ask(index int) {
	request := f.layout.Request(index, f.piece.Run)
	request.Class = f.request.Class
	results, askedAt := f.results, f.client.uptime()
	f.asked[index] = true
	f.pending++
	piece := f.transfer.Send(request.Length, f.holders[index].peer)
	f.holders[index].peer.Send(readMethod(request, f.transfer), request.AppendTo(nil), nil, func(reply rpc.Reply, err error) {
		piece.Done(err)
		results.add(readResult{index, askedAt, reply.Keep(), err})
	})
}

// await takes the next answer, and reports false if none came in time.
func (f *stripeFetch) await(ctx context.Context, timeout time.Duration) bool {
	result, ok := f.results.next(ctx, timeout)
	if !ok {
		return false
	}
	f.pending--
	index, holder := result.rank, f.holders[result.rank]
	err := f.client.offer(holder.replica, result, f.layout.Request(index, f.piece.Run).Extent, func(stored []byte) (err error) {
		f.stripe[index], err = f.layout.Unframe(stored, index, f.piece.Run)
		return err
	})
	if err != nil {
		f.failed[index], f.failure = true, err
	} else if !inBackground(f.request.Class) && index == f.piece.Index && !f.client.HardDisks.Exist() { // The answers for a decode queue behind one another.
		took := f.client.uptime() - result.askedAt
		holder.health.Observe(health.Read, took-f.transferTime())
		if !holder.peer.Local() {
			f.client.fetchRate.observe(f.piece.Run.PayloadBytes(), took)
		}
	}
	return true
}
