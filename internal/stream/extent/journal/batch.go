package journal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"strake/internal/disk"
)

// A batch starts on a page boundary and is padded to the next, so no write
// touches a sector of an earlier batch.
//
//	batch:  checksum (4) | format (4) | address (8) | number (8) | size (4) | records
//	record: checksum (4) | data's checksum (4) | data's size (4) | type (1) | extent (8) | offset (8) | data
//
// The address says where the batch belongs, and a record's checksum continues from its batch's.
// So neither what is left over in a recycled segment, nor a page that the disk has put in the
// wrong place, passes for a batch or for a record.
const (
	format = 2

	checksumBytes = 4 // Each header starts with a checksum of the rest of it.

	formatAt, addressAt, numberAt, sizeAt = 4, 8, 16, 24
	batchHeaderBytes                      = 28

	dataChecksumAt, dataSizeAt, typeAt, extentAt, offsetAt = 4, 8, 12, 13, 21
	recordHeaderBytes                                      = 29

	minBufferBytes = 16 << 10
	maxKeptBytes   = 1 << 20 // A larger buffer is let go once a batch has used little of it.
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// Record is one fact about an extent. The journal gives its fields no meaning.
type Record struct {
	Type   uint8
	Extent uint64
	Offset int64
	Data   []byte
}

// Batch gathers records for one write. The zero Batch is empty.
type Batch struct {
	buffer []byte // Aligned, with a capacity of whole pages.
}

// Add copies a record into the batch, and says how far in its data lies.
func (b *Batch) Add(r Record) (at int64) {
	b.reserve(recordHeaderBytes + len(r.Data))
	b.buffer = order.AppendUint64(b.buffer, 0) // The checksums, which seal fills in.
	b.buffer = append(order.AppendUint32(b.buffer, uint32(len(r.Data))), r.Type)
	b.buffer = order.AppendUint64(order.AppendUint64(b.buffer, r.Extent), uint64(r.Offset))
	at = int64(len(b.buffer))
	b.buffer = append(b.buffer, r.Data...)
	return at
}

// Len is the number of bytes gathered.
func (b *Batch) Len() int { return len(b.buffer) }

// Reset empties the batch.
func (b *Batch) Reset() {
	if cap(b.buffer) > max(maxKeptBytes, 4*len(b.buffer)) {
		b.buffer = nil
	}
	b.buffer = b.buffer[:0]
}

func (b *Batch) reserve(more int) {
	used := max(len(b.buffer), batchHeaderBytes)
	if used+more > cap(b.buffer) {
		grown := disk.AlignedBuffer(padded(max(used+more, 2*cap(b.buffer), minBufferBytes)))
		copy(grown, b.buffer)
		b.buffer = grown
	}
	b.buffer = b.buffer[:used]
}

func padded(size int) int { return (size + disk.PageBytes - 1) / disk.PageBytes * disk.PageBytes }

// address names an offset in the segment with the given stamp. The stamps of one run are
// consecutive, so the offsets are scattered by an odd multiplier.
func address(stamp uint64, offset int64) uint64 { return stamp + uint64(offset)*0x9e3779b97f4a7c15 }

// seal fills in the header and the checksums, and returns the pages to write.
func (b *Batch) seal(address, number uint64) []byte {
	b.reserve(0)
	order.PutUint32(b.buffer[formatAt:], format)
	order.PutUint64(b.buffer[addressAt:], address)
	order.PutUint64(b.buffer[numberAt:], number)
	order.PutUint32(b.buffer[sizeAt:], uint32(len(b.buffer)))
	seed := crc32.Checksum(b.buffer[checksumBytes:batchHeaderBytes], castagnoli)
	order.PutUint32(b.buffer, seed)
	for rest := b.buffer[batchHeaderBytes:]; len(rest) > 0; {
		end := recordHeaderBytes + int(order.Uint32(rest[dataSizeAt:]))
		order.PutUint32(rest[dataChecksumAt:], crc32.Checksum(rest[recordHeaderBytes:end], castagnoli))
		order.PutUint32(rest, crc32.Update(seed, castagnoli, rest[checksumBytes:recordHeaderBytes]))
		rest = rest[end:]
	}
	pages := b.buffer[:padded(len(b.buffer))]
	clear(pages[len(b.buffer):])
	return pages
}

type batchHeader struct {
	seed   uint32
	number uint64
	size   int
}

// parseBatchHeader reports whether page starts a batch that belongs at that address.
func parseBatchHeader(page []byte, address uint64) (h batchHeader, ok bool, err error) {
	if len(page) < batchHeaderBytes || order.Uint64(page[addressAt:]) != address ||
		order.Uint32(page) != crc32.Checksum(page[checksumBytes:batchHeaderBytes], castagnoli) {
		return batchHeader{}, false, nil
	}
	if found := order.Uint32(page[formatAt:]); found != format {
		return batchHeader{}, false, fmt.Errorf("%w: it has format %d, and this version reads only %d", ErrFormat, found, format)
	}
	h = batchHeader{seed: order.Uint32(page), number: order.Uint64(page[numberAt:]), size: int(order.Uint32(page[sizeAt:]))}
	return h, h.size >= batchHeaderBytes, nil
}

// parseRecords reads what it can of a batch that starts at the given place, and
// of which stored may be only a prefix. It reports whether it found every record.
func parseRecords(h batchHeader, stored []byte, start Place) (entries []Entry, all bool) {
	at := batchHeaderBytes
	for at+recordHeaderBytes <= min(h.size, len(stored)) {
		head := stored[at : at+recordHeaderBytes]
		size := int(order.Uint32(head[dataSizeAt:]))
		at += recordHeaderBytes
		if order.Uint32(head) != crc32.Update(h.seed, castagnoli, head[checksumBytes:]) || size > h.size-at {
			return entries, false
		}
		entry := Entry{
			Record: Record{Type: head[typeAt], Extent: order.Uint64(head[extentAt:]), Offset: int64(order.Uint64(head[offsetAt:]))},
			Place:  Place{Segment: start.Segment, At: start.At + int64(at), Size: int64(size)},
		}
		if at+size <= len(stored) && order.Uint32(head[dataChecksumAt:]) == crc32.Checksum(stored[at:at+size], castagnoli) {
			entry.Data = stored[at : at+size]
		} else {
			entry.Spoiled = true
		}
		entries, at = append(entries, entry), at+size
	}
	return entries, at == h.size
}
