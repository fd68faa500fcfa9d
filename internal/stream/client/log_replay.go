package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admission"
	"strake/internal/compress"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A part of each extent is read while the part before is applied. It is about replayReadBytes long, or readsPerPart reads
// if the window allows only short ones. An append that the part's last read has cut short is read again with the next part.
const replayReadBytes, readsPerPart = 2 << 20, 16

var errGap = rpc.Errorf(rpc.Corrupt, "the log has a gap")

func errUnknownFormat(format byte) error {
	return rpc.Errorf(rpc.Corrupt, "the log has format %d, which this version does not know", format)
}

// replay reads the extents that earlier owners left, a part at a time, and applies their records.
type replay struct {
	set     *Set
	apply   func(record []byte) error
	last    uint64           // The last record applied.
	extents []replayedExtent // In order of ID.
}

type replayedExtent struct {
	id       stream.ExtentID
	offset   int64    // How far it has been read.
	reached  int64    // Likewise, but with a part that must be read again because another extent's could not be.
	payloads [][]byte // Read and decompressed, and perhaps not yet applied.
}

// newReplay must be called before the new log allocates extents of its own.
func newReplay(s *Set, after uint64, apply func(record []byte) error) *replay {
	r := &replay{set: s, apply: apply, last: after}
	for _, extent := range s.Extents(stream.Log) {
		if s.firstLog != nil && extent.ID == s.firstLog.id() {
			continue
		}
		read := replayedExtent{id: extent.ID}
		if i := slices.IndexFunc(s.previewed, func(e replayedExtent) bool { return e.id == extent.ID }); i >= 0 {
			read = s.previewed[i]
		}
		r.extents = append(r.extents, read)
	}
	s.previewed = nil
	return r
}

// replayPart is what one step of a replay has read of one extent.
type replayPart struct {
	payloads [][]byte
	bytes    int64
}

// catchUp applies each extent as far as limit says, which must be where an append ends. It returns
// the records that it applied, even if it could not read them all.
func (r *replay) catchUp(limit func(stream.Extent) int64) (applied [][]byte, unread, err error) {
	for more := true; more; {
		parts := make([]replayPart, len(r.extents))
		var reads errgroup.Group
		reads.Go(func() (unread error) {
			// One at a time, since more would only queue on a narrow link, and seem late.
			for i := range r.extents {
				var err error
				parts[i], err = r.readNext(&r.extents[i], limit)
				unread = cmp.Or(unread, err)
			}
			return unread
		})
		records, err := r.applyRead(false)
		applied, unread = append(applied, records...), reads.Wait()
		if unread != nil || err != nil {
			return applied, unread, err
		}
		more = false
		for i, part := range parts {
			e := &r.extents[i]
			e.offset, e.payloads, more = e.offset+part.bytes, append(e.payloads, part.payloads...), more || part.bytes > 0
		}
	}
	return applied, nil, nil
}

// readNext reads an extent's next part, and counts it as progress unless it has been read before.
func (r *replay) readNext(e *replayedExtent, limit func(stream.Extent) int64) (replayPart, error) {
	part, err := r.set.sifting.readPart(r.set, e.id, e.offset, limit)
	if end := e.offset + part.bytes; err == nil && end > e.reached {
		r.set.replayedStored.Add(end - e.reached)
		e.reached = end
		for _, payload := range part.payloads {
			r.set.replayed.Add(int64(len(payload)))
		}
	}
	return part, err
}

// applyRead applies the records that have been read, and returns them. Until the last call a gap
// only ends them, since what fills it may be yet to be read.
func (r *replay) applyRead(last bool) (records [][]byte, err error) {
	records, err = r.set.joinRecords(r.extents, r.last, last)
	if err != nil && (last || !errors.Is(err, errGap)) {
		return nil, err
	}
	for i := 0; i < len(r.extents) && err == nil; i++ {
		r.extents[i].payloads = nil
	}
	for _, record := range records {
		if err := r.apply(record); err != nil {
			return nil, rpc.Errorf(rpc.Corrupt, "log record %d: %v", r.last+1, err)
		}
		r.last++
	}
	return records, nil
}

