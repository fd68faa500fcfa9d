package extent

import (
	"context"
	"errors"
	"time"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream/extent/journal"
	"strake/internal/stream/extent/scheduler"
)

// replicaIO reads and writes the bytes of replicas. Every read and write of a replica's file comes
// through here, and so through the disk's scheduler.
type replicaIO struct {
	life      *lifecycle
	files     *fileCache
	journal   *journal.Journal
	scheduler *scheduler.Scheduler
	table     *replicaTable
	health    *diskHealth

	// table.mu guards these counts of the writes to files.
	syncs, paddingBytes int64
	writtenBytes        [admission.Classes]int64
}

// bulkBytes is the size above which a client's read or append counts as a long transfer.
const bulkBytes = 512 << 10

// classOf is the class that the disk gives a call of that size, for which its caller named one.
func classOf(named admission.Class, bytes int64) admission.Class {
	switch {
	case named >= admission.Bulk:
		return named
	case bytes > bulkBytes:
		return admission.Bulk
	}
	return admission.Command
}

// A pass has fallen behind once it has lasted this long. Garbage takes space meanwhile, so its limit is shorter.
const maxSpillPass, maxGarbagePass = 3 * time.Second, time.Second

// raisedIfBehind gives the class for a pass of the store's own maintenance, which must keep up with its clients.
func raisedIfBehind(began time.Time, maxPass time.Duration, usual, raised admission.Class) admission.Class {
	if time.Since(began) > maxPass {
		return raised
	}
	return usual
}

// writeFile durably writes parts, one after another, from offset. If that fails it gives the space back.
// Whatever stays is true bytes, and so harmless.
func (o *replicaIO) writeFile(ctx context.Context, how access, f *file, offset int64, parts ...[]byte) error {
	return o.write(ctx, how, f, offset, true, parts...)
}

// write is writeFile for a caller that may leave the sync to a later write.
func (o *replicaIO) write(ctx context.Context, how access, f *file, offset int64, sync bool, parts ...[]byte) error {
	var size int64
	for _, part := range parts {
		size += int64(len(part))
	}
	err := o.scheduler.Run(ctx, how.class, size, func(from, to int64) error {
		syncs := sync && to == size
		return o.files.write(f, syncs, func(handle disk.File) error {
			err := writeStretch(handle, how.caching != throughCache, offset, parts, from, to)
			if err != nil {
				_ = handle.Truncate(offset)
			} else if !syncs {
				err = handle.Writeback(offset+from, to-from)
			}
			return err
		})
	})
	o.table.mu.Lock()
	defer o.table.mu.Unlock()
	if err != nil || sync { // Only a sync shows that the disk works.
		o.health.noteFileWrite(err)
	}
	if err == nil && sync {
		o.syncs++
	}
	if err == nil {
		o.writtenBytes[how.class] += size
		o.paddingBytes += offset%disk.PageBytes + -(offset+size)&(disk.PageBytes-1)
	}
	return err
}

// writeStretch writes the bytes between from and to of the parts, which start at offset. Joining them costs
// less than a call for each, and lets the page cache take large pages.
func writeStretch(handle disk.File, direct bool, offset int64, parts [][]byte, from, to int64) error {
	var stretch []byte
	if to <= int64(len(parts[0])) {
		stretch = parts[0][from:to]
	} else {
		stretch = buffer.Get(int(to - from))
		defer buffer.Put(stretch)
		var start int64
		for _, part := range parts {
			if skip := max(from-start, 0); start < to && skip < int64(len(part)) {
				copy(stretch[start+skip-from:], part[skip:])
			}
			start += int64(len(part))
		}
	}
	if direct {
		return handle.WriteDirect(stretch, offset+from)
	}
	_, err := handle.WriteAt(stretch, offset+from)
	return err
}

// caching says what a read or a write does about the page cache.
type caching uint8

const (
	throughCache caching = iota
	cacheOrDisk          // What the page cache lacks is not added to it.
	diskOnly             // Nobody is about to read what is written, or the cache would hide what has become of it.
)

// access is how a read or a write is to be done.
type access struct {
	class   admission.Class
	caching caching
}

func (o *replicaIO) readFile(how access, f *file, dst []byte, offset int64) error {
	if how.caching != diskOnly && o.files.readCached(f, disk.File.ReadCached, dst, offset) {
		return nil
	}
	return o.scheduler.Run(o.life.ctx, how.class, int64(len(dst)), func(from, to int64) error {
		return o.files.read(f, how.caching != throughCache, dst[from:to], offset+from)
	})
}

// readJournal reads many pieces at once for a client, which is a range that is being taken over. For
// background work it takes a turn for each, since the journal is read through the gaps between them.
func (o *replicaIO) readJournal(how access, dst []byte, places []journal.Place) error {
	const parallelReads = 8
	class, read := how.class, o.journal.Read
	if how.caching == diskOnly {
		read = o.journal.ReadFromDisk
	}
	if class <= admission.Bulk {
		return read(dst, places, parallelReads)
	}
	for len(places) > 0 {
		count, size := journal.NextRun(places)
		if class == admission.Scrub && o.journal.IsRetained(places[0].Segment) { // It has time, and the gaps would be many times its rate.
			count, size = 1, places[0].Size
			if !o.life.sleep(scrubTime(max(0, scrubReadCostBytes-size))) { // The caller has rested for the bytes themselves.
				return errClosed
			}
		}
		if err := o.scheduler.Run(o.life.ctx, class, 0, func(_, _ int64) error { return read(dst[:size], places[:count], 1) }); err != nil {
			return err
		}
		dst, places = dst[size:], places[count:]
	}
	return nil
}

// errMoved means that the bytes went elsewhere during a read, which is worth repeating.
var errMoved = rpc.Errorf(rpc.Unavailable, "the replica changed during the read")

// maxMoves bounds the repeats after errMoved: bytes can be spilled, and then replaced by a copy.
const maxMoves = 3

// readReplica fills dst from the file and the journal. It fails with Corrupt
// only if the disk has lost the bytes.
func (o *replicaIO) readReplica(how access, r *replica, dst []byte, offset int64) error {
	end := offset + int64(len(dst))
	o.table.mu.Lock()
	there, pieces := !r.gone && end <= r.length, r.pieces
	split := min(max(offset, r.fileBytes), end) // The file has the bytes before it, and the journal the rest.
	o.table.mu.Unlock()
	if !there {
		return errMoved
	}
	places, ok := locate(pieces, split, end)
	if !ok {
		return rpc.Errorf(rpc.Corrupt, "extent %d has lost bytes between %d and %d", r.id, split, end)
	}
	err := o.readJournal(how, dst[split-offset:], places)
	if err == nil && split > offset {
		err = o.readFile(how, r.file, dst[:split-offset], offset)
	}
	if err == nil {
		return nil
	}
	o.table.mu.Lock()
	cut := end > r.length
	o.table.mu.Unlock()
	switch {
	case cut || errors.Is(err, errFileGone) || errors.Is(err, journal.ErrReleased):
		return errMoved
	case disk.IsFault(err):
		return rpc.Errorf(rpc.Corrupt, "reading extent %d: %v", r.id, err)
	}
	return rpc.Errorf(rpc.Unavailable, "reading extent %d: %v", r.id, err)
}
