// Package collector reclaims what a range's rows no longer need. It deletes expired rows, drops
// the blob extents that no row refers to, and rewrites those that are mostly garbage, or tiny.
//
// It keeps no reference counts. Each collection scans the rows (liveness scan.go), while the range tells
// it of the writes that the scan cannot see (watch.go). It then chooses extents (policy.go), and
// moves the rows' data out of them (evacuate.go). It has cool blobs moved to hard disks (cool.go).
//
// Invariants:
//  1. An extent is dropped only if no durable row refers to it, and no write that does can commit.
//  2. A stored byte counts once, however many of the range's spans cover it. Ranges count apart,
//     since each would have to rewrite a copy of its own.
//  3. Spans that overlap before they are rewritten overlap in the same way afterwards.
//  4. Its memory does not grow with the number of spans (memory.go).
package collector

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
)

// Rows is what a collector needs of its range.
type Rows interface {
	// Sweep visits every row in key order. It shows all writes that were admitted before the
	// call, durable or not. The key and the row are valid only during the visit.
	// It then visits the very same rows for as long as again says so.
	Sweep(ctx context.Context, visit func(key []byte, row partition.Row) error, again func() bool) error

	// Run runs a command, and waits until all that it saw and wrote is durable. It must write
	// nothing if Revives(key).
	Run(name string, key []byte, command func(partition.Tx) error) error
}

// Config is what a Collector needs.
type Config struct {
	Rows    Rows
	Streams *client.Client
	Set     *client.Set
	Blobs   *client.BlobWriter
	Expire  func(tx partition.Tx, key []byte) error         // See partition.Application.
	Cool    func() func(key []byte, row partition.Row) bool // Likewise.
	Now     func() time.Time                                // The cluster's time, by which rows expire.
	Copied  *atomic.Int64                                   // Counts the bytes that are rewritten.
	Memory  Memory
}

// Collector collects the garbage of one range, for as long as one owner has it.
type Collector struct {
	config       Config
	totals       atomic.Pointer[totals] // Nil before the first liveness scan.
	changes      atomic.Uint64          // Counts the writes that may have changed the totals.
	written      atomic.Int64           // Adds up their SpanBytes.
	wasteful     atomic.Bool            // The last liveness scan found extents that a full cluster would rewrite.
	sawHardDisks atomic.Bool            // The last liveness scan looked for cool bytes.

	turn      wait.Slots                         // Held for the whole of a collection.
	interrupt atomic.Pointer[context.CancelFunc] // Of the latest collection.

	// Guarded by turn.
	expiryErr   error                         // Of a row that the running collection could not expire.
	moves       moves                         // The last round of an evacuation.
	coolSince   map[stream.ExtentID]time.Time // Since when each open extent is known to have had cool bytes.
	borrowed    bool                          // It writes in the disks' reserves.
	uploads     uploadMeter
	copiedBytes atomic.Int64 // What it has itself written to the blob stream.
	overtakenAt atomic.Int64 // The uploads, in all, at which the running collection has fallen behind.

	mu       sync.Mutex
	watch    watch
	schedule schedule
}

// New returns a collector whose first collection is due at once.
func New(config Config) *Collector {
	return &Collector{config: config, turn: wait.NewSlots(1), watch: watch{blobsTouched: true}}
}

// Due reports whether a collection is both allowed and likely to find something.
func (c *Collector) Due() bool {
	now, written := time.Now(), c.config.Blobs.Written()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.schedule.rested(now, written) &&
		(c.watch.blobsTouched || c.schedule.recheckDue(now) || c.watch.hasExpired(c.config.Now()) || c.wasteful.Load() && c.config.Streams.Full() ||
			c.config.Streams.HardDisks.Exist() && !c.sawHardDisks.Load())
}

