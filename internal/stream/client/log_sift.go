package client

import (
	"context"
	"slices"
	"time"

	"strake/internal/compress"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The parts of a split share the log of the set that they were made from. If each read all of it, it would cross
// the replicas' links once for every part. So a part has a node that holds a replica sift the log, and send only what is
// that part's. Every record is kept, under its own number, with the writes to other keys left out.
//
// The answer is the same whoever sifts. If no holder will, the part reads the whole log and sifts it itself.

const (
	// A part first asks for what its link carries in siftTime, within these bounds, and for twice as much after each answer that takes less.
	siftTime                             = 100 * time.Millisecond
	minFirstSiftBytes, maxFirstSiftBytes = 32 << 10, 512 << 10

	// maxSiftedBytes bounds what a holder reads for one answer.
	maxSiftedBytes = 4 * replayReadBytes

	// siftHedgeAfter is how long a holder has, besides the time that its answer takes on the link, before the next is asked too.
	siftHedgeAfter = 250 * time.Millisecond
)

// Sieve appends to dst what a log's record has for some keys.
type Sieve func(dst, record []byte, keys stream.Keys) ([]byte, error)

// Share is what one set needs of a log that it shares.
type Share struct {
	Sieve Sieve
	Keys  stream.Keys
}

// sifting is how a set reads the log extents that it shares with others. A replay makes one read at a time.
type sifting struct {
	shared      []stream.ExtentID
	answerBytes int64 // What to ask for next, or zero at first.
	failed      bool  // No holder would, so the set sifts for itself.
}

// readPart is Set.readPart, without what a shared extent has for other sets.
func (f *sifting) readPart(s *Set, id stream.ExtentID, offset int64, limit func(stream.Extent) int64) (replayPart, error) {
	extent := s.describe(id)
	if !slices.Contains(f.shared, id) {
		return s.readPart(id, offset, limit)
	}
	if holders := sifters(s, extent); len(holders) > 0 && offset < limit(extent) && !f.failed {
		part, err := f.ask(s, holders, stream.SiftRequest{Extent: extent, Offset: offset, End: limit(extent), Keys: s.Share.Keys})
		if err == nil || s.ctx.Err() != nil {
			return part, err
		}
		f.failed = true
		s.client.config.Log.Info("reading the whole of a shared log", "set", s.owner.Set, "error", err)
	}
	part, err := s.readPart(id, offset, limit)
	for i := 0; i < len(part.payloads) && err == nil; i++ {
		part.payloads[i], err = siftBatch(part.payloads[i], s.Share.Sieve, s.Share.Keys)
	}
	return part, err
}

// sifters returns the holders of an extent in the order of asking. There are none if this node
// is one, or if the extent may have a tail that some of them lack.
func sifters(s *Set, extent stream.Extent) []replica {
	known := s.client.locations.get(extent.ID)
	if known == nil || extent.Unconfirmed || len(known.replicas) < stream.Replicas || known.replicas[len(known.replicas)-1].peer.Local() {
		return nil
	}
	order := slices.Clone(known.replicas) // The writer's own node, which is likely to be busy, comes last.
	if s.owner.Set%2 == 0 {
		order[0], order[1] = order[1], order[0]
	}
	sortByHealth(order, s.client.uptime())
	return order
}

// ask asks one holder, and the next as soon as that fails or is overdue.
func (f *sifting) ask(s *Set, holders []replica, request stream.SiftRequest) (replayPart, error) {
	link := s.client.config.Window
	if f.answerBytes == 0 {
		f.answerBytes = min(max(int64(siftTime*maxFirstSiftBytes/link.TransferTime(maxFirstSiftBytes)), minFirstSiftBytes), maxFirstSiftBytes)
	}
	request.Bytes = f.answerBytes
	ctx, cancel := context.WithTimeout(s.ctx, readTimeout)
	defer cancel()
	type answer struct {
		stream.Sifted
		err error
	}
	answers, began := make(chan answer, len(holders)), time.Now()
	var failure error
	for asked, failed := 0, 0; failed < len(holders) && ctx.Err() == nil; {
		if asked < len(holders) {
			go func(peer *rpc.Peer) {
				sifted, err := stream.Sift.Call(ctx, peer, request)
				answers <- answer{sifted, err}
			}(holders[asked].peer)
			asked++
		}
		a, answered := wait.Within(ctx, answers, siftHedgeAfter+link.TransferTime(request.Bytes))
		switch {
		case !answered:
		case a.err != nil:
			failed, failure = failed+1, a.err
		case a.Read <= 0 || a.Read > request.End-request.Offset:
			failed, failure = failed+1, rpc.Errorf(rpc.Invalid, "its holder has read %d bytes", a.Read)
		default:
			if time.Since(began) < siftTime {
				f.answerBytes = min(2*f.answerBytes, replayReadBytes)
			}
			return replayPart{a.Batches, a.Read}, decompress(a.Batches)
		}
	}
	return replayPart{}, rpc.Errorf(rpc.Unavailable, "no holder has sifted extent %d (last: %v)", request.Extent.ID, failure)
}

// Sift answers stream.Sift from the client's own node's replica.
func Sift(ctx context.Context, c *Client, request stream.SiftRequest, sieve Sieve) (sifted stream.Sifted, err error) {
	own := c.newLocation(request.Extent)
	own.replicas = slices.DeleteFunc(own.replicas, func(r replica) bool { return !r.peer.Local() })
	appends := appendReader{at: stream.Position{Extent: request.Extent.ID, Offset: request.Offset}}
	for answerBytes := int64(0); appends.at.Offset < request.End; appends.payloads = nil {
		read := stream.ReadRequest{Extent: request.Extent.ID, Offset: appends.at.Offset, Length: min(replayReadBytes, request.End-appends.at.Offset)}
		endsExtent := read.Offset+read.Length == request.End
		if err := c.readAt(ctx, nil, own, read, func(stored stream.BlockReader) error { return appends.take(stored, endsExtent) }); err != nil {
			return sifted, err
		}
		for _, payload := range appends.payloads {
			batch, err := siftStored(payload, sieve, request.Keys)
			if err != nil {
				return sifted, err
			}
			sifted.Batches, sifted.Read = append(sifted.Batches, batch), sifted.Read+stream.StoredBytes(int64(len(payload)))
			answerBytes += int64(len(batch))
			if answerBytes >= min(request.Bytes, replayReadBytes) || sifted.Read >= maxSiftedBytes {
				return sifted, nil
			}
		}
	}
	return sifted, nil
}

// siftStored is siftBatch for a batch that may be packed, as the result may be.
func siftStored(payload []byte, sieve Sieve, keys stream.Keys) ([]byte, error) {
	plain := [][]byte{payload}
	if err := decompress(plain); err != nil {
		return nil, err
	}
	batch, err := siftBatch(plain[0], sieve, keys)
	if len(batch) > len(payload) {
		if packed, ok := compress.Append([]byte{compressedFormat}, batch); ok {
			batch = packed
		}
	}
	return batch, err
}

// siftBatch returns a plain batch with as many records.
func siftBatch(batch []byte, sieve Sieve, keys stream.Keys) (sifted []byte, err error) {
	r := wire.NewReader(batch)
	if format := r.Byte(); format != batchFormat {
		return nil, errUnknownFormat(format)
	}
	sifted = wire.AppendUint([]byte{batchFormat}, r.Uint())
	for record := []byte(nil); r.Len() > 0 && err == nil; {
		record, err = sieve(record[:0], r.Bytes(), keys)
		sifted = wire.AppendBytes(sifted, record)
	}
	if err != nil || r.Err() != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "a batch of a shared log is malformed")
	}
	return sifted, nil
}
