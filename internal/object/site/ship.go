package site

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	batchBytes = 2 << 20

	// A message has about this many bytes of blobs, in at most so many chunks.
	messageBlobBytes, messageChunks = partition.MaxBlobBytes, 64

	// One delivery sends up to messagesAtOnce side by side, and takes no more entries once it has so many bytes of blobs.
	messagesAtOnce    = 8
	deliveryBlobBytes = messagesAtOnce * messageBlobBytes

	// maxBlobBytesInFlight is for all of a server's ranges together.
	maxBlobBytesInFlight = 64 << 20
)

// SpanReader reads the bytes of blobs.
type SpanReader interface {
	Read(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error)
}

// Shipper sends the replicas of one server's ranges to the other sites.
type Shipper struct {
	executor partition.Executor
	streams  SpanReader
	courier  *Courier
	memory   *semaphore.Weighted
	accounts atomic.Pointer[account.Snapshot]
	askedAt  atomic.Pointer[time.Time] // When keepCurrent last asked for those.
	toldAt   sync.Map                  // By account: the clockTold of the last clockMessage that has been answered.
}

// NewShipper makes one, which works only when its Consumer is called.
func NewShipper(executor partition.Executor, streams SpanReader, courier *Courier) *Shipper {
	s := &Shipper{executor: executor, streams: streams, courier: courier, memory: semaphore.NewWeighted(maxBlobBytesInFlight)}
	s.accounts.Store(new(account.Snapshot))
	return s
}

// Consumer is for partition.ReplicaChannel.
func (s *Shipper) Consumer() partition.Consumer {
	return partition.Consumer{BatchEntries: 4096, BatchBytes: batchBytes, Linger: 50 * time.Millisecond, Deliver: s.deliver}
}

// shipment is an entry, and the indexes of the spans whose bytes must go with it.
type shipment struct {
	partition.Entry
	needed []int
	whole  bool
	done   *bool
}

func (s *Shipper) deliver(ctx context.Context, entries []partition.Entry) (delivered int, err error) {
	name := string(keys.Tenant(keys.Boundary(entries[0].Key)))
	s.keepCurrent(ctx, name)
	link, done := s.accounts.Load().LinkOf(name), make([]bool, len(entries)+1)
	var shipments []shipment
	var blobBytes int64
	for n := 0; n < len(entries) && blobBytes < deliveryBlobBytes; n++ {
		replica, err := partition.ParseReplica(entries[n].Value)
		if err != nil {
			return 0, err
		}
		if replica.Term > link.Site.Term {
			return 0, s.reload(ctx, name, replica.Term)
		}
		// Nothing waits for the entries of an earlier term: an operator has ended their link, or made this site a secondary.
		done[n] = replica.Term < link.Site.Term
		if !done[n] && replica.LeastVersion > link.LeastVersion {
			return 0, errors.Join(partition.ErrDiverged, s.reload(ctx, name, 0))
		}
		if !done[n] {
			next := shipment{Entry: entries[n], needed: spansOf(replica, false), done: &done[n]}
			shipments, blobBytes = append(shipments, next), blobBytes+next.blobBytes()
		}
	}
	lanes := make([][]shipment, min(messagesAtOnce, 1+2*blobBytes/messageBlobBytes))
	for _, one := range shipments {
		lane := xxh3.Hash(keys.Boundary(one.Key)) % uint64(len(lanes))
		lanes[lane] = append(lanes[lane], one)
	}
	err = s.tellClock(ctx, name, link, shipments)
	var sending errgroup.Group
	for _, lane := range lanes {
		if err == nil {
			sending.Go(func() error { return s.sendReadable(ctx, link, lane) })
		}
	}
	if err = cmp.Or(err, sending.Wait()); err != nil {
		_ = s.reload(ctx, name, 0) // The link may have changed. If this fails too, so will the next delivery.
	}
	if latest := s.accounts.Load(); is(err, ErrSuperseded) && !latest.LinkOf(name).Deposed { // This site may have no leader to see to that.
		err = errors.Join(err, giveWay(ctx, latest.RegistryFor(name, s.executor), name, link))
	}
	return slices.Index(done, false), err
}

// keepCurrent reads the accounts every few seconds, since an address that has been dropped may go on answering. Their range's trouble stops no delivery.
func (s *Shipper) keepCurrent(ctx context.Context, name string) {
	if last := s.askedAt.Load(); (last == nil || time.Since(*last) > syncInterval) && s.askedAt.CompareAndSwap(last, new(time.Now())) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = s.reload(ctx, name, 0)
	}
}