// joinRecords orders the records of the extents. With errGap it returns those before the gap.
//
// A forced recovery of the coordinators may have lost an extent from the middle of the
// log. What was written before that recovery then ends at the gap, and later owners have
// gone on from there. Their first checkpoint drops the rest, so none ever starts beyond it.
// Where that gap lies is known only when the whole log has been read.
func (s *Set) joinRecords(extents []replayedExtent, after uint64, whole bool) (records [][]byte, err error) {
	recoveriesBefore := func(i int) uint64 { return uint64(extents[i].id) / coordinator.RecoveryStride }
	for from, to := 0, 0; from < len(extents); from = to {
		var payloads [][]byte
		for ; to < len(extents) && recoveriesBefore(to) == recoveriesBefore(from); to++ {
			payloads = append(payloads, extents[to].payloads...)
		}
		more, err := orderRecords(payloads, after+uint64(len(records)))
		records = append(records, more...)
		predates := s.predatesRecovery(extents[from].id)
		if predates && s.firstLost != 0 && after+uint64(len(records)) >= s.firstLost {
			lost := min(uint64(len(more)), after+uint64(len(records))+1-s.firstLost)
			records, err = records[:uint64(len(records))-lost], nil
		}
		gapAllowed := s.skipsGap || predates
		if whole && errors.Is(err, errGap) && gapAllowed {
			s.client.config.Log.Warn("leaving out the writes after those that have been lost", "set", s.owner.Set, "error", err)
		} else if err != nil {
			return records, err
		} else if !whole && to < len(extents) {
			return records, errGap
		}
	}
	return records, nil
}

// readPart reads the next few appends of an extent, or none if it has reached its limit. An append may take several reads.
func (s *Set) readPart(id stream.ExtentID, offset int64, limit func(stream.Extent) int64) (replayPart, error) {
	extent := s.describe(id)
	end := limit(extent)
	transfer := s.client.config.Window.Begin(admission.Append)
	defer transfer.End()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	if extent.Unconfirmed && end > max(offset, extent.Acknowledged) {
		go s.watchTail(ctx, extent, cancel)
	}
	appends := appendReader{at: stream.Position{Extent: id, Offset: offset}, wholeUntil: offset}
	if s.replayPiece.extent != id { // The last may have been on this node's own disk.
		s.replayPiece = replayPiece{extent: id}
	}
	for enough := false; appends.at.Offset < end && !enough; {
		wanted, began := min(replayReadBytes, end-appends.at.Offset), time.Now()
		length := max(s.client.pieceBytes(transfer, id, wanted), min(s.replayPiece.bytes, wanted))
		request := stream.ReadRequest{Extent: id, Offset: appends.at.Offset, Length: length}
		err := s.client.readStored(ctx, transfer, request, func(stored stream.BlockReader) error { return appends.take(stored, request.Offset+length == end) })
		if err != nil && extent.Unconfirmed {
			_ = s.Refresh([]stream.ExtentID{id}) // Its tail may have been given up, in time for the next try.
		}
		if err != nil {
			return replayPart{}, err
		}
		s.replayPiece.observe(length, time.Since(began))
		enough = appends.wholeUntil-offset >= min(readsPerPart*length, replayReadBytes/2)
	}
	if offset < end && appends.wholeUntil == offset {
		return replayPart{}, rpc.Errorf(rpc.Corrupt, "log extent %d has no whole append at %d", id, offset)
	}
	return replayPart{appends.payloads, appends.wholeUntil - offset}, decompress(appends.payloads)
}

// watchTail calls givenUp if the manager truncates the extent. A read of the tail would wait in vain for its only holder.
func (s *Set) watchTail(ctx context.Context, extent stream.Extent, givenUp func()) {
	const interval = 250 * time.Millisecond
	for wait.Sleep(ctx, interval) == nil {
		now, err := stream.Locate.CallWithin(ctx, slowManagerTimeout, s.client.config.Leader, []stream.ExtentID{extent.ID})
		if err == nil && len(now) == 1 && now[0].Sealed && now[0].Length < extent.Length {
			givenUp()
		}
	}
}

