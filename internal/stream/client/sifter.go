package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/compress"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// A Sifter reads a log in stretches of about this size, and ends its answers only between them, so all parts ask for the same ones.
	stretchBytes = 128 << 10

	// Unpacking a stretch costs several times what sifting it does, so it is kept this long for the other parts.
	stretchLife = 500 * time.Millisecond

	// maxSiftedBytes bounds what is read for one answer.
	maxSiftedBytes = 8 * replayReadBytes
)

// Sifter answers stream.Sift from its node's own replicas. It is safe for concurrent use.
type Sifter struct {
	client *Client
	sieve  Sieve

	stretches sync.Map     // From stretchKey to *sharedStretch.
	roomBytes atomic.Int64 // For keeping more.
}

type stretchKey struct {
	stream.Position
	end int64 // Of its first read.
}

// stretch is some whole appends.
type stretch struct {
	batchRuns
	storedBytes, plainBytes int64
}

// sharedStretch is read by the first request that wants it.
type sharedStretch struct {
	done chan struct{} // Closed once the rest is set.
	stretch
	err error
}

// NewSifter returns a sifter that keeps about so many bytes of logs in memory at most.
func NewSifter(c *Client, sieve Sieve, memoryBytes int64) *Sifter {
	s := &Sifter{client: c, sieve: sieve}
	s.roomBytes.Store(memoryBytes)
	return s
}

// Sift is stream.Sift.
func (s *Sifter) Sift(ctx context.Context, request stream.SiftRequest) (sifted stream.Sifted, err error) {
	for answerBytes := 0; request.Offset < request.End && sifted.Read < maxSiftedBytes && answerBytes < int(min(request.Bytes, replayReadBytes)); {
		next, err := s.stretchAt(ctx, request)
		if err != nil {
			return sifted, err
		}
		batches, err := next.sift(Share{s.sieve, request.Keys})
		if err != nil {
			return sifted, err
		}
		for _, batch := range batches {
			if packed, ok := compress.Append([]byte{compressedFormat}, batch); ok {
				batch = packed
			}
			sifted.Batches, answerBytes = append(sifted.Batches, batch), answerBytes+len(batch)
		}
		request.Offset, sifted.Read = request.Offset+next.storedBytes, sifted.Read+next.storedBytes
	}
	return sifted, nil
}

func (s *Sifter) stretchAt(ctx context.Context, request stream.SiftRequest) (stretch, error) {
	key := stretchKey{stream.Position{Extent: request.Extent.ID, Offset: request.Offset}, min(request.Offset+stretchBytes, request.End)}
	found, isShared := s.stretches.LoadOrStore(key, &sharedStretch{done: make(chan struct{})})
	shared := found.(*sharedStretch)
	if isShared {
		<-shared.done
		return shared.stretch, shared.err
	}
	defer close(shared.done)
	shared.stretch, shared.err = s.read(ctx, request)
	forget := func() {
		s.stretches.Delete(key)
		s.roomBytes.Add(shared.plainBytes)
	}
	if s.roomBytes.Add(-shared.plainBytes) < 0 || shared.err != nil {
		forget()
	} else {
		time.AfterFunc(stretchLife, forget)
	}
	return shared.stretch, shared.err
}

func (s *Sifter) read(ctx context.Context, request stream.SiftRequest) (read stretch, err error) {
	own := s.client.newLocation(request.Extent)
	if len(own.replicas) == 0 || !own.replicas[len(own.replicas)-1].peer.Local() {
		return read, rpc.Errorf(rpc.NotFound, "%s has no replica of extent %d", s.client.config.Self.ID, request.Extent.ID)
	}
	own.replicas = own.replicas[len(own.replicas)-1:]
	appends := appendReader{at: stream.Position{Extent: request.Extent.ID, Offset: request.Offset}}
	for len(appends.payloads) == 0 && err == nil {
		piece := stream.ReadRequest{Extent: request.Extent.ID, Offset: appends.at.Offset, Length: min(stretchBytes, request.End-appends.at.Offset)}
		if piece.Length <= 0 {
			return read, rpc.Errorf(rpc.Corrupt, "log extent %d has no whole append at %d", request.Extent.ID, request.Offset)
		}
		err = s.client.readAt(ctx, nil, own, piece, func(stored stream.BlockReader) error {
			return appends.take(stored, piece.Offset+piece.Length == request.End)
		})
	}
	if err == nil {
		err = decompress(appends.payloads)
	}
	if err != nil {
		return read, err
	}
	for _, payload := range appends.payloads {
		read.plainBytes += int64(len(payload))
	}
	read.storedBytes = appends.wholeUntil - request.Offset
	read.batchRuns, err = parseBatches(appends.payloads)
	return read, err
}