func (s *Shipper) reload(ctx context.Context, name string, leastTerm uint32) error {
	fresh, err := account.Load(ctx, s.executor, *s.accounts.Load())
	if err != nil {
		return err
	}
	s.accounts.Store(&fresh)
	if fresh.LinkOf(name).Site.Term < leastTerm {
		return errOtherTerm
	}
	return nil
}

// spansOf returns the indexes of a replica's spans.
func spansOf(replica partition.Replica, borrowedToo bool) (indexes []int) {
	for _, w := range replica.Writes {
		for _, span := range w.Spans {
			if borrowedToo || !span.Borrowed {
				indexes = append(indexes, span.Index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (s shipment) blobBytes() (total int64) {
	for _, index := range s.needed {
		total += s.Spans[index].Length
	}
	return total
}

// send posts shipments in order. A secondary that is being seeded may lack a row that one borrows from, and then gets all their bytes.
func (s *Shipper) send(ctx context.Context, link replication.Link, shipments []shipment) error {
	err := (&packer{Shipper: s, link: link}).sendAll(ctx, shipments)
	shipments = slices.DeleteFunc(shipments, func(one shipment) bool { return *one.done })
	if is(err, errEarly) && len(shipments) > 1 { // Every later batch would end with entries that are as new.
		return s.send(ctx, link, shipments[:len(shipments)/2])
	} else if !is(err, errUnresolved) {
		return err
	}
	for n := range shipments {
		one := &shipments[n]
		replica, _ := partition.ParseReplica(one.Value) // It has been parsed before.
		one.whole, one.needed = true, spansOf(replica, true)
	}
	return (&packer{Shipper: s, link: link}).sendAll(ctx, shipments)
}

// packer fills one message after another.
type packer struct {
	*Shipper
	link replication.Link

	items     []item // Their chunks have no data yet.
	completed []*bool
	chunks    int
	blobBytes int64
}

func (p *packer) sendAll(ctx context.Context, shipments []shipment) error {
	for _, one := range shipments {
		if err := p.add(ctx, one); err != nil {
			return err
		}
	}
	return p.flush(ctx)
}

func (p *packer) fits(chunks int, blobBytes int64) bool {
	return p.chunks+chunks <= messageChunks && p.blobBytes+blobBytes <= messageBlobBytes
}

func (p *packer) add(ctx context.Context, one shipment) error {
	if !p.fits(len(one.needed), one.blobBytes()) || len(one.Value) > batchBytes { // The secondary may apply a message by one command.
		if err := p.flush(ctx); err != nil {
			return err
		}
	}
	last := item{Entry: one.Entry, whole: one.whole}
	for _, index := range one.needed {
		if len(last.chunks) > 0 && !p.fits(1, one.Spans[index].Length) {
			p.items = append(p.items, item{Entry: partition.Entry{Key: one.Key, Spans: one.Spans}, chunks: last.chunks})
			if err := p.flush(ctx); err != nil {
				return err
			}
			last.chunks, last.parked = nil, true
		}
		last.chunks, p.chunks, p.blobBytes = append(last.chunks, chunk{index: index}), p.chunks+1, p.blobBytes+one.Spans[index].Length
	}
	p.items, p.completed = append(p.items, last), append(p.completed, one.done)
	return nil
}

func (p *packer) newMessage() []byte {
	present, _ := p.accounts.Load().Present()
	return wire.AppendInt(p.courier.newDataMessage(datedMessage, p.link), int64(base.TicksOf(present)))
}

func (p *packer) flush(ctx context.Context) error {
	if len(p.items) == 0 {
		return nil
	}
	if p.blobBytes > 0 {
		if err := p.memory.Acquire(ctx, p.blobBytes); err != nil {
			return err
		}
		defer p.memory.Release(p.blobBytes)
	}
	var reading errgroup.Group
	for _, i := range p.items {
		for n, c := range i.chunks {
			reading.Go(func() (err error) {
				i.chunks[n].data, err = p.streams.Read(ctx, nil, i.Spans[c.index], 0, i.Spans[c.index].Length)
				if err != nil {
					return unreadable{i.Key, p.link.Seeding, err}
				}
				return nil
			})
		}
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	if err := p.courier.post(ctx, p.link, appendItems(p.newMessage(), p.items)); err != nil {
		return err
	}
	for _, done := range p.completed {
		*done = true
	}
	*p = packer{Shipper: p.Shipper, link: p.link}
	return nil
}
