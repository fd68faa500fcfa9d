package ingest

import (
	"bytes"
	"context"
	"strings"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// An owner of a release from before format 8 does not heed blob.MarkLoading. So none may have a blob's range while that
// has a row that can expire, and lacks others. The batches between which such a blob is divided go by a command that
// those owners refuse, and all to one ownership of the range.

var writeDivided = &partition.Command{Op: 0xcf, Name: "ingest.write-divided", Effect: partition.Writes, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		var owner partition.Assignment
		if !tx.Format().AtLeast(format.V8) {
			owner = tx.Assignment()
		}
		end, err := runWrite(tx, request)
		return append(wire.AppendUint(wire.AppendUint(nil, uint64(owner.Range)), uint64(owner.Epoch)), end...), err
	}}

var (
	errEarlierOwner = rpc.Errorf(rpc.Invalid, "a node of an earlier release owns a range, and could damage a blob that is to be loaded there: upgrade all storage nodes, and run this again")
	errOtherOwner   = rpc.Errorf(rpc.Unavailable, "a range has changed owners amid one of its blobs")
)

// division follows the blobs that can expire from one batch to the next.
type division struct {
	current []byte               // The boundary of the one that is being written, if any is.
	last    []byte               // What that was when the last batch was sent,
	owner   partition.Assignment // and who took the end of that batch.
}

// send returns the end of the range that has taken its part of a batch.
func (d *division) send(ctx context.Context, executor partition.Executor, request partition.Request) ([]byte, error) {
	goesOn := bytes.Equal(d.last, keys.Boundary(request.Key))
	if d.current == nil && !goesOn {
		return insist(ctx, executor, write, request)
	}
	reply, err := insist(ctx, executor, writeDivided, request)
	r := wire.NewReader(reply)
	owner, end := partition.Assignment{Range: partition.RangeID(r.Uint()), Epoch: stream.Epoch(r.Uint())}, r.Rest()
	switch {
	case rpc.CodeOf(err) == rpc.Invalid && strings.Contains(err.Error(), "unknown command"):
		return nil, errEarlierOwner
	case err == nil && goesOn && d.owner != owner:
		return nil, errOtherOwner
	}
	if (keys.Interval{End: end}).EndsAfter(d.current) {
		d.last, d.owner = d.current, owner
	}
	return end, err
}
