package client

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"strake/internal/buffer"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/window"
)

const (
	// A read that takes longer than hedgeAfter and than is usual, plus its
	// bytes at hedgeBytesPerSecond, is also sent to the next replica.
	hedgeAfter           = 20 * time.Millisecond
	hedgeBytesPerSecond  = 40 << 20
	backgroundHedgeDelay = 2 * time.Second
	readTimeout          = 5 * time.Second

	// A busy node takes this long over a handshake. A stopped one never finishes it, though its machine accepts the connection.
	handshakeAllowance = 100 * time.Millisecond

	// When every disk is behind, hedges only add to their queues. So one read in readsPerHedge may
	// be hedged, up to maxSavedHedges at once. Any other waits overBudgetFactor times as long first.
	readsPerHedge, maxSavedHedges = 20, 1000
	overBudgetFactor              = 10

	// A late replica is ejected only if another then answers this many times as quickly. Otherwise
	// they are all behind, and reading from afar would cost more and gain nothing.
	overtakingFactor = 2

	// maxRowReads bounds the reads of rows that are in flight, and not yet hedged. The rest wait here, before
	// they choose a replica. At a disk they would seem to be its slowness, and drive reads to the others and back.
	maxRowReads = 192

	// A read of bulkReadBytes or more takes the bulk lane.
	bulkReadBytes = 32 << 10
	// maxReadBlocks bounds one request to a replica.
	maxReadBlocks = 1024
)

// Read appends to dst the length bytes at offset in span, from any good replica.
func (c *Client) Read(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	if !isMarked(ctx) {
		if longer, cached := c.ReadIfCached(dst, span, offset, length); cached {
			return longer, nil
		}
	}
	return c.read(ctx, dst, span, offset, length, false)
}

// ReadToKeep is Read for a caller that caches what it reads.
func (c *Client) ReadToKeep(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	return c.read(ctx, dst, span, offset, length, true)
}

