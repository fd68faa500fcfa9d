package client

import (
	"slices"
	"time"

	"strake/internal/compress"
	"strake/internal/stream"
	"strake/internal/wire"
)

// A log's payloads are batches: a format byte, the sequence number of the first
// record, and then each record after its length. A batch may instead be another
// format byte, and all that in packed form.
const (
	batchFormat, compressedFormat = 1, 2

	// Only batches between these sizes are compressed. A shorter one is not worth the cost. A
	// longer one has gathered because its writer is behind, and compressing it would hold up the
	// other logs of its round.
	minCompressedBytes, maxCompressedBytes = 2 << 10, 64 << 10

	// batchTargetBytes is where a batch is cut; its last record may take it further.
	batchTargetBytes = 512 << 10
)

// batch is records as blocks.
type batch struct {
	first, last uint64
	blocks      []byte
	at          stream.Position // Where the blocks were last sent,
	key         stream.Key      // and with which key.
	flights     int             // How many extents it has been sent to.
	sentAt      time.Duration   // To the first of them, as Client.uptime.
}

// launch counts a flight, and returns the batch's blocks for the given position.
func (b *batch) launch(key stream.Key, at stream.Position, now time.Duration) []byte {
	if b.flights == 0 {
		b.sentAt = now
	} else { // The earlier flight may still be on its way out.
		b.blocks = slices.Clone(b.blocks)
		b.key.Decrypt(b.blocks, b.at)
	}
	key.Place(b.blocks, at)
	b.key, b.at = key, at
	b.flights++
	return b.blocks
}

// takeLocked numbers a record, and adds it to the batch that is filling.
func (l *Log) takeLocked(head, body []byte) uint64 {
	l.last++
	if len(l.filling) == 0 {
		l.filling = wire.AppendUint(append(l.filling, batchFormat), l.last)
	}
	l.filling = wire.AppendUint(l.filling, uint64(len(head)+len(body)))
	l.filling = append(append(l.filling, head...), body...)
	if len(l.filling) >= batchTargetBytes {
		l.batches, l.filling = append(l.batches, &batch{first: firstOf(l.filling), last: l.last, blocks: encodeBatch(l.filling, nil)}), nil
	}
	return l.last
}

// cut turns the records gathered so far into a batch. It encodes them outside the lock, which is
// safe because only the task that sends rounds calls it or reads batch.blocks.
func (l *Log) cut(scratch []byte) {
	l.mu.Lock()
	l.scheduled = false
	records := l.filling
	if len(records) == 0 {
		l.mu.Unlock()
		return
	}
	b := &batch{first: firstOf(records), last: l.last}
	l.batches, l.filling, l.recycled = append(l.batches, b), l.recycled, nil
	l.mu.Unlock()

	b.blocks = encodeBatch(records, scratch)
	if cap(records) <= batchTargetBytes {
		l.recycled = records[:0]
	}
}

// encodeBatch returns a batch's blocks.
func encodeBatch(records, scratch []byte) []byte {
	if minCompressedBytes <= len(records) && len(records) <= maxCompressedBytes {
		if compressed, ok := compress.Append(append(scratch[:0], compressedFormat), records); ok {
			records = compressed
		}
	}
	return asBlocks(records)
}
