package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/pack"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const replayReadBytes = 4 << 20

var errGap = rpc.Errorf(rpc.Corrupt, "the log has a gap")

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
	payloads [][]byte // Read, and perhaps not yet applied.
}

// newReplay must be called before the new log has extents of its own.
func newReplay(s *Set, after uint64, apply func(record []byte) error) *replay {
	r := &replay{set: s, apply: apply, last: after}
	for _, extent := range s.Extents(stream.Log) {
		r.extents = append(r.extents, replayedExtent{id: extent.ID})
	}
	return r
}

// read reads on in each extent, as far as limit says. That must be where an append ends.
func (r *replay) read(limit func(stream.Extent) int64) error {
	var group errgroup.Group
	for i := range r.extents {
		e := &r.extents[i]
		described := r.set.describe(e.id)
		group.Go(func() error {
			end := max(e.offset, limit(described))
			payloads, err := r.set.readPayloads(e.id, e.offset, end)
			if err == nil {
				e.offset, e.payloads = end, append(e.payloads, payloads...)
			} else if described.Doubtful {
				_ = r.set.Refresh([]stream.ExtentID{e.id}) // Its tail may have been given up, in time for the next try.
			}
			return err
		})
	}
	return group.Wait()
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
func (s *Set) joinRecords(extents []replayedExtent, after uint64, whole bool) (records [][]byte, err error) {
	recoveriesBefore := func(i int) uint64 { return uint64(extents[i].id) / coordinator.RecoveryStride }
	for from, to := 0, 0; from < len(extents); from = to {
		var payloads [][]byte
		for ; to < len(extents) && recoveriesBefore(to) == recoveriesBefore(from); to++ {
			payloads = append(payloads, extents[to].payloads...)
		}
		more, err := orderRecords(payloads, after+uint64(len(records)))
		records = append(records, more...)
		if whole && errors.Is(err, errGap) && recoveriesBefore(from) < uint64(s.owner.Epoch)/coordinator.RecoveryStride {
			s.client.config.Log.Warn("leaving out the writes after those that a recovery has lost", "set", s.owner.Set, "error", err)
		} else if err != nil {
			return records, err
		}
	}
	return records, nil
}

// readPayloads returns the payload of each append between two offsets.
func (s *Set) readPayloads(id stream.ExtentID, offset, end int64) (payloads [][]byte, err error) {
	for length := int64(replayReadBytes); offset < end; {
		request := stream.ReadRequest{Extent: id, Offset: offset, Length: min(length, end-offset)}
		var whole [][]byte
		var used int64
		err := s.client.readStored(s.ctx, request, func(stored []byte) (err error) {
			whole, used, err = splitPayloads(stored, request.Start(), offset+request.Length == end)
			return err
		})
		if err != nil {
			return nil, err
		}
		if used == 0 && length == stream.MaxTransferBytes {
			return nil, rpc.Errorf(rpc.Corrupt, "log extent %d has no whole append at %d", id, offset)
		} else if used == 0 {
			length = stream.MaxTransferBytes // No append is longer.
		}
		payloads, offset = append(payloads, whole...), offset+used
	}
	return payloads, nil
}

// splitPayloads checks stored blocks, and joins those of each append where they lie. It leaves off a
// last append that the read has cut short, and says how many stored bytes the others took.
func splitPayloads(stored []byte, at stream.Position, endsExtent bool) (payloads [][]byte, used int64, err error) {
	blocks := stream.BlockReader{Rest: stored, At: at}
	payload := stored[:0]
	for len(blocks.Rest) >= stream.BlockBytes || endsExtent && len(blocks.Rest) > 0 {
		part, last, err := blocks.Next()
		if err != nil {
			return nil, 0, err
		}
		if payload = append(payload, part...); last { // That overwrites only what has been checked.
			payloads, used = append(payloads, payload), blocks.At.Offset-at.Offset
			payload = payload[len(payload):]
		}
	}
	return payloads, used, nil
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
		if packed, ok := bytes.CutPrefix(payload, []byte{packedFormat}); ok {
			var err error
			if payload, err = pack.Unpack(nil, packed); err != nil {
				return nil, rpc.Errorf(rpc.Corrupt, "a batch of the log: %v", err)
			}
		}
		r := wire.NewReader(payload)
		if format := r.Byte(); format != batchFormat {
			return nil, rpc.Errorf(rpc.Corrupt, "the log has format %d, which this version does not know", format)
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
