package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/buffer"
	"strake/internal/migrate"
	"strake/internal/object"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/ingest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/backups"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// loadSlice is how long a worker loads rows before it says how far it has got.
const loadSlice = 5 * time.Second

// Each call surveys its range anew, so that any worker can go on from any other. It then loads for at least this many times as long.
const slicePerSurvey = 8

// mapping says that the rows whose keys start with From are to have To in its place.
type mapping struct {
	From  []byte `cbor:"From"`
	To    []byte `cbor:"To"`
	Blobs bool   `cbor:"Blobs"` // They are a container's.

	Staging catalog.Staging `cbor:"Staging"` // Of a table or a container.

	ExtraShift time.Duration `cbor:"ExtraShift,omitempty"` // See extraShifts.
}

type loadRequest struct {
	Archive  archiveAccess `cbor:"Archive"`
	Scope    string        `cbor:"Scope"` // Of the writes' guards.
	Range    rangeState    `cbor:"Range"`
	Mappings []mapping     `cbor:"Mappings"` // In order of From.
	Start    []byte        `cbor:"Start"`
	Weigh    bool          `cbor:"Weigh"` // Write nothing, and only say how many bytes of blobs would be written.

	OnlyFindings bool `cbor:"OnlyFindings,omitempty"` // Write nothing, and only look at the rows of blobs.

	AwaitsRoom bool `cbor:"AwaitsRoom,omitempty"` // The cluster has hard disks, so SSDs that are full may soon not be.

	Pools      []pool        `cbor:"Pools,omitempty"`
	TimerShift time.Duration `cbor:"TimerShift,omitempty"`

	// WithEvents also loads the outbox entries, whose events are then delivered. Only the restore of a whole backup does that.
	WithEvents bool `cbor:"WithEvents,omitempty"`
}

type loadReply struct {
	Next  []byte `cbor:"Next"` // Where to start again, or nil at the end.
	Bytes int64  `cbor:"Bytes"`
	Save  bool   `cbor:"Save"` // The next call lets go of what is parked, so Next must be saved first.

	BlobBytes int64 `cbor:"BlobBytes"` // Only if they were weighed.
	Usage     usage `cbor:"Usage"`     // Likewise, and only at the end of the request's mappings.

	Findings findings `cbor:"Findings"`
}

// maxMappings bounds those of one call. Blobs share bytes only with others of the same call's.
const maxMappings = 1 << 14

// callUntilDone has a worker go through the rest of the range, and gives each reply to note. The mappings
// go in the same groups wherever it starts, so that a worker finds what an earlier one has parked.
func (r *loadRequest) callUntilDone(ctx context.Context, worker rpc.Caller, note func(loadReply) error) error {
	for {
		part, rest := *r, r.Mappings
		for len(rest) > maxMappings && bytes.Compare(rest[maxMappings].From, r.Start) <= 0 {
			rest = rest[maxMappings:]
		}
		part.Mappings = rest[:min(len(rest), maxMappings)]
		reply, err := loadRows.Call(ctx, worker, part)
		if err != nil {
			return err
		}
		if reply.Next == nil && len(rest) > maxMappings {
			reply.Next = rest[maxMappings].From
		}
		r.Start = reply.Next
		if err := note(reply); err != nil || reply.Next == nil {
			return ofPlace(err)
		}
	}
}

var errSliceOver = errors.New("the slice of time is over")

func (w *Worker) loadRows(ctx context.Context, request loadRequest) (reply loadReply, err error) {
	a, err := w.open(ctx, request.Archive)
	if err != nil {
		return reply, err
	}
	l, err := w.newLoader(a, &request)
	if err != nil {
		return reply, err
	}
	began := time.Now()
	if request.OnlyFindings {
		err = l.eachBlobRow(ctx, &request, func([]byte, partition.Row) {})
		return l.reply, ofPlace(err)
	}
	if err := l.survey(ctx, &request); err != nil {
		return reply, ofPlace(err)
	}
	l.until = time.Now().Add(max(loadSlice, slicePerSurvey*time.Since(began)))
	err = l.load(ctx, request.Mappings, request.Range.Bounds.Intersect(keys.Interval{Start: request.Start}))
	if err == nil {
		err = l.endSlice(ctx)
	}
	return l.reply, ofPlace(err)
}

func (w *Worker) newLoader(a *Archive, request *loadRequest) (l *loader, err error) {
	l = &loader{
		files: a.extentFiles(request.Range), scope: request.Scope, weigh: request.Weigh, shift: request.TimerShift,
		events: request.WithEvents, pools: byExtent(request.Pools...),
	}
	l.Executor = w.Executor
	if request.AwaitsRoom {
		l.Executor = awaitingRoom{w.Executor}
	}
	l.snapshot, err = backups.OpenSnapshot(request.Range.Root, request.Range.Bounds, l.files)
	return l, err
}

