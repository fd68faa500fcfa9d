package blob

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"strake/internal/partition"
)

// These commands let a block blob be written as a Data Lake file. An append is an
// uncommitted block whose ID is its position, and a flush adds such blocks to the blob.

const (
	positionBytes = 8

	// maxAppends leaves room for one that closes a gap before each of a file's blocks.
	maxAppends = 2 * MaxBlocks
)

// PositionID is the ID of the block that is appended at position. IDs sort as positions do.
func PositionID(position int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(position)) }

// Flush says how far a file is to be extended.
type Flush struct {
	Conditions Conditions
	Length     int64   // Of the file afterwards.
	Retain     bool    // Keep the appends that lie beyond Length.
	Headers    Headers // Those that are empty stay as they are, but for the MD5.
}

func (a *Flush) code(c *codec) {
	a.Conditions.code(c)
	number(c, &a.Length)
	c.flag(&a.Retain)
	a.Headers.code(c)
}

// Flush adds uncommitted blocks to the blob. They must fill it exactly to the new length.
func (r Ref) Flush(ctx context.Context, flush *Flush) (Receipt, error) {
	return r.write(ctx, flushCommand, flush, nil)
}

var flushCommand = define(partition.Command{Op: 0x53, Name: "blob.flush", Effect: partition.Writes, Bulk: true}, flush)

func flush(b *rows, a *Flush) (Receipt, error) {
	h, err := b.writable(&a.Conditions, BlockBlob)
	if err != nil {
		return Receipt{}, err
	}
	return b.flush(h, a, nil)
}

// flush extends the file by its staged blocks, and then by last, if the same command has brought one.
func (b *rows) flush(h *head, a *Flush, last block) (Receipt, error) {
	s, err := b.stages.stage()
	if err != nil {
		return Receipt{}, err
	}
	var staged []block
	if s.idBytes == positionBytes {
		if staged, err = b.stages.stagedBlocks(s, math.MaxInt); err != nil {
			return Receipt{}, err
		}
		staged = slices.DeleteFunc(staged, block.hasUnknownEnd)
	}
	added, used, ok := chooseAppends(staged, h.Size, a.Length-sizeOf(last))
	if last != nil {
		if used < len(staged) && last.repeats(staged[used][0]) {
			used++
		}
		added, ok = append(added, last), ok && (used == len(staged) || !liesBelow(staged[used], a.Length))
	}
	flushed, err := countBlocks(b, h)
	switch {
	case err != nil:
		return Receipt{}, err
	case !ok:
		return Receipt{}, errFlushPosition
	case flushed+int64(len(added)) > maxAppends, last != nil && flushed+int64(len(added)) > MaxBlocks:
		return Receipt{}, errTooManyBlocks
	}
	if err := b.history().branch(h); err != nil {
		return Receipt{}, err
	}
	for i, k := range added {
		h.Blocks, h.tail = flushed+int64(i)+1, appendMoved(h.tail, k, positionOf(k))
		if first := &h.tail[len(h.tail)-len(k)]; h.Blocks > MaxBlocks { // It becomes a part of the last block.
			first.blockID, first.sum = nil, 0
		}
	}
	b.layouts.setTail(&h.layout, h.tail)
	h.Size, h.Headers = a.Length, a.Headers.over(h.Headers)
	h.MarkAsFile(true, b.tx.Format())
	h.Origin.forgetCopy()
	if a.Retain && used < s.blocks {
		err = b.stages.unstage(s, staged[:used], a.Length)
	} else {
		_, err = b.stages.dropStage()
	}
	if err != nil {
		return Receipt{}, err
	}
	return b.saveAndAnnounce(Created, "Flush", h), nil
}

// countBlocks reads a blob's pieces only if no flush has counted them.
func countBlocks(b *rows, h *head) (int64, error) {
	if h.Blocks > 0 || h.Size == 0 {
		return h.Blocks, nil
	}
	blocks, err := b.committedBlocks(h)
	return int64(len(blocks)), err
}

func positionOf(k block) int64 { return int64(binary.BigEndian.Uint64(k[0].blockID)) }

