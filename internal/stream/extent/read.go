package extent

import (
	"errors"
	"sync"

	"strake/internal/buffer"
	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
)

const (
	// maxInlineBytes keeps a read from the page cache from holding up its connection.
	maxInlineBytes = 512 << 10

	parallelJournalReads = 8 // A failover waits for these.

	smallReadWorkers   = 32
	bulkReadWorkers    = 8
	maxQueuedReads     = 8192
	maxQueuedReadBytes = 512 << 20
)

// errMoved means that the bytes went elsewhere during a read, which is worth repeating.
var errMoved = rpc.Errorf(rpc.Unavailable, "the replica changed during the read")

// maxMoves bounds those repeats: bytes can be spilled, and then replaced by a copy.
const maxMoves = 3

// readPool serves one lane's reads: on the spot if the page cache has the
// bytes, and otherwise by workers that start as needed and then stay. The
// store's lock guards it.
type readPool struct {
	store       *store
	due         sync.Cond
	queue       []readJob
	queuedBytes int64
	idle        int
	unstarted   int
}

type readJob struct {
	call    rpc.Call
	request stream.ReadRequest
	dst     []byte // Nil unless the attempt on the spot made one.
}

func (p *readPool) init(s *store, workers int) { p.store, p.due.L, p.unstarted = s, &s.mu, workers }

func (n *Node) serveRead(pool func(*store) *readPool) func(rpc.Call, []byte) {
	return func(call rpc.Call, body []byte) {
		if request, err := stream.ParseRead(body); err != nil {
			call.Fail(err)
		} else {
			pool(n.storeOf(request.Extent)).serve(call, request)
		}
	}
}

func (p *readPool) serve(call rpc.Call, request stream.ReadRequest) {
	job := readJob{call: call, request: request}
	if f := p.store.startRead(request); f != nil && request.Length <= maxInlineBytes {
		job.dst = buffer.Get(int(request.Length))
		if p.store.files.readCached(f, job.dst, request.Offset) {
			call.Give(job.dst)
			return
		}
	}
	if err := p.submit(job); err != nil {
		call.Fail(err)
	}
}

// startRead counts a read, and returns the file that holds all of it, if one does.
func (s *store) startRead(q stream.ReadRequest) *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counters.Reads++
	s.counters.ReadBytes += q.Length
	if r := s.replicas[q.Extent]; r != nil && q.Offset+q.Length <= r.fileBytes {
		return r.file
	}
	return nil
}

func (p *readPool) submit(job readJob) error {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	switch {
	case p.store.closed:
		return errClosed
	case len(p.queue) >= maxQueuedReads || p.queuedBytes+job.request.Length > maxQueuedReadBytes:
		return errBusy
	}
	p.queue, p.queuedBytes = append(p.queue, job), p.queuedBytes+job.request.Length
	if len(p.queue) > p.idle && p.unstarted > 0 {
		p.unstarted--
		p.store.running.Go(p.work)
	}
	p.due.Signal()
	return nil
}

func (p *readPool) work() {
	for job, ok := p.take(); ok; job, ok = p.take() {
		if stored, err := p.store.read(job.request, job.dst); err != nil {
			job.call.Fail(err)
		} else {
			job.call.Give(stored)
		}
	}
}

func (p *readPool) take() (job readJob, ok bool) {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	p.idle++
	for len(p.queue) == 0 && !p.store.closed {
		p.due.Wait()
	}
	p.idle--
	if len(p.queue) == 0 {
		return readJob{}, false
	}
	job, p.queue[0], p.queue = p.queue[0], readJob{}, p.queue[1:]
	p.queuedBytes -= job.request.Length
	return job, true
}

// read waits for the disk. It fills dst, or new memory if that is nil.
func (s *store) read(q stream.ReadRequest, dst []byte) (stored []byte, err error) {
	for range maxMoves {
		s.mu.Lock()
		r := s.replicas[q.Extent]
		found := r != nil && q.Offset+q.Length <= r.length
		var cached [][]byte
		if found {
			cached = r.cached.suffix(q.Offset, q.Offset+q.Length)
		}
		s.mu.Unlock()
		if !found {
			return nil, rpc.Errorf(rpc.NotFound, "no replica of extent %d here reaches %d", q.Extent, q.Offset+q.Length)
		}
		if dst == nil {
			dst = buffer.Get(int(q.Length))
		}
		if err = s.readReplica(r, fillEnd(dst, cached), q.Offset); rpc.CodeOf(err) == rpc.Corrupt {
			s.queueCheck(q.Extent)
		}
		if !errors.Is(err, errMoved) {
			break
		}
	}
	return dst, err
}

// readReplica fills dst from the file and the journal. It fails with Corrupt
// only if the disk has lost the bytes.
func (s *store) readReplica(r *replica, dst []byte, offset int64) error {
	end := offset + int64(len(dst))
	s.mu.Lock()
	there, pieces := !r.gone && end <= r.length, r.pieces
	split := min(max(offset, r.fileBytes), end) // The file has the bytes before it, and the journal the rest.
	s.mu.Unlock()
	if !there {
		return errMoved
	}
	places, ok := locate(pieces, split, end)
	if !ok {
		return rpc.Errorf(rpc.Corrupt, "extent %d has lost bytes between %d and %d", r.id, split, end)
	}
	err := s.journal.Read(dst[split-offset:], places, parallelJournalReads)
	if err == nil && split > offset {
		err = s.files.read(r.file, dst[:split-offset], offset)
	}
	if err == nil {
		return nil
	}
	s.mu.Lock()
	cut := end > r.length
	s.mu.Unlock()
	switch {
	case cut || errors.Is(err, errFileGone) || errors.Is(err, journal.ErrReleased):
		return errMoved
	case disk.IsFault(err):
		return rpc.Errorf(rpc.Corrupt, "reading extent %d: %v", r.id, err)
	}
	return rpc.Errorf(rpc.Unavailable, "reading extent %d: %v", r.id, err)
}
