package blob

import (
	"bytes"
	"context"
	"io"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/frontend/httpd"
	"strake/internal/object/blob"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// A download is fetched in windows, a few of them ahead of its reader.
	windowBytes  = 512 << 10
	windowPieces = 16
	windowsAhead = 4

	// maxSmallPieces can be read in a few seconds, though each takes a seek.
	maxSmallPieces = 1024

	// A download to a client can always have one window of minWindowBytes, so it never waits for memory.
	minWindowBytes = httpd.SmallAnswerBytes
)

// download reads a blob's content from extent nodes. It holds the extents
// meanwhile, so nothing that happens to the blob can change what it reads.
type download struct {
	read         ReadFunc
	freshContext func() context.Context
	progressed   func()
	recheck      func() error
	release      func()
	transfer     *httpd.Transfer // Nil if the request has reserved for all the windows.

	// locate asks the owner where a part of the same content lies now. It is nil if that cannot be done.
	locate func(blob.Range) (*blob.Content, error)
	hold   func(*blob.Content) (release func())

	unlocated blob.Parts // What follows unasked. The download breaks off if the blob changes before that has been found.
	unasked   blob.Range
	relocated blob.Range   // What was left when its extents were last found to be gone.
	pieces    []blob.Piece // Those that overlap unasked.
	asked     []askedWindow
	ready     []byte
	window    []byte           // All the memory that ready lies in, if it may be recycled.
	memory    admission.Permit // For window.
}

type askedWindow struct {
	from   int64
	result chan window
	memory admission.Permit
}

type window struct {
	data []byte
	err  error
}

