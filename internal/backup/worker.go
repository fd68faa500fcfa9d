package backup

import (
	"context"
	"errors"
	"io"
	"reflect"
	"strings"
	"sync"

	"strake/internal/admission"
	"strake/internal/backup/place"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

// What the operator's command asks of workers. All may be repeated, even while an earlier call still runs.
//
// A worker translates the rows that it loads. Whenever that changes, reach and loadRows get new IDs, so that
// a node of another release is given no work. docs/reference/formats.md lists the former ones.
var (
	reach       = rpc.Procedure[archiveAccess, rpc.None]{ID: 0x0637, Name: "backup.reach"}
	copyExtent  = rpc.Procedure[fileRequest, rpc.None]{ID: 0x0631, Name: "backup.copy-extent"}
	checkExtent = rpc.Procedure[fileRequest, rpc.None]{ID: 0x0632, Name: "backup.check-extent"}
	loadRows    = rpc.Procedure[loadRequest, loadReply]{ID: 0x0638, Name: "backup.load-rows", Lane: rpc.Bulk}
	fillPool    = rpc.Procedure[poolRequest, rpc.None]{ID: 0x0636, Name: "backup.fill-pool", Lane: rpc.Bulk}
)

type fileRequest struct {
	Archive archiveAccess `cbor:"Archive"`
	File    extentFile    `cbor:"File"`
}

// Worker moves bytes between a cluster and an archive. Each front-end node has one, and so has the
// operator's command, in case no node can reach the place.
type Worker struct {
	Streams  *client.Client
	Executor partition.Executor
	Requests func() int64 // Counts those that the node has served. Nil where there are no clients to make way for.

	traffic traffic
	mu      sync.Mutex
	latest  *Archive // Kept for its connections.
}

// Serve has the worker answer on an endpoint.
func (w *Worker) Serve(endpoint *rpc.Endpoint) {
	reach.Serve(endpoint, w.reach)
	copyExtent.Serve(endpoint, w.copyExtent)
	checkExtent.Serve(endpoint, w.checkExtent)
	loadRows.Serve(endpoint, w.loadRows)
	fillPool.Serve(endpoint, w.fillPool)
}

func (w *Worker) reach(ctx context.Context, given archiveAccess) (rpc.None, error) {
	a, err := openGiven(ctx, given)
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.latest = a
	}
	return rpc.None{}, err
}

// openGiven insists on the marker, so a node writes only where the operator has made an archive.
func openGiven(ctx context.Context, given archiveAccess) (*Archive, error) {
	p, err := place.Open(given.Address)
	if err != nil {
		return nil, ofPlace(err)
	}
	a, err := Open(ctx, p, given.Secret)
	if err == nil && a.id != given.ID {
		err = errors.New("this node sees another place under that name")
	}
	return a, ofPlace(err)
}

func (w *Worker) open(ctx context.Context, given archiveAccess) (*Archive, error) {
	w.mu.Lock()
	latest := w.latest
	w.mu.Unlock()
	if latest != nil && reflect.DeepEqual(latest.access(), given) {
		return latest, nil
	}
	return openGiven(ctx, given)
}

// ofPlace marks an error that is not the cluster's as one that the worker will meet again.
func ofPlace(err error) error {
	if _, coded := errors.AsType[*rpc.Error](err); coded || err == nil {
		return err
	}
	return rpc.Errorf(rpc.Invalid, "%s", strings.TrimSpace(err.Error()))
}

func (w *Worker) copyExtent(ctx context.Context, request fileRequest) (rpc.None, error) {
	a, err := w.open(ctx, request.Archive)
	if err != nil {
		return rpc.None{}, err
	}
	source := &extentReader{ctx: client.WithClass(ctx, func() admission.Class { return admission.Compaction }), streams: w.Streams, rest: w.pace(ctx), file: request.File}
	return rpc.None{}, ofPlace(a.write(ctx, request.File.name(), request.File.Length, source))
}

// extentReader reads an extent as it is stored.
type extentReader struct {
	ctx            context.Context
	streams        *client.Client
	rest           func() error
	file           extentFile
	offset         int64
	buffer, unread []byte
}

func (r *extentReader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 {
		if r.offset == r.file.Length {
			return 0, io.EOF
		}
		if r.buffer, err = r.streams.ReadStored(r.ctx, r.buffer[:0], stream.Extent{ID: r.file.ID, Length: r.file.Length}, r.offset); err != nil {
			return 0, err
		}
		r.unread, r.offset = r.buffer, r.offset+int64(len(r.buffer))
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, r.rest()
}

func (w *Worker) checkExtent(ctx context.Context, request fileRequest) (rpc.None, error) {
	a, err := w.open(ctx, request.Archive)
	if err != nil {
		return rpc.None{}, err
	}
	f, rest := request.File, w.pace(ctx)
	return rpc.None{}, ofPlace(a.read(ctx, f.name(), f.Length, 0, f.Length, func([]byte) { _ = rest() }))
}
