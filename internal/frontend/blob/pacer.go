package blob

import (
	"hash/maphash"
	"time"

	"strake/internal/object/blob"
)

const (
	pacedChunkBytes = 1 << 20
	chunksPerBlob   = 3
	maxPause        = time.Second
	pacerLanes      = 256
)

// pacer keeps few large chunks of any one blob in memory at once. SDKs send many
// blocks side by side, but all go to one owner and one extent, where more than a
// few would only queue. The rest are better left in their sockets.
//
// Nobody waits long, so slow clients cannot block each other or the blobs that
// share their lane. Request.Reserve is the hard limit.
type pacer struct {
	seed  maphash.Seed
	lanes [pacerLanes]chan struct{}
}

func newPacer() *pacer {
	p := &pacer{seed: maphash.MakeSeed()}
	for i := range p.lanes {
		p.lanes[i] = make(chan struct{}, chunksPerBlob)
	}
	return p
}

// admit waits for a chunk's turn. The caller calls done once the chunk has been stored or dropped.
func (p *pacer) admit(ref blob.Ref, chunkBytes int64) (done func()) {
	if chunkBytes < pacedChunkBytes {
		return func() {}
	}
	lane := p.lanes[maphash.Comparable(p.seed, ref)%pacerLanes]
	select {
	case lane <- struct{}{}:
		return func() { <-lane }
	case <-time.After(maxPause):
		return func() {}
	}
}
