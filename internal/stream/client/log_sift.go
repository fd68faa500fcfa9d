package client

import (
	"context"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The parts of a split share the log of the set that they were made from. If each read all of it, it would cross
// the replicas' links once for every part. So a part has a node that holds a replica sift the log, and send only what is
// that part's. Every record keeps its number, even if nothing is left of it.
//
// If no holder will, the part reads the whole log and sifts it itself.

const (
	// A part first asks for what its link carries in siftTime, within these bounds, and for twice as much after each answer that takes less.
	siftTime                             = 100 * time.Millisecond
	minFirstSiftBytes, maxFirstSiftBytes = 32 << 10, 512 << 10

	// siftHedgeAfter is how long a holder has, besides the time that its answer takes on the link, before the next is asked too.
	siftHedgeAfter = 250 * time.Millisecond
)

// Sieve replaces each of some records of a log by what it has for the keys, which may be nothing. It changes no record's bytes.
type Sieve func(records [][]byte, keys stream.Keys) error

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

// SharesLog reports whether the set was taken over with a log that was written before a split.
func (s *Set) SharesLog() bool { return len(s.sifting.shared) > 0 }

// readPart is Set.readPart, without what a shared extent has for other sets.
func (f *sifting) readPart(s *Set, id stream.ExtentID, offset int64, limit func(stream.Extent) int64) (replayPart, error) {
	extent := s.describe(id)
	if !slices.Contains(f.shared, id) {
		return s.readPart(id, offset, limit)
	}
	// The owner that was split had appended any unconfirmed tail again before it served, so no part needs it.
	if extent.Acknowledged < extent.Length {
		limit = certainLength
	}
	if holders, end := sifters(s, extent), certainLength(extent); len(holders) > 0 && offset < end && !f.failed {
		part, err := f.ask(s, holders, stream.SiftRequest{Extent: extent, Offset: offset, End: end, Keys: s.Share.Keys})
		if err == nil || s.ctx.Err() != nil {
			return part, err
		}
		f.failed = true
		s.client.config.Log.Info("reading the whole of a shared log", "set", s.owner.Set, "error", err)
	}
	part, err := s.readPart(id, offset, limit)
	if err != nil {
		return part, err
	}
	whole, err := parseBatches(part.payloads)
	if err == nil {
		part.payloads, err = whole.sift(s.Share)
	}
	return part, err
}

// sifters returns the holders of an extent in the order of asking. This node comes first if it is one, and
// otherwise the writer's own node comes last, since that is likely to be busy.
func sifters(s *Set, extent stream.Extent) []replica {
	known := s.client.locations.get(extent.ID)
	if known == nil || len(known.replicas) < stream.Replicas {
		return nil
	}
	order := slices.Clone(known.replicas)
	if order[len(order)-1].peer.Local() {
		slices.Reverse(order)
	} else if s.owner.Set%2 == 0 {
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

// batchRuns are the records of some batches. Those that follow each other in the log are in one run.
type batchRuns struct {
	records [][]byte
	runs    []batchRun
}

type batchRun struct{ first, count uint64 }

// parseBatches takes plain batches.
func parseBatches(batches [][]byte) (b batchRuns, err error) {
	for _, batch := range batches {
		r := wire.NewReader(batch)
		if format := r.Byte(); format != batchFormat {
			return b, errUnknownFormat(format)
		}
		first := r.Uint()
		if last := len(b.runs) - 1; last < 0 || first != b.runs[last].first+b.runs[last].count {
			b.runs = append(b.runs, batchRun{first: first})
		}
		for r.Len() > 0 && r.Err() == nil {
			b.records = append(b.records, r.Bytes())
			b.runs[len(b.runs)-1].count++
		}
		if r.Err() != nil {
			return b, rpc.Errorf(rpc.Corrupt, "the batch of log record %d: %v", first, r.Err())
		}
	}
	return b, nil
}

// sift returns a plain batch for each run.
func (b batchRuns) sift(share Share) (batches [][]byte, err error) {
	records := slices.Clone(b.records)
	if err := share.Sieve(records, share.Keys); err != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "a record of a shared log: %v", err)
	}
	for _, run := range b.runs {
		batch := wire.AppendUint([]byte{batchFormat}, run.first)
		for _, record := range records[:run.count] {
			batch = wire.AppendBytes(batch, record)
		}
		batches, records = append(batches, batch), records[run.count:]
	}
	return batches, nil
}