func (c *Client) read(ctx context.Context, dst []byte, span stream.Span, offset, length int64, kept bool) ([]byte, error) {
	if offset < 0 || length < 0 || length > span.Length-offset {
		return nil, rpc.Errorf(rpc.Invalid, "cannot read %d bytes at %d of a span of %d", length, offset, span.Length)
	}
	transfer := c.beginTransfer(ctx, length)
	defer transfer.End()
	for length > 0 {
		request, skip, take := coveringBlocks(span, offset, c.pieceBytes(transfer, span.Extent, length))
		request.Class, request.Kept = classOf(ctx), kept
		err := c.readStored(ctx, transfer, request, func(stored stream.BlockReader) error {
			defer buffer.Put(stored.Rest)
			longer, err := stored.AppendPayload(slices.Grow(dst, int(length)), int(skip), int(take))
			if err == nil {
				dst = longer
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		offset, length = offset+take, length-take
	}
	return dst, nil
}

// beginTransfer returns nil for a read that is short, or is not background work.
func (c *Client) beginTransfer(ctx context.Context, length int64) *window.Transfer {
	if length < window.MinBytes || !isMarked(ctx) {
		return nil
	}
	return c.config.Window.Begin(classOf(ctx))
}

// pieceBytes is how many of the wanted bytes a transfer may ask for at once. It may have them all from this node's own disk.
func (c *Client) pieceBytes(transfer *window.Transfer, id stream.ExtentID, wanted int64) int64 {
	if transfer == nil {
		return wanted
	}
	if known := c.locations.get(id); known != nil && len(known.replicas) > 0 && c.readOrder(known)[0].peer.Local() {
		return wanted
	}
	return min(wanted, transfer.Allowance())
}

// coveringBlocks plans the first request of a read: of the payload in the
// requested blocks, the caller skips some bytes and takes the next.
func coveringBlocks(span stream.Span, offset, length int64) (request stream.ReadRequest, skip, take int64) {
	first := offset / stream.BlockPayloadBytes
	skip = offset % stream.BlockPayloadBytes
	take = min(length, maxReadBlocks*stream.BlockPayloadBytes-skip)
	blocks := (skip + take + stream.BlockPayloadBytes - 1) / stream.BlockPayloadBytes
	start := first * stream.BlockBytes
	end := min(start+blocks*stream.BlockBytes, stream.StoredBytes(span.Length))
	return stream.ReadRequest{Extent: span.Extent, Offset: span.Offset + start, Length: end - start}, skip, take
}

// readStored offers accept the requested bytes from one replica after another,
// until it is satisfied. If none will do, the extent may have been repaired
// elsewhere, so it tries where it has heard that it is, and then where the manager says. The transfer may be nil.
func (c *Client) readStored(ctx context.Context, transfer *window.Transfer, request stream.ReadRequest, accept func(stream.BlockReader) error) error {
	c.counters.reads.Add(1)
	known := c.locations.get(request.Extent)
	if known != nil && c.readAt(ctx, transfer, known, request, accept) == nil {
		return nil
	}
	if other := c.locationHint.get(request.Extent); other != nil && other != known {
		if c.readAt(ctx, transfer, other, request, accept) == nil {
			c.locations.put(other)
			return nil
		}
		c.locationHint.forget([]stream.ExtentID{request.Extent})
	}
	current, err := c.lookUp(ctx, request.Extent)
	if rpc.CodeOf(err) == rpc.Unavailable && ctx.Err() == nil {
		current = c.search(ctx, known, request)
	}
	if current == nil {
		return err
	}
	return c.readAt(ctx, transfer, current, request, accept)
}

// readMethod puts a transfer's pieces on the lane that the window pings.
func readMethod(request stream.ReadRequest, transfer *window.Transfer) rpc.Method {
	if request.Length >= bulkReadBytes || transfer != nil && request.Length >= window.MinBytes {
		return stream.ReadBulk
	}
	return stream.Read
}

type readResult struct {
	rank    int // In the order of asking.
	askedAt time.Duration
	stored  []byte
	err     error
}

// readFrom asks one replica, and the next as soon as that fails or is overdue.
// The first answer that accept is satisfied with ends it.
func (c *Client) readFrom(ctx context.Context, transfer *window.Transfer, extent *location, request stream.ReadRequest, accept func([]byte) error) error {
	method := readMethod(request, transfer)
	holdsSlot := request.Kept && !inBackground(request.Class)
	if holdsSlot && c.rowReads.Acquire(ctx) != nil {
		return rpc.Errorf(rpc.Unavailable, "reading extent %d: its turn did not come in time", request.Extent)
	}
	release := func() {
		if holdsSlot {
			holdsSlot = false
			c.rowReads.Release()
		}
	}
	defer release()

	order, began := c.readOrder(extent), c.uptime()
	results := newReadAnswers(len(order))
	defer results.end()
	crossing := max(time.Duration(request.Length)*time.Second/hedgeBytesPerSecond, c.config.Window.TransferTime(request.Length))
	timeout := max(hedgeAfter, c.config.Health.Usual(health.Read)) + crossing
	if inBackground(request.Class) {
		timeout = backgroundHedgeDelay
	} else if transfer != nil { // The window may have yet to shrink to a link that has narrowed.
		timeout += c.config.Window.RoundTrip()
	}
	failure := rpc.Errorf(rpc.Unavailable, "it has no replicas")

	for asked, answered := 0, 0; answered < len(order); {
		if asked < len(order) {
			rank, askedAt := asked, c.uptime()
			piece := transfer.Send(request.Length, order[rank].peer)
			order[rank].peer.Send(method, request.AppendTo(nil), nil, func(reply rpc.Reply, err error) {
				piece.Done(err)
				if now := c.uptime(); err == nil && now-askedAt > hedgeAfter/4 && !inBackground(request.Class) {
					c.readQueues.note(order[rank].peer, askedAt, now)
				}
				results.add(readResult{rank, askedAt, reply.Keep(), err})
			})
			asked++
			if asked == len(order) {
				timeout = readTimeout
			}
		}
		result, ok := results.next(ctx, timeout)
		if !ok && asked < len(order) && !inBackground(request.Class) {
			// A hedge of a read that waits for its handshake would probably need a handshake too.
			awaited := order[asked-1].peer
			if awaited.Stage(method.Lane) == rpc.Accepted {
				result, ok = results.next(ctx, handshakeAllowance)
			} else if c.readQueues.isMoving(awaited, c.uptime()-timeout) || !c.hedges.spend(c.counters.reads.Load()) {
				result, ok = results.next(ctx, min(overBudgetFactor*timeout, readTimeout))
			}
		}
		release()
		if !ok && (ctx.Err() != nil || asked == len(order)) {
			return rpc.Errorf(rpc.Unavailable, "reading extent %d: no replica answered in time", request.Extent)
		}
		if !ok {
			c.counters.hedgedReads.Add(1)
			order[asked-1].health.Suspect()
			continue
		}
		answered++
		failure = c.offer(order[result.rank], result, request.Extent, accept)
		if failure == nil && c.HardDisks.mayHold(extent) {
			return nil
		} else if failure == nil {
			took := c.uptime() - result.askedAt
			if !inBackground(request.Class) {
				order[result.rank].health.Observe(health.Read, took-crossing)
			}
			if result.askedAt-began > overtakingFactor*took {
				for _, overtaken := range order[:result.rank] {
					overtaken.health.Eject(health.Read, briefEjection)
				}
			}
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "reading extent %d: %v", request.Extent, failure)
}

// readQueues tells a read that waits in a queue from one that is stuck. A hedge of the first would only lengthen another queue.
type readQueues struct {
	mu     sync.Mutex
	latest map[*rpc.Peer]answeredRead // Of those that were not quick.
}

type answeredRead struct{ askedAt, answeredAt time.Duration }

func (q *readQueues) note(peer *rpc.Peer, askedAt, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.latest == nil {
		q.latest = map[*rpc.Peer]answeredRead{}
	}
	q.latest[peer] = answeredRead{askedAt, now}
}

// isMoving reports whether the peer has, since a read was asked, been answering those that were asked before it.
func (q *readQueues) isMoving(peer *rpc.Peer, askedAt time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	latest := q.latest[peer]
	return latest.askedAt <= askedAt && latest.answeredAt > askedAt
}

// hedgeBudget is a token bucket that is filled by reads, and starts full.
type hedgeBudget struct {
	mu     sync.Mutex
	fullAt int64 // The count of reads at which it will be full again.
}

// spend reports whether a hedge is within the budget, after so many reads in all.
func (b *hedgeBudget) spend(reads int64) bool { return b.spendMany(reads, 1) }

// spendMany is spend for a hedge that makes several reads.
func (b *hedgeBudget) spendMany(reads int64, hedges int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fullAt-reads >= maxSavedHedges*readsPerHedge {
		return false
	}
	b.fullAt = max(b.fullAt, reads) + int64(hedges)*readsPerHedge
	return true
}

// offer gives accept one replica's answer, and holds any failure against that replica.
func (c *Client) offer(from replica, result readResult, id stream.ExtentID, accept func([]byte) error) error {
	if result.err != nil {
		from.health.Eject(health.Read, briefEjection)
		return result.err
	}
	err := accept(result.stored)
	if err != nil && !errors.Is(err, stream.ErrNoKey) {
		go from.reportSuspect(id, c.config.Log)
	}
	return err
}

// readOrder puts this node's replica first, and any on unhealthy nodes last.
// Among remote replicas it takes turns.
func (c *Client) readOrder(extent *location) []replica {
	order := slices.Clone(extent.replicas)
	slices.Reverse(order)
	if len(order) > 1 && !order[0].peer.Local() {
		turn := int(c.counters.reads.Load()) % len(order)
		order[0], order[turn] = order[turn], order[0]
	}
	sortByHealth(order, c.uptime())
	return order
}

// sortByHealth keeps the order of the replicas that are not being avoided.
func sortByHealth(replicas []replica, now time.Duration) {
	slices.SortStableFunc(replicas, func(a, b replica) int {
		return cmp.Compare(max(a.health.AvoidedUntil(health.Read), now), max(b.health.AvoidedUntil(health.Read), now))
	})
}

func (r replica) reportSuspect(id stream.ExtentID, log *slog.Logger) {
	log.Warn("a replica failed its checksum", "extent", id, "node", r.node)
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	_, _ = stream.Suspect.Call(ctx, r.peer, id) // If this is lost, the scrub will find it.
}
