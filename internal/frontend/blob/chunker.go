package blob

import (
	"context"
	"io"
	"time"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/frontend/httpd"
	"strake/internal/object/blob"
)

const (
	// A body of up to maxWholeBytes is always one chunk.
	maxWholeBytes = httpd.SmallRequestBytes

	// Each chunk becomes a piece of its blob, and one command must take over all of an upload's. So none is smaller
	// than minChunkBytes, and no upload has more than the longest has when its chunks are full.
	minChunkBytes = 64 << 10
	maxChunks     = maxPutBytes / blob.ChunkBytes

	// A chunk's memory grows as its bytes arrive, to at most maxChunkGrowth times what has come. It may grow beyond what is
	// fair if its client can be expected to fill it within chunkFillTime, and it waits as long for that memory.
	chunkFillTime  = time.Second
	maxChunkGrowth = 8
)

// chunker divides a payload into chunks, and claims the memory of each. They are full unless the front-end is crowded.
//
// A chunk begins with the least that it may hold. So one that holds more can end at any byte, and give its memory to others.
type chunker struct {
	transfer *httpd.LongUpload // Nil if the request has reserved all that it needs.
	length   int64
	began    time.Time
}

// next reads the chunk at offset. The caller releases its memory, even after an error.
func (k *chunker) next(c *call, p *payload, offset int64) (chunk []byte, memory admission.Permit, err error) {
	full := min(blob.ChunkBytes, k.length-offset)
	length := full
	if k.transfer != nil {
		ctx := c.r.Context()
		if offset > 0 {
			ctx = c.r.FreshContext()
		}
		length = min(full, k.leastBytes())
		if memory, err = k.transfer.Acquire(ctx, length); err != nil {
			return nil, memory, err
		}
	}
	for chunk = buffer.Get(int(length))[:0]; ; {
		if chunk, err = k.fill(p, chunk, length); err != nil || int64(len(chunk)) < length || length == full {
			return chunk, memory, err
		}
		grown, more := k.grow(c.r.FreshContext(), offset+length, length, full)
		if grown == 0 {
			return chunk, memory, nil
		}
		filled := chunk
		chunk, length = append(buffer.Get(int(grown))[:0], filled...), grown
		buffer.Put(filled)
		memory.Release()
		memory = more
	}
}

// grow claims the memory to replace that of a chunk which has filled what it held. It returns zero if the chunk is to end here.
func (k *chunker) grow(ctx context.Context, arrived, held, full int64) (length int64, memory admission.Permit) {
	expected := int64(float64(arrived) * float64(chunkFillTime) / float64(max(time.Since(k.began), chunkFillTime/maxChunkGrowth)))
	worthwhile := min(full, 2*held)
	if quick := min(full, expected); quick >= worthwhile && quick > 2*k.fairBytes() {
		brief, cancel := context.WithTimeout(ctx, chunkFillTime)
		defer cancel()
		if memory, err := k.transfer.Acquire(brief, quick); err == nil {
			return quick, memory
		}
	}
	// All that wait here hold at most half of their fair shares, so they cannot be waiting for each other.
	if fair := min(full, k.fairBytes(), maxChunkGrowth*arrived); fair >= worthwhile {
		if memory, err := k.transfer.Acquire(ctx, fair); err == nil {
			return fair, memory
		}
	}
	return 0, memory
}

func (k *chunker) leastBytes() int64 { return max(minChunkBytes, k.length/maxChunks) }

func (k *chunker) fairBytes() int64 { return max(k.transfer.FairBytes(), k.leastBytes()) }

// fill reads until a chunk has that length. It ends early if its client is slow, and others have come who need its memory.
func (k *chunker) fill(p *payload, chunk []byte, length int64) ([]byte, error) {
	for began := time.Now(); ; {
		room := chunk[len(chunk):length]
		n, err := io.ReadAtLeast(p, room, min(1, len(room)))
		if err != nil {
			return nil, err
		}
		p.add(room[:n])
		chunk = chunk[:len(chunk)+n]
		if n == len(room) || k.mustYield(length, began) {
			return chunk, nil
		}
	}
}

func (k *chunker) mustYield(held int64, since time.Time) bool {
	return k.transfer != nil && held > k.fairBytes()*5/4 && time.Since(since) > chunkFillTime
}

// forward counts a chunk as being on its way to its owner, until stored is called or the upload ends.
func (k *chunker) forward(offset int64, chunk []byte) (stored func()) {
	if k.transfer == nil {
		return func() {}
	}
	return k.transfer.Forward(int64(len(chunk)), offset+int64(len(chunk)) == k.length)
}