// open starts reading content, which has just come from the owner of a blob. It reserves so many bytes besides, for what the
// caller does with the result, which the caller closes.
func (c *call) open(of source, content *blob.Content, besides int64) (*download, error) {
	d := newDownload(c, content)
	if content.InParts {
		d.locateIn(c, of, content)
	}
	if err := c.r.ReserveToRead(min(d.unasked.Len()+d.unlocated.Left.Len(), windowsAhead*windowBytes) + besides); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// openForClient is open for content that a client reads at its own pace. It claims memory for one window at a time.
func openForClient(c *call, content *blob.Content) *download {
	d := newDownload(c, content)
	c.r.TakeTurnsInRange(blob.RangeStart(c.ref))
	d.transfer = c.r.BeginTransfer()
	d.locateIn(c, ownSource(c), content)
	return d
}

// ownSource is the blob that a read is addressed to.
func ownSource(c *call) source { return source{ref: c.ref, snapshot: c.in.snapshot("snapshot")} }

// locateIn lets the download ask for parts of the content, which has come from that blob.
func (d *download) locateIn(c *call, of source, content *blob.Content) {
	contexts := c.r.ChunkContexts()
	d.hold, d.locate = c.Hold, readerOf(content, func(within blob.Range) (*blob.Content, error) {
		return of.ref.Read(contexts(), of.snapshot, within, blob.Conditions{})
	})
}

// isSmall reports whether content is read within its request's own time limit. Each window of any other has a limit of its own.
func isSmall(content *blob.Content) bool {
	return !content.InParts && content.Range.Len() <= windowBytes && len(content.Pieces) <= maxSmallPieces
}

func newDownload(c *call, content *blob.Content) *download {
	if content.Served() {
		return &download{ready: content.Data, release: func() {}}
	}
	if isSmall(content) { // Its owner has just confirmed the request's credentials.
		return plainDownload(c.r.Context(), content, c.Streams.Read, c.Hold(content))
	}
	d := &download{
		read: c.Streams.Read, freshContext: c.r.FreshContext, progressed: c.r.CountAsArrival, recheck: c.Auth.GuardDownload(c.r, content.Range.Len()),
		release: c.Hold(content), unasked: content.Range, pieces: content.Pieces,
	}
	if content.InParts {
		d.unasked, d.unlocated.Left = blob.Range{}, content.Range
	}
	return d
}

// ReadFunc appends to dst the length bytes at offset in span.
type ReadFunc func(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error)

// NewReader reads content for a caller that is no request. It holds no extent, and so may fail if the blob changes or moves.
func NewReader(ctx context.Context, content *blob.Content, read ReadFunc) io.Reader {
	if content.Served() {
		return bytes.NewReader(content.Data)
	}
	return plainDownload(ctx, content, read, func() {})
}

func plainDownload(ctx context.Context, content *blob.Content, read ReadFunc, release func()) *download {
	return &download{
		read: read, freshContext: func() context.Context { return ctx }, progressed: func() {}, recheck: func() error { return nil },
		release: release, unasked: content.Range, pieces: content.Pieces,
	}
}

// Hold keeps content's extents from being deleted until release is called.
func (s *Service) Hold(content *blob.Content) (release func()) {
	var ids []stream.ExtentID
	seen := map[stream.ExtentID]bool{}
	for _, p := range content.Pieces {
		if id := p.Span.Extent; len(p.Inline) == 0 && !seen[id] {
			ids, seen[id] = append(ids, id), true
		}
	}
	release = s.Streams.PinForReading(context.Background(), ids)
	s.Streams.Learn(content.Extents) // Afterwards, or a drop could come between and have them forgotten.
	return release
}

// nextWindow takes the start of what has not been asked for.
func (d *download) nextWindow(bytes int64) (within blob.Range, pieces []blob.Piece) {
	within = blob.Range{From: d.unasked.From, To: d.unasked.From + min(bytes, d.unasked.Len())}
	for len(d.pieces) > 0 && d.pieces[0].Offset < within.To {
		p := d.pieces[0]
		if len(pieces) == windowPieces {
			within.To = p.Offset
			break
		}
		pieces = append(pieces, p.Within(within.From, within.To))
		if p.End() > within.To {
			break
		}
		d.pieces = d.pieces[1:]
	}
	d.unasked.From = within.To
	return within, pieces
}

func (d *download) askAhead() {
	for len(d.asked) < windowsAhead && d.unasked.Len() > 0 {
		bytes, memory := d.claimWindow()
		if bytes == 0 {
			return
		}
		within, pieces := d.nextWindow(bytes)
		ctx, result := d.freshContext(), make(chan window, 1)
		d.asked = append(d.asked, askedWindow{within.From, result, memory})
		go func() { result <- d.fetch(ctx, pieces, within) }()
	}
}

// claimWindow returns the size and the memory of a further window, or zero if those that were asked for must do.
func (d *download) claimWindow() (bytes int64, _ admission.Permit) {
	if d.transfer == nil {
		return windowBytes, admission.Permit{}
	}
	fair := d.transfer.FairBytes()
	bytes = min(windowBytes, fair/2/minWindowBytes*minWindowBytes)
	if bytes > 0 && int64(len(d.asked)+1)*bytes <= fair {
		if memory, ok := d.transfer.AcquireIfFree(bytes); ok {
			return bytes, memory
		}
	}
	if len(d.asked) > 0 {
		return 0, admission.Permit{}
	}
	return minWindowBytes, admission.Permit{}
}

func (d *download) fetch(ctx context.Context, pieces []blob.Piece, within blob.Range) (w window) {
	defer httpd.ContainPanic(&w.err)
	w.data, w.err = blob.Gather(pieces, within, func(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
		return d.read(ctx, dst, span, offset, length)
	})
	return w
}

// fill makes some bytes ready, or fails with io.EOF.
func (d *download) fill() error {
	if len(d.ready) > 0 {
		return nil
	}
	buffer.Put(d.window)
	d.window = nil
	d.memory.Release()
	d.askAhead()
	if len(d.asked) == 0 {
		return d.fillFromNextPart()
	}
	next := <-d.asked[0].result
	if rpc.CodeOf(next.err) == rpc.NotFound && d.relocate() {
		return d.fill()
	}
	d.progressed()
	d.memory = d.asked[0].memory
	d.asked, d.ready, d.window = d.asked[1:], next.data, next.data
	if next.err != nil {
		return next.err
	}
	return d.recheck()
}

func (d *download) fillFromNextPart() error {
	if d.unlocated.Left.Len() == 0 {
		return io.EOF
	}
	part, err := d.unlocated.Next(d.locate)
	if err != nil {
		return err
	}
	d.goOnWith(part)
	return d.fill()
}

// goOnWith is for a download that has no window under way.
func (d *download) goOnWith(content *blob.Content) {
	release := d.hold(content)
	d.release()
	d.release, d.asked, d.unasked, d.pieces = release, nil, content.Range, content.Pieces
	if content.Served() {
		d.ready, d.unasked = content.Data, blob.Range{}
	}
}

// relocate starts again at the first window that has been asked for, whose extent is gone. A hold lapses
// if this process stalls for long, and the collector may then have moved the blob. It reports false if that is not so.
func (d *download) relocate() bool {
	left := blob.Range{From: d.asked[0].from, To: d.unasked.To}
	if d.locate == nil || left == d.relocated {
		return false
	}
	content, err := d.locate(left)
	if err != nil {
		return false
	}
	for i := range d.asked {
		if i > 0 {
			buffer.Put((<-d.asked[i].result).data)
		}
		d.asked[i].memory.Release()
	}
	d.relocated = left
	d.goOnWith(content)
	return true
}

func (d *download) Read(b []byte) (int, error) {
	if err := d.fill(); err != nil {
		return 0, err
	}
	n := copy(b, d.ready)
	d.ready = d.ready[n:]
	return n, nil
}

// WriteTo saves the copy that Read makes.
func (d *download) WriteTo(w io.Writer) (total int64, err error) {
	for err = d.fill(); err == nil; err = d.fill() {
		n, err := w.Write(d.ready)
		total, d.ready = total+int64(n), nil
		if err != nil {
			return total, err
		}
	}
	if err == io.EOF {
		err = nil
	}
	return total, err
}

// Close lets go of the extents and the memory. Reads that are still under way end by themselves.
func (d *download) Close() error {
	d.release()
	d.memory.Release()
	for i := range d.asked {
		d.asked[i].memory.Release()
	}
	if d.transfer != nil {
		d.transfer.End()
		d.transfer = nil
	}
	return nil
}
