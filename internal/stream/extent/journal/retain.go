package journal

import (
	"hash/crc32"
	"math"
	"slices"

	"strake/internal/disk"
	"strake/internal/wire"
)

// A segment that is still much needed when its turn comes is retained: it leaves the ring, and keeps its
// data where they are. It gains an index, so that Open need not read the rest, and then a suffix to its name.
//
//	retained segment = batches | index | index's size (4) | index's checksum (4)
//	index            = for each piece: extent, offset, where it lies in the segment, size
//
// The checksum continues from the segment's stamp, so the index of an earlier use does not pass.
const (
	retainedSuffix = ".retained"
	trailerBytes   = 8
)

// Piece is some of an extent's data, in a retained segment.
type Piece struct {
	Extent uint64
	Offset int64
	Place  Place
}

// Retain has a filled segment stay readable once it is released, and every later Open report the pieces, until Discard.
func (j *Journal) Retain(number uint64, pieces []Piece) {
	var index []byte
	for _, p := range pieces {
		for _, field := range [...]uint64{p.Extent, uint64(p.Offset), uint64(p.Place.At), uint64(p.Place.Size)} {
			index = wire.AppendUint(index, field)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.filled[slices.IndexFunc(j.filled, func(s *segment) bool { return s.number == number })]
	s.unwrittenIndex, j.retained[number] = index, s
}

// Retained lists the retained segments, in no order.
func (j *Journal) Retained() (list []Segment) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, s := range j.retained {
		list = append(list, Segment{s.number, s.size, s.filledAt})
	}
	return list
}

// IsRetained reports whether a segment has left the ring, and has not been discarded.
func (j *Journal) IsRetained(number uint64) bool { return j.retainedName(number) != "" }

// LookUpRetained fails if a retained segment's file is missing, which reads through its open handle would not show.
func (j *Journal) LookUpRetained(number uint64) error {
	name := j.retainedName(number)
	if name == "" {
		return nil
	}
	if _, err := j.config.FS.Size(name); j.IsRetained(number) { // Otherwise it may have been recycled.
		return err
	}
	return nil
}

func (j *Journal) retainedName(number uint64) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	if s := j.retained[number]; s != nil && !slices.Contains(j.released, s) { // Until then Tend may be renaming it.
		return s.name
	}
	return ""
}

// Discard gives up a segment that was retained and released.
func (j *Journal) Discard(number uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if s := j.retained[number]; !slices.Contains(j.released, s) {
		j.released = append(j.released, s)
	}
	delete(j.retained, number)
	j.needsTending.Notify()
}

// writeIndex takes the oldest released segment out of the ring. Until that has succeeded the
// segment stays first, since Open would take the absence of a later one for a loss.
func (j *Journal) writeIndex(s *segment) error {
	if s.unwrittenIndex != nil {
		trailer := order.AppendUint32(slices.Clip(s.unwrittenIndex), uint32(len(s.unwrittenIndex)))
		trailer = order.AppendUint32(trailer, crc32.Update(uint32(s.stamp), castagnoli, trailer))
		if err := j.appendPages(s, trailer); err != nil {
			return err
		}
		if err := j.config.FS.Rename(s.name, s.name+retainedSuffix); err != nil {
			return err
		}
		s.name += retainedSuffix
		s.unwrittenIndex = nil
	}
	if err := j.syncNames(); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.retained[s.number] != nil { // Otherwise it has been discarded meanwhile.
		j.released = j.released[1:]
	}
	return nil
}

// appendPages durably makes a segment's file end with tail, and closes its writer.
func (j *Journal) appendPages(s *segment, tail []byte) (err error) {
	pages := disk.AlignedBuffer(padded(len(tail)))
	copy(pages[len(pages)-len(tail):], tail)
	if s.writer == nil {
		s.writer, err = j.config.FS.OpenSynchronous(s.name)
	}
	if err == nil {
		_, err = s.writer.WriteAt(pages, s.size)
	}
	if err == nil { // A recycled file may have had a longer index.
		err = s.reader.Truncate(s.size + int64(len(pages)))
	}
	if err == nil {
		err = s.reader.Sync()
	}
	if err == nil {
		s.closeWriter()
	}
	return err
}

// readIndex reports a retained segment's pieces. If the index is damaged there are none, and those who needed them find a gap.
func (r *replay) readIndex(s *segment, fileBytes int64) error {
	var trailer [trailerBytes]byte
	if fileBytes < trailerBytes {
		return nil
	}
	if _, err := s.reader.ReadAt(trailer[:], fileBytes-trailerBytes); err != nil {
		return r.skip(s, err)
	}
	indexBytes := int64(order.Uint32(trailer[:]))
	if indexBytes > fileBytes-trailerBytes {
		return nil
	}
	covered := make([]byte, indexBytes+trailerBytes-checksumBytes)
	start := fileBytes - trailerBytes - indexBytes
	if _, err := s.reader.ReadAt(covered, start); err != nil {
		return r.skip(s, err)
	}
	if crc32.Update(uint32(s.stamp), castagnoli, covered) != order.Uint32(trailer[trailerBytes-checksumBytes:]) {
		return nil
	}
	s.size = start / disk.PageBytes * disk.PageBytes
	for index := wire.NewReader(covered[:indexBytes]); index.Len() > 0; {
		extent, offset, at, size := index.Uint(), index.Uint(), index.Uint(), index.Uint()
		if index.Err() != nil || offset > math.MaxInt64/2 || max(at, size) > uint64(start) {
			break
		}
		r.to.Retained(Piece{extent, int64(offset), Place{s.number, int64(at), int64(size)}})
	}
	return nil
}
