package extent

import (
	"errors"
	"hash/crc32"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	chunkBytes  = 1 << 20
	maxSuspects = 1024

	// rereadInterval is long, since repair replaces a damaged replica far sooner if it can.
	rereadInterval = 5 * time.Minute
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// goodPrefix measures the good blocks at the start of stored, and those of them
// that make whole payloads.
func goodPrefix(stored []byte, at stream.Position) (good, whole int) {
	for blocks := (stream.BlockReader{Rest: stored, At: at}); good < len(stored); {
		last, err := blocks.Skip()
		if err != nil {
			break
		}
		good = len(stored) - len(blocks.Rest)
		if last {
			whole = good
		}
	}
	return good, whole
}

// scan checks the blocks between two payload boundaries. It returns where the
// last good payload ends, a digest of the good blocks, and what stopped it short.
func scan(id stream.ExtentID, read func(dst []byte, offset int64) error, from, to int64) (end int64, digest uint32, err error) {
	buffer := make([]byte, min(chunkBytes, to-from))
	for end = from; from < to; {
		chunk := buffer[:min(chunkBytes, to-from)]
		if err := read(chunk, from); err != nil {
			return end, digest, err
		}
		good, whole := goodPrefix(chunk, stream.Position{Extent: id, Offset: from})
		if good == 0 {
			break
		}
		if whole > 0 {
			end = from + int64(whole)
		}
		digest, from = stream.UpdateDigest(digest, chunk[:good]), from+int64(good)
	}
	if end < to {
		return end, digest, stream.ErrBadBlock
	}
	return end, digest, nil
}

// check reads a replica up to its present length, and marks it if it is damaged. A sealed file that is whole loses its mark.
func (s *scrubber) check(id stream.ExtentID, class admission.Class) (found stream.Inspection, err error) {
	for range maxMoves {
		found, err = s.checkOnce(id, class)
		if !errors.Is(err, errMoved) {
			break
		}
	}
	return found, err
}

func (s *scrubber) checkOnce(id stream.ExtentID, class admission.Class) (stream.Inspection, error) {
	s.table.mu.Lock()
	r := s.table.replicas[id]
	if r == nil {
		s.table.mu.Unlock()
		return stream.Inspection{Extent: id, Missing: true}, nil
	}
	found := stream.Inspection{Extent: id, Sealed: r.sealed, Length: r.length}
	findings, mendable := r.findings, s.table.markableLocked(r)
	s.table.mu.Unlock()

	s.io.files.reopen(r.file) // An open handle would hide a file that has vanished.
	s.lookForSegments(r)
	end, digest, err := scan(id, func(dst []byte, offset int64) error {
		if class == admission.Scrub {
			s.life.sleep(scrubTime(int64(len(dst))))
		}
		if s.life.ended() {
			return errClosed
		}
		return s.io.readReplica(access{class, diskOnly}, r, dst, offset)
	}, 0, found.Length)

	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	s.checkedBytes += end
	switch {
	case r.gone || r.length < found.Length:
		return found, errMoved
	case errors.Is(err, stream.ErrBadBlock):
		s.table.damageLocked(r, end, err)
	case rpc.CodeOf(err) == rpc.Corrupt:
		s.table.distrustLocked(r, end, err)
	case err != nil:
		return found, err
	case mendable && r.lost && r.findings == findings:
		s.table.mendLocked(r)
	}
	found.Corrupt, found.Digest = r.damaged, digest
	return found, nil
}

func (n *Node) inspect(ids []stream.ExtentID) (found []stream.Inspection, err error) {
	found = make([]stream.Inspection, len(ids))
	for i, id := range ids {
		found[i], err = n.storeOf(id).scrubber.check(id, admission.Repair)
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (n *Node) suspect(id stream.ExtentID) (rpc.None, error) {
	n.storeOf(id).scrubber.queueCheck(id)
	return rpc.None{}, nil
}

func (s *scrubber) queueCheck(id stream.ExtentID) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if r := s.table.replicas[id]; r != nil && !r.suspected && !r.damaged {
		select {
		case s.suspects <- r:
			r.suspected = true
		default: // The scrub will come to it.
		}
	}
}

func (s *scrubber) checkSuspects() {
	for {
		select {
		case <-s.life.ctx.Done():
			return
		case r := <-s.suspects:
			_, _ = s.check(r.id, admission.Repair) // If it could not be read at present, the next reader will ask again.
			s.table.mu.Lock()
			r.suspected = false
			s.table.mu.Unlock()
		}
	}
}

// rereadMarked finds the files whose bad read was a passing fault. One of them may be an extent's last replica.
func (s *scrubber) rereadMarked() {
	for running := true; running; running = s.life.sleep(rereadInterval) {
		s.table.mu.Lock()
		marked := s.table.markableReplicasLocked()
		s.table.mu.Unlock()
		for _, r := range marked {
			_, _ = s.check(r.id, admission.Repair) // The next pass tries again.
		}
	}
}
