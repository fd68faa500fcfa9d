package ingest

import (
	"cmp"
	"context"
	"math"

	"strake/internal/object/blob"
	"strake/internal/object/loading"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// Bytes that several blobs share are stored once, and parked among the rows of one blob, under the spans that they had
// in the backup. A Writer asks where they are now, and its rows adopt them as those of a copy do. So Writers need
// know nothing of each other, and one that finds nothing parked, for whatever reason, stores the bytes again.

// byEnd starts each place, and the source's extent, end and offset follow. Whatever an earlier release has parked sorts before it.
const byEnd = math.MaxUint64

// sharing is the arguments of share. Its body, if it has one, is the bytes of all the sources.
type sharing struct {
	Scope     string        `cbor:"Scope"` // Its Writer's. An earlier release gives that as the ParkingID.
	ParkingID string        `cbor:"ParkingID"`
	Sources   []stream.Span `cbor:"Sources"`
}

// runShare replies with where the bytes of each source are, or a zero span if they are not parked.
func runShare(tx partition.Tx, request partition.Request) (_ []byte, err error) {
	var s sharing
	if err := wire.Unmarshal(request.Args, &s); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a list of spans is malformed")
	}
	var payloads [][]byte
	for i, body := 0, request.Body; len(body) > 0; i, body = i+1, body[s.Sources[i].Length:] {
		payloads = append(payloads, body[:s.Sources[i].Length])
	}
	written, err := tx.WriteBlobs(payloads)
	if err != nil {
		return nil, err
	}
	spans := make([]stream.Span, len(s.Sources))
	copy(spans, written)
	tx.Lock(request.Key)
	parking := blob.ParkingOf(tx, request.Key, s.ParkingID)
	parking.Renew()
	blob.MarkLoading(tx, cmp.Or(s.Scope, s.ParkingID), [][]byte{request.Key}) // So they wait for a restore that is interrupted.
	var found []stream.Span
	for i, source := range s.Sources {
		if len(request.Body) > 0 {
			parking.Put(spans[i], byEnd, uint64(source.Extent), uint64(source.End()), uint64(source.Offset))
		} else if spans[i], err = findParked(parking, source); err != nil {
			return nil, err
		}
		if spans[i].Length > 0 {
			found = append(found, spans[i])
		}
	}
	tx.Locate(found) // So they last until they are adopted, though the collector may move what is parked.
	return wire.Marshal(spans), nil
}

// findParked returns the stretch of anything parked that has all of a source's bytes, or a zero span.
func findParked(parking *blob.Parking, source stream.Span) (found stream.Span, err error) {
	err = parking.From([]uint64{byEnd, uint64(source.Extent), uint64(source.End())}, func(place []uint64, parked stream.Span) bool {
		extent, offset := stream.ExtentID(place[1]), int64(place[3])
		if extent != source.Extent || offset > source.Offset {
			return extent == source.Extent && offset < source.End()
		}
		found = stream.Span{Extent: parked.Extent, Offset: parked.Offset + source.Offset - offset, Length: source.Length}
		return false
	})
	return found, err
}

// place is where shared bytes are parked.
type place struct{ boundary, id string }

func (p place) release(ctx context.Context, executor partition.Executor, scope string) error {
	_, err := insist(ctx, executor, release, partition.Request{Key: []byte(p.boundary), Guard: loading.Restore(scope).Guard(), Args: []byte(p.id)})
	return err
}

func (s Shared) place(scope string) place { return place{string(s.home), scope} }

// Release lets go of what has been parked, once all the rows have been written.
func (s Shared) Release(ctx context.Context, executor partition.Executor, scope string) error {
	if len(s.unions) == 0 {
		return nil
	}
	return s.place(scope).release(ctx, executor, scope)
}

// Share has the Writer store those bytes only if no Writer of its scope has. It comes before any Add.
func (w *Writer) Share(shared Shared) { w.shared = shared }

// sharedPart returns the part for a span within a shared union. It is complete once placeShared has been called.
func (w *Writer) sharedPart(ctx context.Context, span, union stream.Span, at place) (part, error) {
	if w.wanted[union] == nil {
		if err := w.makeRoom(ctx, union); err != nil {
			return part{}, err
		}
		w.wanted[union], w.wantedAt[at] = new(stream.Span), append(w.wantedAt[at], union)
		w.bodyBytes += int(union.Length)
	}
	return part{Offset: span.Offset - union.Offset, Length: span.Length, within: w.wanted[union]}, nil
}

// placeShared finds or stores the shared unions that have been met since the last batch, and points the batch's rows at theirs.
func (w *Writer) placeShared(ctx context.Context) error {
	for at, unions := range w.wantedAt {
		missing, err := w.share(ctx, at, unions, nil)
		if err == nil && len(missing) > 0 {
			var body []byte
			if body, err = w.readBody(ctx, missing); err == nil {
				_, err = w.share(ctx, at, missing, body)
			}
		}
		if err != nil {
			return err
		}
	}
	clear(w.wanted)
	clear(w.wantedAt)
	for _, r := range w.batch.Rows {
		for i := range r.Parts {
			if p := &r.Parts[i]; p.within != nil {
				p.Extent, p.Offset = p.within.Extent, p.within.Offset+p.Offset
			}
		}
	}
	return nil
}

func (w *Writer) share(ctx context.Context, at place, sources []stream.Span, body []byte) (missing []stream.Span, err error) {
	reply, err := insist(ctx, w.executor, share, w.request([]byte(at.boundary), wire.Marshal(sharing{w.scope, at.id, sources}), body))
	if err != nil {
		return nil, err
	}
	var spans []stream.Span
	if err := wire.Unmarshal(reply, &spans); err != nil || len(spans) != len(sources) {
		return nil, wire.ErrMalformed
	}
	for i, source := range sources {
		*w.wanted[source] = spans[i]
		if spans[i].Length == 0 {
			missing = append(missing, source)
		}
	}
	return missing, nil
}