// Collect runs one collection. The extents that it empties are dropped by the next. Unless it
// is to be thorough, it leaves garbage whose neighbours are likely to follow it soon.
func (c *Collector) Collect(ctx context.Context, thorough bool) error {
	return c.collect(ctx, thorough, c.rewrite)
}

// rewriter chooses among the used extents, and empties them.
type rewriter func(ctx context.Context, used []extentUse, written recentWrites) (emptied bool, err error)

func (c *Collector) collect(ctx context.Context, thorough bool, rewrite rewriter) error {
	if err := c.turn.Acquire(ctx); err != nil {
		return err
	}
	defer c.turn.Release()
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	c.interrupt.Store(&interrupt)
	hurryAt := c.config.Blobs.Written()
	uploaded := hurryAt - c.copiedBytes.Load()
	c.overtakenAt.Store(uploaded + c.churnBytes())
	written := c.uploads.update(uploaded, time.Now())
	if thorough || c.config.Streams.Full() {
		written = recentWrites{}
	}
	scanCost, emptied, err := c.findAndReclaim(ctx, written, rewrite)
	err, c.expiryErr = cmp.Or(err, c.expiryErr), nil
	if !emptied {
		hurryAt += c.churnBytes()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch.end(emptied || err != nil)
	c.schedule.rest(time.Now(), scanCost, hurryAt, err != nil)
	return err
}

// pauseTimeout is well within the time that a backup waits for a snapshot.
const pauseTimeout = 30 * time.Second

// Pause calls f while no collection runs. It ends those that keep it waiting, which lose at most one round of their work.
func (c *Collector) Pause(ctx context.Context, f func() error) error {
	waiting, stop := context.WithCancel(ctx)
	var impatient sync.WaitGroup
	impatient.Go(func() { c.interruptAll(waiting) })
	err := c.turn.Acquire(ctx)
	stop()
	impatient.Wait()
	if err != nil {
		return err
	}
	defer c.turn.Release()
	return f()
}

// interruptAll waits for pauseTimeout, and then ends one collection after another until ctx ends, since several may be queued.
func (c *Collector) interruptAll(ctx context.Context) {
	for timeout := pauseTimeout; wait.Sleep(ctx, timeout) == nil; timeout = time.Second {
		if interrupt := c.interrupt.Load(); interrupt != nil {
			(*interrupt)()
		}
	}
}

// churnBytes is how much writing calls for another collection.
func (c *Collector) churnBytes() int64 { return max(minChurnBytes, c.LiveBytes()/churnDivisor) }

// LiveBytes is the blob data that the rows needed at the last liveness scan.
func (c *Collector) LiveBytes() int64 {
	if found := c.totals.Load(); found != nil {
		return found.liveBytes
	}
	return 0
}

// Weights is the blob data that each tenant needed at the last liveness scan, or nil if there has been
// none. The caller must not change it.
func (c *Collector) Weights() partition.Weights {
	if found := c.totals.Load(); found != nil {
		return found.weights
	}
	return nil
}

func (c *Collector) findAndReclaim(ctx context.Context, written recentWrites, rewrite rewriter) (scanCost time.Duration, emptied bool, err error) {
	extents, err := c.blobExtents()
	if err != nil {
		return 0, false, err
	}
	found, err := c.takeLivenessScan(ctx, len(extents) > 0)
	if err != nil {
		return found.scanCost, false, err
	}
	c.keepTotals(found)

	used := c.dropUnused(extents, found.live)
	for id, length := range c.config.Blobs.Open() {
		if worthSealing(length, found.live[id].bytes) {
			c.config.Blobs.Roll()
			c.Touch()
		}
	}
	if err := c.poolUse(used); err != nil {
		return found.scanCost, false, err
	}
	emptied, err = rewrite(ctx, used, written)
	if err == nil && !emptied { // Otherwise the counts are out of date, and another collection follows.
		emptied, err = c.cool(ctx, used, found)
	}
	return found.scanCost, emptied, err
}

// rewrite empties the extents that waste too much, or as many as there is room to.
func (c *Collector) rewrite(ctx context.Context, used []extentUse, written recentWrites) (emptied bool, err error) {
	empty := func(sparse map[stream.ExtentID]bool, borrowed bool) (err error) {
		emptied, err = c.empty(ctx, sparse, borrowed)
		return err
	}
	sparse, putOff := chooseSparse(used, c.moves, written)
	if putOff {
		c.recheckLater()
	}
	wasteful := len(chooseWithin(used, math.MaxInt64)) > 0
	c.wasteful.Store(wasteful)
	streams := c.config.Streams
	if tiny := chooseTiny(used, c.config.Blobs.ExtentLimit()); !streams.Full() && !mayFill(used, tiny, streams.FreeCapacityBytes()) {
		maps.Copy(sparse, tiny)
	}
	if wasteful && (streams.Full() || mayFill(used, sparse, streams.FreeCapacityBytes())) {
		c.Touch() // Whatever it gets, there is likely to be more to do.
		err = c.config.Set.UseReserve(leastGrant(used), func(bytes int64) error { return empty(chooseWithin(used, bytes), true) })
	} else {
		err = empty(sparse, false)
	}
	return emptied, err
}

// blobExtents is usedExtents, with what is known of those that were
// adopted while their writers still had them open.
func (c *Collector) blobExtents() ([]stream.Extent, error) {
	var adopted []stream.ExtentID
	for _, extent := range c.config.Set.Extents(stream.Blobs) {
		if !extent.Sealed && !c.config.Blobs.Writes(extent.ID) {
			adopted = append(adopted, extent.ID)
		}
	}
	if len(adopted) > 0 {
		if err := c.config.Set.Refresh(adopted); err != nil {
			return nil, err
		}
	}
	return c.usedExtents(), nil
}

// usedExtents lists the blob stream. It leaves out the range's own extents that are yet
// to be written to, as if they came later, so that a range with no blobs is not scanned.
func (c *Collector) usedExtents() []stream.Extent {
	extents, open := c.config.Set.Extents(stream.Blobs), c.config.Blobs.Open()
	return slices.DeleteFunc(extents, func(extent stream.Extent) bool {
		sent, ours := open[extent.ID]
		return ours && sent == 0
	})
}

// dropUnused drops the extents that nothing refers to, and returns the sealed ones that rows need.
func (c *Collector) dropUnused(extents []stream.Extent, live map[stream.ExtentID]liveness) (used []extentUse) {
	for _, extent := range extents {
		switch liveBytes := live[extent.ID].bytes; {
		case !extent.Sealed && c.config.Blobs.Writes(extent.ID): // Ours, and still being written.
		case liveBytes == 0:
			c.dropUnlessReferenced(extent.ID)
		case extent.Sealed:
			used = append(used, extentUse{id: extent.ID, length: extent.Length, live: liveBytes, spans: live[extent.ID].spans, code: c.config.Streams.CodeOf(extent.ID)})
		}
	}
	return used
}

// poolUse adds what other ranges need of the same extents. Without that, each child of a split
// would see the extents that it shares as half garbage, and copy them all.
func (c *Collector) poolUse(used []extentUse) error {
	var ours []stream.Usage
	for _, use := range used {
		if use.live < use.length {
			ours = append(ours, stream.Usage{Extent: use.id, LiveBytes: use.live})
		}
	}
	if len(ours) == 0 {
		return nil
	}
	pooled, err := c.config.Set.ShareUsage(ours)
	for _, usage := range pooled {
		i := slices.IndexFunc(used, func(use extentUse) bool { return use.id == usage.Extent })
		if i >= 0 && usage.LiveBytes > used[i].live {
			used[i].live = usage.LiveBytes
			c.recheckLater()
		}
	}
	return err
}

func (c *Collector) recheckLater() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.schedule.recheckAt = time.Now().Add(recheckAfter)
}