// survey finds what the blobs of the whole range share, those that have been loaded too.
func (l *loader) survey(ctx context.Context, request *loadRequest) error {
	var survey ingest.Survey
	err := l.eachBlobRow(ctx, request, survey.Add)
	l.shared = survey.Shared()
	if l.weigh {
		l.usage.Bytes = survey.BytesByExtent()
	}
	return err
}

// scan visits the rows that the mappings take from an interval, in one pass.
func (l *loader) scan(ctx context.Context, mappings []mapping, within keys.Interval, visit func(m *mapping, key []byte, row partition.Row) error) error {
	var taking []*mapping
	var intervals []keys.Interval
	for i := range mappings {
		if part := within.Intersect(keys.Prefixed(mappings[i].From)); !part.Empty() {
			taking, intervals = append(taking, &mappings[i]), append(intervals, part)
		}
	}
	var current *mapping
	translate := migrate.Rows(func(key []byte, row partition.Row) error { return visit(current, key, row) })
	return l.snapshot.ScanEach(ctx, intervals, func(i int, key []byte, row partition.Row) error {
		current = taking[i]
		return translate(key, row)
	})
}

func (m *mapping) appendRenamed(dst, key []byte) []byte {
	return append(append(dst, m.To...), key[len(m.From):]...)
}

// eachBlobRow visits them under their new keys, and notes the findings.
func (l *loader) eachBlobRow(ctx context.Context, request *loadRequest, visit func(key []byte, row partition.Row)) error {
	var gaps blob.Gaps
	var renamed []byte
	containers := slices.DeleteFunc(slices.Clone(request.Mappings), func(m mapping) bool { return !m.Blobs })
	return l.scan(ctx, containers, request.Range.Bounds, func(m *mapping, key []byte, row partition.Row) error {
		if partition.IsEntryKey(key) {
			return nil
		}
		if blob.NeedsGuard(key, row) {
			l.reply.Findings.addGuarded(string(m.From))
		}
		if len(gaps.In(key, row)) > 0 {
			l.noteHollow(key)
		}
		row, err := l.salvage(key, row)
		if l.usage.FirstBlob == nil && len(row.Spans) > 0 {
			l.usage.FirstBlob = bytes.Clone(keys.Boundary(key))
		}
		renamed = m.appendRenamed(renamed[:0], key)
		visit(renamed, row)
		return err
	})
}

func (l *loader) endSlice(ctx context.Context) error {
	switch last := l.reply.Next == nil; {
	case l.weigh && last:
		l.reply.BlobBytes += l.shared.Bytes()
		l.reply.Usage = l.usage
	case l.weigh:
	case last && l.boundary != nil && l.shared.Bytes() > 0:
		// If these rows were loaded again once it had been released, they would get bytes of their own.
		l.reply.Next, l.reply.Save = keys.AfterPartition(l.boundary), true
	case last:
		return l.shared.Release(ctx, l.Executor, l.scope)
	}
	return nil
}

// loader is one call's state.
type loader struct {
	Executor partition.Executor
	files    extentFiles
	snapshot backups.SnapshotReader
	scope    string
	weigh    bool
	events   bool
	shift    time.Duration // Of the rows' timers.
	shared   ingest.Shared
	pools    map[stream.ExtentID]ingest.Pool
	usage    usage
	until    time.Time
	boundary []byte // Of the last row.
	reply    loadReply
}

// maxNamesPerWriter bounds how many are looked up again when their catalog changes.
const maxNamesPerWriter = 1024

// sharedWriter writes the rows of neighbouring mappings, so that a batch may span names.
type sharedWriter struct {
	*ingest.Writer
	filling *catalog.Filling // It keeps a load that has stalled out of a name that a link has put in the place of its own. Nil if they are not staged.
	last    *mapping
	names   int
}

func (l *loader) newWriter(m *mapping) *sharedWriter {
	out, executor := new(sharedWriter), l.Executor
	if l.weigh {
		out.Writer = ingest.NewWriter(byteCounter{&l.reply.BlobBytes}, l.scope, func(context.Context, []byte, stream.Span) error { return nil })
		return out
	}
	if m.Staging != (catalog.Staging{}) {
		service := catalog.Tables
		if m.Blobs {
			service = catalog.Containers
		}
		out.filling = catalog.New(service, l.Executor).Filling()
		executor = out.filling
	}
	out.Writer = ingest.NewWriter(executor, l.scope, l.files.readSpan)
	out.Share(l.shared)
	out.DrawFrom(l.pools)
	return out
}