// replayPiece is the least that a replay reads at once. The window alone takes the jitter of a wide link for a queue,
// and then lets a replay make only one small read in each round trip.
type replayPiece struct {
	extent    stream.ExtentID
	bytes     int64
	slowReads int // Those that were small, and yet took most of the time that is allowed.
}

// observe leaves a link that proves narrow to the window, since a standing queue there would make the server seem slow.
func (p *replayPiece) observe(read int64, took time.Duration) {
	const pieceTime, maxGrowth, wideBytes, maxSlowReads = 40 * time.Millisecond, 2, 160 << 10, 8
	fitting := min(read*int64(pieceTime)/int64(max(took, 1)), maxGrowth*read)
	if fitting >= wideBytes {
		p.slowReads = 0
	} else if took > pieceTime*3/4 {
		p.slowReads++
	}
	switch {
	case p.slowReads > maxSlowReads:
		p.bytes = 0
	case took <= pieceTime:
		p.bytes = max(p.bytes, fitting)
	default:
		p.bytes = max(p.bytes*3/4, fitting)
	}
}

// decompress replaces the packed batches among payloads with plain ones.
func decompress(payloads [][]byte) (err error) {
	for i, payload := range payloads {
		if compressed, ok := bytes.CutPrefix(payload, []byte{compressedFormat}); ok {
			if payloads[i], err = compress.Decompress(nil, compressed); err != nil {
				return rpc.Errorf(rpc.Corrupt, "a batch of the log: %v", err)
			}
		}
	}
	return nil
}

// appendReader joins the blocks of an extent into the payloads of its appends.
type appendReader struct {
	at         stream.Position // Of the next block.
	payloads   [][]byte
	wholeUntil int64  // Where the last of them ends.
	partial    []byte // What has been read of the next.
}

// take checks the next stored blocks, and joins those of each append where they lie. It leaves
// off a last block that the read may have cut short. If it fails, it has taken nothing.
func (r *appendReader) take(blocks stream.BlockReader, endsExtent bool) error {
	next, payload := *r, blocks.Rest[:0]
	for len(blocks.Rest) >= stream.BlockBytes || endsExtent && len(blocks.Rest) > 0 {
		part, last, err := blocks.Next()
		if err != nil {
			return err
		}
		payload = append(payload, part...) // That overwrites only what has been checked.
		if !last {
			continue
		}
		whole := payload
		if len(next.partial) > 0 {
			whole, next.partial = append(next.partial, payload...), nil
		}
		next.payloads, next.wholeUntil = append(next.payloads, whole), blocks.At.Offset
		payload = payload[len(payload):]
	}
	next.at, next.partial = blocks.At, append(next.partial, payload...)
	*r = next
	return nil
}

// orderRecords turns batches, which may repeat and come in any order, into the
// records that follow after. With errGap it returns those before the gap.
func orderRecords(payloads [][]byte, after uint64) ([][]byte, error) {
	type numbered struct {
		first  uint64
		reader wire.Reader
	}
	batches := make([]numbered, len(payloads))
	for i, payload := range payloads {
		r := wire.NewReader(payload)
		if format := r.Byte(); format != batchFormat {
			return nil, errUnknownFormat(format)
		}
		first := r.Uint()
		batches[i] = numbered{first, r}
	}
	slices.SortFunc(batches, func(a, b numbered) int { return cmp.Compare(a.first, b.first) })

	var records [][]byte
	for _, b := range batches {
		if b.first > after+1 {
			return records, fmt.Errorf("%w: it lacks records %d to %d", errGap, after+1, b.first-1)
		}
		for sequence := b.first; b.reader.Len() > 0; sequence++ {
			if record := b.reader.Bytes(); sequence > after {
				records, after = append(records, record), sequence
			}
		}
		if err := b.reader.Err(); err != nil {
			return nil, rpc.Errorf(rpc.Corrupt, "log record %d: %v", after, err)
		}
	}
	return records, nil
}
