package records

import (
	"context"

	"strake/internal/partition/lsm"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

// LoggedValues implements lsm.Log.
type LoggedValues struct {
	Read   func(context.Context, stream.Span) ([]byte, error)
	Places client.RecordPlaces // For the flush that is running.
}

func (v *LoggedValues) Locate(sequence uint64) (lsm.TableID, int64, lsm.Place, bool) {
	p, ok := v.Places.Find(sequence)
	return lsm.TableID(p.Batch.Extent), p.ExtentBytes, lsm.Place{Offset: p.Batch.Offset, Length: p.Batch.Length, Record: p.Following}, ok
}

func (v *LoggedValues) ReadBatch(ctx context.Context, extent lsm.TableID, at lsm.Place) (lsm.Batch, error) {
	encoded, err := v.Read(ctx, stream.Span{Extent: stream.ExtentID(extent), Offset: at.Offset, Length: at.Length})
	if err == nil {
		encoded, err = client.RecordIn(encoded, at.Record)
	}
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(encoded)
	return parsed.Batch, err
}
