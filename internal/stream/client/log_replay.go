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

// Replay is what earlier owners left in the log.
type Replay struct {
	// Records follow on from the one asked for, with no gap and no repeat.
	Records [][]byte

	// Doubtful means that some may have fewer than three copies. They must be
	// stored again before anything that depends on them is answered.
	Doubtful bool
}

// ReadLog returns the records after the given one. It is for a set that has just
// been acquired, whose log extents are all sealed.
func (s *Set) ReadLog(after uint64) (Replay, error) {
	extents := s.Extents(stream.Log)
	payloads := make([][][]byte, len(extents))
	var replay Replay
	var group errgroup.Group
	for i, extent := range extents {
		replay.Doubtful = replay.Doubtful || extent.Doubtful
		group.Go(func() (err error) {
			if payloads[i], err = s.readPayloads(extent); err != nil && extent.Doubtful {
				_ = s.Refresh([]stream.ExtentID{extent.ID}) // Its tail may have been given up, in time for the next try.
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		replay.Records, err = s.joinRecords(extents, payloads, after)
	}
	return replay, err
}

// joinRecords orders the records of the extents, which are in order of ID.
//
// A forced recovery of the coordinators may have lost an extent from the middle of the
// log. What was written before that recovery then ends at the gap, and later owners have
// gone on from there. Their first checkpoint drops the rest, so none ever starts beyond it.
func (s *Set) joinRecords(extents []stream.Extent, payloads [][][]byte, after uint64) (records [][]byte, err error) {
	recoveriesBefore := func(i int) uint64 { return uint64(extents[i].ID) / coordinator.RecoveryStride }
	for from, to := 0, 0; from < len(extents); from = to {
		for to < len(extents) && recoveriesBefore(to) == recoveriesBefore(from) {
			to++
		}
		more, err := orderRecords(slices.Concat(payloads[from:to]...), after+uint64(len(records)))
		if errors.Is(err, errGap) && recoveriesBefore(from) < uint64(s.owner.Epoch)/coordinator.RecoveryStride {
			s.client.config.Log.Warn("leaving out the writes after those that a recovery has lost", "set", s.owner.Set, "error", err)
		} else if err != nil {
			return nil, err
		}
		records = append(records, more...)
	}
	return records, nil
}

// readPayloads returns the payload of each append to a sealed extent.
func (s *Set) readPayloads(extent stream.Extent) ([][]byte, error) {
	var payloads [][]byte
	var unfinished []byte
	for offset := int64(0); offset < extent.Length; {
		request := stream.ReadRequest{Extent: extent.ID, Offset: offset, Length: min(replayReadBytes, extent.Length-offset)}
		blocks := stream.BlockReader{At: request.Start()}
		err := s.client.readStored(s.ctx, request, func(stored []byte) (err error) {
			blocks.Rest, err = wholeBlocks(stored, blocks.At, offset+request.Length == extent.Length)
			return err
		})
		if err != nil {
			return nil, err
		}
		offset += int64(len(blocks.Rest))
		for len(blocks.Rest) > 0 {
			part, last, _ := blocks.Next() // wholeBlocks has checked it.
			switch {
			case !last:
				unfinished = append(unfinished, part...)
			case unfinished == nil: // A payload of one block needs no copy.
				payloads = append(payloads, part)
			default:
				payloads = append(payloads, append(unfinished, part...))
				unfinished = nil
			}
		}
	}
	if unfinished != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "log extent %d ends in the middle of an append", extent.ID)
	}
	return payloads, nil
}

// wholeBlocks checks stored, leaving off a last block that the read may have cut short.
func wholeBlocks(stored []byte, at stream.Position, endsExtent bool) ([]byte, error) {
	blocks := stream.BlockReader{Rest: stored, At: at}
	for len(blocks.Rest) >= stream.BlockBytes || endsExtent && len(blocks.Rest) > 0 {
		if _, _, err := blocks.Next(); err != nil {
			return nil, err
		}
	}
	return stored[:len(stored)-len(blocks.Rest)], nil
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
