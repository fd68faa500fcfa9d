package importer

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	blobfrontend "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/tools/importer/source"
)

const listedAtOnce = 2000

type blobService struct {
	*Pass
	entries
}

func (blobService) kind() rest.Kind { return rest.Blob }

func (s blobService) local(name string) blob.Container {
	return blob.Container{Catalog: s.containers, Account: s.Account, Name: name, Protections: s.protections}
}

func (s blobService) create(ctx context.Context, name string) error {
	if name == blob.FeedContainer { // Only the account's own change feed may write there.
		return rest.CheckName(name)
	}
	if err := blobfrontend.CheckNames(blob.Ref{Container: s.local(name)}); err != nil {
		return err
	}
	return persist(ctx, func(ctx context.Context) error {
		_, err := s.local(name).Create(ctx, nil, access.Private)
		return unless(catalog.Containers.Exists, err)
	})
}

func (s blobService) inspect(ctx context.Context, name string) (*settings, error) {
	here, entry, err := s.describe(ctx, name, func() (bool, error) { return holdsNothing(ctx, s.local(name)) })
	if here == nil {
		return nil, err
	}
	status, err := blob.StatusOf(entry)
	here.metadata, here.retains = status.Metadata, status.Policy.Retention > 0
	return here, err
}

// holdsNothing counts uncommitted blocks too, since copying a blob of their name would discard them.
func holdsNothing(ctx context.Context, container blob.Container) (empty bool, err error) {
	l := &blob.Listing{Limit: 1, Snapshots: true, Uncommitted: true}
	empty = true
	for progress := blob.Paused; progress != blob.Done && empty && err == nil; {
		progress, err = obtain(ctx, func(ctx context.Context) (blob.Progress, error) {
			return container.List(ctx, l, func(*blob.Entry) { empty = false })
		})
	}
	return empty, err
}

func (s blobService) fill(ctx context.Context, c *collection) error {
	container := s.local(c.Name)
	container.Catalog = s.of(c)
	s.copyMetadata(ctx, c, func(ctx context.Context, metadata []byte) error {
		return s.set(ctx, c, func(entry *catalog.Entry) error { return blob.StoreMetadata(entry, metadata) })
	})
	if (c.Held || c.Retained) && !c.here.retains {
		s.tell(Event{Kind: Notice, Name: c.String(), Detail: "the source holds or retains the whole container, on terms that its API does not show; " +
			"run strake account retain after the final pass"})
	}
	return join(ahead(s.originalsIn(ctx, c)), copiesIn(ctx, container, c.prefix, listedAtOnce), func(p pair[original, copied]) {
		b := &blobCopy{pass: s.Pass, ref: blob.Ref{Container: container}, retained: c.here.retains}
		if p.theirs != nil {
			b.theirs, b.ref.Name = *p.theirs, (*p.theirs)[0].Address.Name
		} else {
			b.ref.Name = p.ours.name
		}
		if c.covers(b.ref.Name) {
			s.start(ctx, b.String, func() error { return s.conclude(ctx, c, b, b.run(ctx, p.ours, p.unsought)) })
		}
	})
}

// remedies has the writes that each obstacle asks of the operator.
var remedies = map[obstacle]catalog.Remedy{
	errForeign:         blob.DeletesBlob | blob.DeletesAllSnapshots | blob.DeletesClientsSnapshot | blob.SetsHold | blob.SetsPolicy,
	errForeignSnapshot: blob.DeletesClientsSnapshot,
	errHeldOnlyHere:    blob.SetsHold,
	errPolicyOnlyHere:  blob.SetsPolicy,
}

// conclude returns the outcome of a blob's copy. If that asks the operator to change the blob, doing so does not count as a client's change.
func (s blobService) conclude(ctx context.Context, c *collection, b *blobCopy, outcome error) error {
	if reason, _ := outcome.(obstacle); remedies[reason] != 0 {
		return cmp.Or(s.offer(ctx, c, b, remedies[reason]), outcome)
	}
	if outcome != nil || !c.here.claim.Offers(b.ref.Name) {
		return outcome
	}
	return s.amendClaim(ctx, c, func(claim *catalog.ImportClaim) { claim.EndOffer(b.ref.Name) })
}