// canTake reports whether a mapping's rows have the same catalog as the earlier ones, and follow them.
func (w *sharedWriter) canTake(m *mapping) bool {
	return m.Staging.Account == w.last.Staging.Account && m.Blobs == w.last.Blobs && bytes.Compare(m.To, w.last.To) > 0 && w.names < maxNamesPerWriter
}

// writerFor closes the present writer, which may be nil, unless that can go on with a mapping.
func (l *loader) writerFor(ctx context.Context, m *mapping, out *sharedWriter) (*sharedWriter, error) {
	switch {
	case out == nil:
		out = l.newWriter(m)
	case out.last == m:
		return out, nil
	case !out.canTake(m):
		if err := out.Close(ctx); err != nil {
			return nil, err
		}
		out = l.newWriter(m)
	}
	out.last, out.names = m, out.names+1
	if out.filling != nil {
		out.filling.Add(m.Staging)
	}
	return out, nil
}

// load stops only between partition keys, since the rows of one may share spans.
func (l *loader) load(ctx context.Context, mappings []mapping, within keys.Interval) error {
	var out *sharedWriter
	var renamed []byte
	err := l.scan(ctx, mappings, within, func(m *mapping, key []byte, row partition.Row) error {
		key = events.AsEntry(key)
		if partition.IsEntryKey(key) && (!l.events || !slices.Contains(events.Channels(), partition.Entry{Key: key}.Channel())) {
			return nil
		}
		if boundary := keys.Boundary(key); !bytes.Equal(boundary, l.boundary) {
			if l.boundary != nil && time.Now().After(l.until) {
				l.reply.Next = bytes.Clone(boundary)
				return errSliceOver
			}
			l.boundary = append(l.boundary[:0], boundary...)
		}
		row, err := l.salvage(key, row)
		if err != nil {
			return err
		}
		row, _, err = queue.TakeAccess(key, row)
		if err != nil {
			return err
		}
		l.reply.Bytes += int64(len(key) + len(row.Value))
		for _, span := range row.Spans {
			l.reply.Bytes += span.Length
		}
		renamed = m.appendRenamed(renamed[:0], key)
		if l.weigh { // What is shared is counted once, at the end.
			row.Spans = slices.DeleteFunc(row.Spans, l.shared.Covers)
		}
		shiftedKey, row, err := object.ShiftTimers(renamed, row, l.shift+m.ExtraShift)
		if err == nil {
			out, err = l.writerFor(ctx, m, out)
		}
		if err != nil {
			return err
		}
		return out.Add(ctx, shiftedKey, row)
	})
	if err != nil && !errors.Is(err, errSliceOver) {
		return err
	} else if out == nil {
		return nil
	}
	return out.Close(ctx)
}

// extentFiles reads one range's extents from an archive. It is an lsm.Store.
type extentFiles struct {
	archive *Archive
	byID    map[stream.ExtentID]extentFile
}

func (a *Archive) extentFiles(r rangeState) extentFiles {
	files := extentFiles{a, map[stream.ExtentID]extentFile{}}
	for _, f := range r.Extents {
		files.byID[f.ID] = f
	}
	return files
}

func (e extentFiles) readSpan(ctx context.Context, dst []byte, span stream.Span) error {
	return e.readPayload(ctx, dst, span, 0)
}

func (e extentFiles) ReadSpan(ctx context.Context, span stream.Span) ([]byte, error) {
	dst := make([]byte, span.Length)
	return dst, e.readSpan(ctx, dst, span)
}

// readPayload fills dst from an offset in a span.
func (e extentFiles) readPayload(ctx context.Context, dst []byte, span stream.Span, offset int64) error {
	f, listed := e.byID[span.Extent]
	if !listed {
		return rpc.Errorf(rpc.Corrupt, "the backup is damaged: a row needs extent %d, which it lacks", span.Extent)
	}
	span, skip := span.Narrow(offset, int64(len(dst)))
	stored := buffer.Get(int(stream.StoredBytes(span.Length)))
	defer buffer.Put(stored)
	if err := e.archive.readAt(ctx, f.name(), f.Length, stored, span.Offset); err != nil {
		return err
	}
	blocks := stream.BlockReader{Rest: stored, At: stream.Position{Extent: span.Extent, Offset: span.Offset}}
	_, err := blocks.AppendPayload(dst[:0], int(skip), len(dst))
	return err
}

func (e extentFiles) Read(ctx context.Context, id lsm.TableID, tableBytes, offset, length int64) ([]byte, error) {
	dst := buffer.Get(int(length))
	return dst, e.readPayload(ctx, dst, stream.Span{Extent: stream.ExtentID(id), Length: tableBytes}, offset)
}

func (extentFiles) Write(context.Context, []byte) (lsm.TableID, error) {
	return 0, errors.ErrUnsupported
}