func liesBelow(k block, position int64) bool { return uint64(positionOf(k)) < uint64(position) }

// chooseAppends returns the blocks that take a file from size to length with no gap and no
// overlap, and how many of staged lie below length. Any that lie below size are no
// appends, but were put as blocks.
func chooseAppends(staged []block, size, length int64) (added []block, used int, ok bool) {
	end := size
	for ; used < len(staged) && liesBelow(staged[used], length); used++ {
		switch k := staged[used]; {
		case positionOf(k) == end:
			added, end = append(added, k), end+sizeOf(k)
		case positionOf(k) >= size:
			return nil, 0, false
		}
	}
	return added, used, end == length
}

// unstage removes those of a stage's blocks that lie below a position, and are not all. If deleting each would write too much, it discards them together.
func (b *stages) unstage(s stage, blocks []block, below int64) (err error) {
	cost := len(blocks) * partition.WriteCost(len(b.blockKey(s, nil))+positionBytes, 0, 0)
	if len(blocks) > 0 && b.written+cost > partition.MaxWriteBytes*7/8 {
		within := b.blockKeys(s, nil)
		s.start, within.End = below, b.blockKey(s, PositionID(below))
		err = b.retireBy(within, 0)
	} else {
		for _, k := range blocks {
			b.delete(b.blockKey(s, k[0].blockID))
		}
	}
	s.blocks -= len(blocks)
	b.put(b.key(stageRow), &s, nil, stageLife)
	return err
}

// over returns h, with old's headers in place of those that it lacks. The MD5 is always h's.
func (h Headers) over(old Headers) Headers {
	return Headers{
		ContentType:        cmp.Or(h.ContentType, old.ContentType),
		ContentEncoding:    cmp.Or(h.ContentEncoding, old.ContentEncoding),
		ContentLanguage:    cmp.Or(h.ContentLanguage, old.ContentLanguage),
		ContentDisposition: cmp.Or(h.ContentDisposition, old.ContentDisposition),
		CacheControl:       cmp.Or(h.CacheControl, old.CacheControl),
		ContentMD5:         h.ContentMD5,
	}
}

type describeArgs struct {
	metadataArgs
	headers Headers
}

func (a *describeArgs) code(c *codec) {
	a.metadataArgs.code(c)
	a.headers.code(c)
}

// Describe replaces the blob's metadata, and with it those of its headers that are given.
func (r Ref) Describe(ctx context.Context, metadata []byte, headers Headers, k Conditions) (Receipt, error) {
	return r.write(ctx, describeCommand, &describeArgs{metadataArgs{k, metadata}, headers}, nil)
}

var describeCommand = define(partition.Command{Op: 0x4c, Name: "blob.describe", Effect: partition.Writes},
	func(b *rows, a *describeArgs) (Receipt, error) {
		h, err := b.writable(&a.Conditions, anyType)
		if err == nil {
			err = b.history().branch(h)
		}
		if err != nil {
			return Receipt{}, err
		}
		if len(a.headers.ContentMD5) == 0 {
			a.headers.ContentMD5 = h.ContentMD5
		}
		h.Metadata, h.Headers = a.metadata, a.headers.over(h.Headers)
		return b.saveAndAnnounce(PropertiesUpdated, "SetBlobProperties", h), nil
	})

// Deletable returns the blob's properties, or the refusal that deleting it alone would get.
func (r Ref) Deletable(ctx context.Context, k Conditions) (status Status, err error) {
	err = r.call(ctx, deletableCommand, &k, nil, &status)
	return status, err
}

var deletableCommand = define(partition.Command{Op: 0x4d, Name: "blob.deletable", Effect: partition.Reads},
	func(b *rows, k *Conditions) (Status, error) {
		h, err := b.deletable(k)
		if err != nil {
			return Status{}, err
		}
		return Status{h.Properties, b.run}, nil
	})

func (b *rows) deletable(k *Conditions) (*head, error) {
	h, err := b.head(0)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(k.admitWrite(&h.Properties, b.run), b.admitChange(h, removing)); err != nil {
		return nil, err
	}
	_, err = b.sweepSnapshots(BlobAlone)
	return h, err
}