// offer leaves the blob to the clients if they have changed it since it was compared.
func (s blobService) offer(ctx context.Context, c *collection, b *blobCopy, remedy catalog.Remedy) error {
	if remedy&blob.DeletesClientsSnapshot != 0 && len(b.theirs) <= 1 { // The source has none, so all are the clients'.
		remedy |= blob.DeletesAllSnapshots
	}
	offer, pending := catalog.Offer{Key: b.ref.Name, Remedies: remedy, ID: rand.Uint64()}, false
	if err := s.amendClaim(ctx, c, func(claim *catalog.ImportClaim) { pending = claim.Offer(offer) }); err != nil || !pending {
		return err
	}
	compared := b.ours
	if err := b.lookAgain(ctx); err != nil || !reflect.DeepEqual(b.ours, compared) {
		return err
	}
	return s.amendClaim(ctx, c, func(claim *catalog.ImportClaim) { claim.ConfirmOffer(offer) })
}

func (s blobService) amendClaim(ctx context.Context, c *collection, edit func(*catalog.ImportClaim)) error {
	s.amending.Lock() // They would only overtake each other.
	defer s.amending.Unlock()
	return s.amend(ctx, c, func(entry *catalog.Entry) error { edit(entry.Claim); return nil })
}

// original is a blob's snapshots at the source, oldest first, and then the blob.
type original []*source.Blob

// originalsIn holds back each page's last name, whose snapshots may go on in the next.
func (s blobService) originalsIn(ctx context.Context, c *collection) iter.Seq2[[]named[original], error] {
	return func(yield func([]named[original], error) bool) {
		var page []named[original]
		for blobs, err := range s.Source.Blobs(ctx, c.Name, c.prefix) {
			for _, b := range blobs {
				if len(page) == 0 || page[len(page)-1].key != b.Address.Name {
					page = append(page, named[original]{b.Address.Name, new(original)})
				}
				page[len(page)-1].value.add(b)
			}
			complete := max(0, len(page)-1)
			held := slices.Clone(page[complete:])
			if !yield(page[:complete], err) || err != nil {
				return
			}
			page = held
		}
		yield(page, nil)
	}
}

func (o *original) add(b *source.Blob) {
	const afterEveryTime = "~"
	at, listedBefore := slices.BinarySearchFunc(*o, b, func(x, y *source.Blob) int {
		return strings.Compare(cmp.Or(x.Address.Snapshot, afterEveryTime), cmp.Or(y.Address.Snapshot, afterEveryTime))
	})
	if !listedBefore {
		*o = slices.Insert(*o, at, b)
	}
}

// copied is what this cluster has under a blob's name.
type copied struct {
	name      string
	snapshots []*state
	current   *state // Nil if there is none.
}

// state is what a comparison needs of a blob or a snapshot here.
type state struct {
	snapshot, modified blob.Ticks
	kind               blob.Type
	size               int64
	tags               []blob.Tag
	tier               blob.Tier
	immutability       blob.Immutability

	imported bool
	from     blob.Provenance
}

// stateOf keeps none of the memory of p, which a listing reuses.
func stateOf(snapshot blob.Ticks, p *blob.Properties) *state {
	s := &state{snapshot: snapshot, modified: p.Modified, kind: p.Type, size: p.Size, tags: slices.Clone(p.Tags), tier: p.Tier, immutability: p.Immutability}
	s.from, s.imported = p.Imported()
	return s
}

func copiesIn(ctx context.Context, container blob.Container, prefix string, atOnce int) iter.Seq2[named[copied], error] {
	return func(yield func(named[copied], error) bool) {
		var last *copied
		for from, done := []byte(nil), false; !done; {
			var entries []named[state]
			err := persist(ctx, func(ctx context.Context) error {
				l := &blob.Listing{Prefix: prefix, From: slices.Clone(from), Limit: atOnce, Snapshots: true}
				entries = nil
				progress, err := container.List(ctx, l, func(e *blob.Entry) {
					entries = append(entries, named[state]{string(e.Name), stateOf(e.Snapshot, &e.Properties)})
				})
				if err == nil {
					from, done = l.From, progress == blob.Done
				}
				return err
			})
			if err != nil {
				yield(named[copied]{}, err)
				return
			}
			for _, e := range entries {
				if last != nil && last.name != e.key && !yield(named[copied]{last.name, last}, nil) {
					return
				}
				last = last.with(e.key, e.value)
			}
		}
		if last != nil {
			yield(named[copied]{last.name, last}, nil)
		}
	}
}

// with adds a state to c if that has the name, and otherwise starts another.
func (c *copied) with(name string, s *state) *copied {
	if c == nil || c.name != name {
		c = &copied{name: name}
	}
	if s.snapshot == 0 {
		c.current = s
	} else {
		c.snapshots = append(c.snapshots, s)
	}
	return c
}
