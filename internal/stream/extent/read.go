package extent

import (
	"errors"
	"sync/atomic"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// maxQuickBytes keeps a read from the page cache from delaying the others.
	maxQuickBytes = 512 << 10

	smallReadBytes = 64 << 10

	// A read on its caller's goroutine cannot be hedged. If a file system waits after all, it holds up only so many.
	maxInlineReads = 4
)

// reader answers the reads of one disk's replicas.
type reader struct {
	io        *replicaIO
	table     *replicaTable
	onCorrupt func(stream.ExtentID) // It is called when a read has found bytes lost.

	// Each pool has a lock of its own.
	quick                   [quickReadPools]readPool // Each has one worker, so an extent's reads keep their order.
	small, bulk, background readPool
	direct                  directReads
	sequential              *sequentialReads // Nil unless it is a hard disk.

	inline atomic.Int32 // The calls of readInline that are under way.

	// table.mu guards these.
	reads, readBytes int64
}

func newReader(life *lifecycle, io *replicaIO, table *replicaTable, onCorrupt func(stream.ExtentID)) *reader {
	rd := &reader{io: io, table: table, onCorrupt: onCorrupt}
	for i := range rd.quick {
		rd.quick[i].init(&life.running, 1, rd.answerFromCache)
	}
	rd.small.init(&life.running, smallReadWorkers, rd.answerFromDisk)
	rd.bulk.init(&life.running, bulkReadWorkers, rd.answerFromDisk)
	rd.background.init(&life.running, bulkReadWorkers, rd.answerFromDisk)
	rd.direct.files, rd.direct.fallback = io.files, &rd.small
	return rd
}

// stop refuses new reads. The workers end once they have answered those that are queued.
func (rd *reader) stop() {
	for i := range rd.quick {
		rd.quick[i].stop()
	}
	rd.small.stop()
	rd.bulk.stop()
	rd.background.stop()
}

// receiveRead runs on the connection's reader, or on the goroutine of a caller in this process, which
// may hold a range's latches.
func (n *Node) receiveRead(call rpc.Call, body []byte) {
	q, err := stream.ParseRead(body)
	if err != nil {
		call.Fail(err)
		return
	}
	n.storeOf(q.Extent).reader.submit(call, q)
}

func (n *Node) receiveCachedRead(call rpc.Call, body []byte) {
	q, err := stream.ParseRead(body)
	if err != nil {
		call.Fail(err)
		return
	}
	call.Give(n.storeOf(q.Extent).reader.readInline(q))
}

// readInline returns nil unless the bytes can be had from the page cache without a wait.
func (rd *reader) readInline(q stream.ReadRequest) []byte {
	defer rd.inline.Add(-1)
	if rd.inline.Add(1) > maxInlineReads || q.Length > maxQuickBytes {
		return nil
	}
	file := rd.fileOf(q)
	if file == nil {
		return nil
	}
	stored := buffer.Get(int(q.Length))
	if !rd.io.files.readCached(file, disk.ReadWithoutWaiting, stored, q.Offset) {
		buffer.Put(stored)
		return nil
	}
	rd.count(q)
	return stored
}

// submit never waits for the disk. It leaves even the page cache to a worker, since a read from
// there can wait too, as when the file system notes the time of access.
func (rd *reader) submit(call rpc.Call, q stream.ReadRequest) {
	rd.count(q)
	job := readJob{call: call, request: q, file: rd.fileOf(q)}
	if job.file != nil && q.Length <= maxQuickBytes {
		rd.quick[q.Extent%quickReadPools].submit(job)
	} else {
		rd.poolFor(q).submit(job)
	}
}

// answerFromCache passes the job on if the page cache lacks the bytes.
func (rd *reader) answerFromCache(job readJob) {
	q := job.request
	job.dst = buffer.Get(int(q.Length))
	switch {
	case rd.io.files.readCached(job.file, disk.File.ReadCached, job.dst, q.Offset):
		job.call.Give(job.dst)
	case q.Kept && rd.poolFor(q) == &rd.small:
		rd.direct.submit(job)
	default:
		rd.poolFor(q).submit(job)
	}
}

func (rd *reader) answerFromDisk(job readJob) {
	if stored, err := rd.read(job.request, job.dst); err != nil {
		job.call.Fail(err)
	} else {
		job.call.Give(stored)
	}
}

func (rd *reader) poolFor(q stream.ReadRequest) *readPool {
	switch {
	case q.Class > admission.Bulk:
		return &rd.background
	case q.Length > smallReadBytes:
		return &rd.bulk
	}
	return &rd.small
}

// accessFor keeps background work from pushing what clients read out of the page cache.
func accessFor(q stream.ReadRequest) access {
	if q.Class > admission.Bulk {
		return access{q.Class, cacheOrDisk}
	}
	return access{classOf(q.Class, q.Length), throughCache}
}

func (rd *reader) count(q stream.ReadRequest) {
	rd.table.mu.Lock()
	defer rd.table.mu.Unlock()
	rd.reads++
	rd.readBytes += q.Length
}

// fileOf returns the file that holds all of a read, if one does.
func (rd *reader) fileOf(q stream.ReadRequest) *file {
	rd.table.mu.Lock()
	defer rd.table.mu.Unlock()
	if r := rd.table.replicas[q.Extent]; r != nil && q.Offset+q.Length <= r.fileBytes {
		return r.file
	}
	return nil
}

// read waits for the disk. It fills dst, or new memory if that is nil.
func (rd *reader) read(q stream.ReadRequest, dst []byte) (stored []byte, err error) {
	for range maxMoves {
		rd.table.mu.Lock()
		r := rd.table.replicas[q.Extent]
		found := r != nil && q.Offset+q.Length <= r.length
		var cached [][]byte
		var sealedLength int64
		if found && r.sealed {
			sealedLength = r.length
		}
		if found {
			cached = r.cached.suffix(q.Offset, q.Offset+q.Length)
		}
		rd.table.mu.Unlock()
		if !found {
			return nil, rpc.Errorf(rpc.NotFound, "no replica of extent %d here reaches %d", q.Extent, q.Offset+q.Length)
		}
		if dst == nil {
			dst = buffer.Get(int(q.Length))
		}
		if rd.sequential != nil && sealedLength > 0 && q.Class > admission.Bulk && rd.sequential.read(rd.io, q, r, sealedLength, dst) {
			return dst, nil
		}
		err = rd.io.readReplica(accessFor(q), r, fillEnd(dst, cached), q.Offset)
		if rpc.CodeOf(err) == rpc.Corrupt {
			rd.onCorrupt(q.Extent)
		}
		if !errors.Is(err, errMoved) {
			break
		}
	}
	return dst, err
}
