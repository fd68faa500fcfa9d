package extent

import (
	"slices"
	"time"

	"strake/internal/buffer"
	"strake/internal/stream"
)

const (
	// A hard disk keeps so many stretches of chunkBytes. That is more than the copies that a node serves at once.
	maxStretches = 8

	// stretchLife keeps a copy that is tried again from getting the same bad bytes.
	stretchLife = 5 * time.Second
)

// sequentialReads reads a hard disk in whole chunks for background work. That asks for as little as 32 KiB
// at a time, to spare a busy network, and each such piece would cost a seek.
type sequentialReads struct {
	turn      chan struct{} // Guards stretches, and is held while the disk is read.
	stretches []stretch     // The oldest first.
}

func newSequentialReads() *sequentialReads { return &sequentialReads{turn: make(chan struct{}, 1)} }

type stretch struct {
	of     *replica
	offset int64
	stored []byte
	readAt time.Time
}

// read fills dst from a sealed replica. It reports false if the bytes must be read as they were asked for, which finds out what is wrong with them.
func (s *sequentialReads) read(io *replicaIO, q stream.ReadRequest, r *replica, length int64, dst []byte) bool {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	for offset := q.Offset; len(dst) > 0; {
		start := offset / chunkBytes * chunkBytes
		i := slices.IndexFunc(s.stretches, func(t stretch) bool { return t.of == r && t.offset == start && time.Since(t.readAt) < stretchLife })
		if i < 0 {
			next := stretch{r, start, buffer.Get(int(min(chunkBytes, length-start))), time.Now()}
			if io.readReplica(accessFor(q), r, next.stored, start) != nil {
				return false
			}
			if len(s.stretches) == maxStretches {
				buffer.Put(s.stretches[0].stored)
				s.stretches = slices.Delete(s.stretches, 0, 1)
			}
			i, s.stretches = len(s.stretches), append(s.stretches, next)
		}
		n := copy(dst, s.stretches[i].stored[min(offset-start, int64(len(s.stretches[i].stored))):])
		if n == 0 {
			return false
		}
		dst, offset = dst[n:], offset+int64(n)
	}
	return true
}
