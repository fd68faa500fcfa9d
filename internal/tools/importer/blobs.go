package importer

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/tools/importer/source"
)

// attempts is how often a blob is compared, if a write's answer has been lost or another import is at work on it.
const attempts = 4

const snapshotLayout = "2006-01-02T15:04:05.0000000Z"

const (
	errForeign   = obstacle("a client has written it here; delete it if the source's is to be copied")
	errArchived  = obstacle("it is archived at the source, or a snapshot of it is, and so cannot be read")
	errProtected = obstacle("a legal hold or an immutability policy keeps it from being written again here; turn on versioning with strake account protect")

	errLoneSnapshot = obstacle("the source has snapshots of it, but no blob; give it one there, or delete those")
	errOutOfOrder   = obstacle("its snapshots would be out of order, since the source has one that is older than another which is protected here")

	errForeignSnapshot = obstacle("a client has taken a snapshot of it here; delete that, so that both sides agree")
	errHeldOnlyHere    = obstacle("it has a legal hold here and none at the source; release it here too, if that was meant")
	errPolicyOnlyHere  = obstacle("its immutability policy here outlasts any at the source; delete that policy here, if that was meant")
)

// blobCopy makes one blob and its snapshots like the source's.
type blobCopy struct {
	pass     *Pass
	ref      blob.Ref
	retained bool
	theirs   original // Empty if the source has not listed the name.
	ours     *copied
}

func (b *blobCopy) String() string { return "blob/" + b.ref.Container.Name + "/" + b.ref.Name }

func (b *blobCopy) run(ctx context.Context, listed *copied, unsought bool) (err error) {
	b.pass.Counts.Compared.Add(int64(len(b.theirs)))
	b.ours = cmp.Or(listed, new(copied))
	for attempt := range attempts {
		if attempt > 0 || unsought {
			if err := b.lookAgain(ctx); err != nil {
				return err
			}
		}
		err = b.compare(ctx)
		if !is[*partition.Refusal](err) {
			break
		}
	}
	return err
}

func (b *blobCopy) lookAgain(ctx context.Context) error {
	const entriesAtOnce = 8
	b.ours = new(copied)
	for first, err := range copiesIn(ctx, b.ref.Container, b.ref.Name, entriesAtOnce) {
		if err == nil && first.key == b.ref.Name {
			b.ours = first.value
		}
		return err
	}
	return nil
}

func (b *blobCopy) compare(ctx context.Context) error {
	if b.ours.current != nil && !b.ours.current.imported {
		return errForeign
	}
	if len(b.theirs) > 0 && b.theirs[0].CutShort {
		return obstacle("it has more snapshots than the source can list")
	}
	snapshots, err := b.pruneSnapshots(ctx)
	if err != nil {
		return err
	}
	if len(b.theirs) == 0 {
		return b.dropIfGone(ctx, b.ours.current)
	}
	if b.theirs[len(b.theirs)-1].Address.Snapshot != "" {
		return b.explainMissingBlob(ctx)
	}
	misplaced := b.takeMisplaced(snapshots)
	if slices.ContainsFunc(misplaced, (*state).isProtected) {
		return errOutOfOrder
	}
	if b.needsArchivedContent(snapshots) {
		return errArchived
	}
	for _, theirs := range b.theirs {
		if err := b.update(ctx, theirs, b.counterpart(theirs, snapshots)); err != nil {
			return err
		}
	}
	for _, s := range misplaced {
		if err := b.drop(ctx, s); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(b.ours.snapshots, func(s *state) bool { return s.from.Snapshot == "" }) {
		return errForeignSnapshot
	}
	return nil
}

// explainMissingBlob is for a name of which the source has listed only snapshots. Usually the blob was deleted between two pages.
func (b *blobCopy) explainMissingBlob(ctx context.Context) error {
	snapshot := b.theirs[0].Address
	if etag, err := b.pass.Source.ETag(ctx, source.Address{Container: snapshot.Container, Name: snapshot.Name}); err != nil || etag != "" {
		return cmp.Or(err, source.ErrChanged)
	}
	if etag, err := b.pass.Source.ETag(ctx, snapshot); err != nil || etag == "" {
		return cmp.Or(err, source.ErrChanged)
	}
	return errLoneSnapshot
}

// takeMisplaced takes out the copies of snapshots that must be made again, to come after the copy of an older one. An undelete at the source leads to that.
// So does one that has been archived only here, since no snapshot can leave that tier.
func (b *blobCopy) takeMisplaced(snapshots map[string]*state) (misplaced []*state) {
	var latest blob.Ticks
	inOrder := true
	for _, theirs := range b.theirs[:len(b.theirs)-1] {
		s := snapshots[theirs.Address.Snapshot]
		inOrder = inOrder && s != nil && s.snapshot > latest && (s.tier != blob.Archive || blob.Tier(theirs.Properties.AccessTier) == blob.Archive)
		if inOrder {
			latest = s.snapshot
		} else if s != nil {
			misplaced = append(misplaced, s)
			delete(snapshots, theirs.Address.Snapshot)
		}
	}
	return misplaced
}

func (s *state) isProtected() bool {
	return s.immutability.Hold == blob.Held || s.immutability.Until > blob.TicksOf(time.Now())
}

// counterpart returns what stands for a blob or a snapshot here, or nil.
func (b *blobCopy) counterpart(theirs *source.Blob, snapshots map[string]*state) *state {
	if theirs.Address.Snapshot == "" {
		return b.ours.current
	}
	return snapshots[theirs.Address.Snapshot]
}

func (s *state) isCopyOf(theirs *source.Blob) bool {
	return s != nil && s.from.ETag == theirs.Properties.ETag && s.from.Snapshot == theirs.Address.Snapshot
}

// needsArchivedContent is asked before anything is copied. A snapshot is copied by way of
// the blob, which would be left in that earlier state if a later one could not be read.
func (b *blobCopy) needsArchivedContent(snapshots map[string]*state) bool {
	overwritten := false
	for _, theirs := range b.theirs {
		needed := !b.counterpart(theirs, snapshots).isCopyOf(theirs) || overwritten && theirs.Address.Snapshot == ""
		if needed && blob.Tier(theirs.Properties.AccessTier) == blob.Archive {
			return true
		}
		overwritten = overwritten || needed
	}
	return false
}

// pruneSnapshots deletes those whose originals have gone, and returns the others by their originals' names.
// It leaves alone those that clients have taken here.
func (b *blobCopy) pruneSnapshots(ctx context.Context) (map[string]*state, error) {
	if len(b.ours.snapshots) == 0 {
		return nil, nil
	}
	kept := map[string]*state{}
	for _, theirs := range b.theirs {
		kept[theirs.Address.Snapshot] = nil
	}
	for _, s := range b.ours.snapshots {
		var err error
		switch earlier, listed := kept[s.from.Snapshot]; {
		case s.from.Snapshot == "":
		case !listed:
			err = b.dropIfGone(ctx, s)
		case earlier != nil: // The answer that named the earlier one was lost, or that has been copied again.
			kept[s.from.Snapshot], err = s, b.drop(ctx, earlier)
		default:
			kept[s.from.Snapshot] = s
		}
		if err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// dropIfGone is for something that the source's listing has not shown, which proves nothing.
func (b *blobCopy) dropIfGone(ctx context.Context, s *state) error {
	if s == nil {
		return nil
	}
	at := source.Address{Container: b.ref.Container.Name, Name: b.ref.Name}
	if s.snapshot != 0 {
		at.Snapshot = s.from.Snapshot
	}
	switch etag, err := b.pass.Source.ETag(ctx, at); {
	case err != nil:
		return err
	case etag == "":
		return b.drop(ctx, s)
	case etag != s.from.ETag || at.Snapshot != s.from.Snapshot:
		return b.dropIfAlias(ctx, s, etag)
	}
	return nil
}

// dropIfAlias is for a name that has answered with another ETag. If it is /a, that may have been the Data Lake path a.
func (b *blobCopy) dropIfAlias(ctx context.Context, s *state, answered string) error {
	path := strings.TrimLeft(b.ref.Name, "/")
	if path == b.ref.Name || path == "" || s.snapshot != 0 {
		return source.ErrChanged
	}
	if etag, err := b.pass.Source.ETag(ctx, source.Address{Container: b.ref.Container.Name, Name: path}); err != nil || etag != answered {
		return cmp.Or(err, source.ErrChanged)
	}
	return b.drop(ctx, s)
}

func (b *blobCopy) drop(ctx context.Context, s *state) error {
	err := persist(ctx, func(ctx context.Context) error {
		return unless("BlobNotFound", b.ref.Delete(ctx, &blob.Deletion{Conditions: ifStill(s.modified), Snapshot: s.snapshot}))
	})
	if err == nil {
		b.pass.Counts.Deleted.Add(1)
	} else if isImmutable(err) {
		return cmp.Or(b.protectedOnlyHere(s), err)
	}
	return err
}

func isImmutable(err error) bool {
	return refusedWith(err, "BlobImmutableDueToLegalHold") || refusedWith(err, "BlobImmutableDueToPolicy")
}

// protectedOnlyHere names any protection of a state that the operator can end, and that the source does not give to what it has in that place.
func (b *blobCopy) protectedOnlyHere(s *state) error {
	theirs := new(source.Blob)
	for _, listed := range b.theirs {
		if s.snapshot == 0 && listed.Address.Snapshot == "" || s.snapshot != 0 && listed.Address.Snapshot == s.from.Snapshot {
			theirs = listed
		}
	}
	return s.protectedBeyond(theirs)
}

func (s *state) protectedBeyond(theirs *source.Blob) error {
	switch p, has := &theirs.Properties, s.immutability; {
	case has.Hold == blob.Held && !p.LegalHold:
		return errHeldOnlyHere
	case has.Until > max(0, blob.TicksOf(p.PolicyUntil.Time)) && (!has.Locked || has.Until <= blob.TicksOf(time.Now())): // One that has ended still forbids some changes.
		return errPolicyOnlyHere
	}
	return nil
}

// ifStill demands an ETag or, for zero, that there be no blob.
func ifStill(modified blob.Ticks) blob.Conditions {
	if modified == 0 {
		return blob.Conditions{IfNoneMatch: "*"}
	}
	return blob.Conditions{IfMatch: string(modified.AppendETag(nil))}
}

// update makes one state like its original. Ours is nil if there is none.
func (b *blobCopy) update(ctx context.Context, theirs *source.Blob, ours *state) error {
	attributes, err := attributesOf(theirs)
	if err != nil {
		return err
	}
	same := ours.isCopyOf(theirs)
	if same && b.pass.Verify {
		same, err = b.readsBack(ctx, ours)
	}
	if err == nil && !same {
		ours, err = b.copy(ctx, theirs, attributes)
	}
	if err != nil {
		return err
	}
	if ours.snapshot != 0 && (!same || b.pass.Verify) {
		b.pass.tell(Event{Kind: Snapshot, Name: b.String(), Snapshot: theirs.Address.Snapshot, Detail: ours.snapshot.Time().Format(snapshotLayout)})
	}
	return b.relabel(ctx, theirs, attributes, ours)
}

// copy writes the blob, and takes a snapshot of it if the original is one.
func (b *blobCopy) copy(ctx context.Context, theirs *source.Blob, attributes blob.Attributes) (_ *state, err error) {
	if b.retained {
		return nil, obstacle("the container has a retention here, which would keep the copy from being completed; set that after the import")
	}
	if attributes.Tier == blob.Archive { // Its copy has not read back.
		return nil, errArchived
	}
	if current := b.ours.current; theirs.Address.Snapshot != "" && current != nil && !b.pass.Verify &&
		current.from.ETag == theirs.Properties.ETag && (current.tier == "" || attributes.Tier != "") { // No tier can be unset.
		return b.snapshotOf(ctx, *current, theirs.Address.Snapshot, attributes.Metadata)
	}
	if blob.Tier(b.theirs[len(b.theirs)-1].Properties.AccessTier) == blob.Archive { // A snapshot has not read back, and the blob could not follow its copy.
		return nil, errArchived
	}
	t := &transfer{pass: b.pass, ref: b.ref.Importing(), theirs: theirs, kind: types[theirs.Properties.Type], attributes: attributes}
	old := cmp.Or(b.ours.current, new(state))
	t.modified = old.modified
	b.ours.current, err = t.run(ctx)
	if isImmutable(err) {
		return nil, cmp.Or[error](b.protectedOnlyHere(old), errProtected)
	}
	if err != nil {
		return nil, err
	}
	b.pass.Counts.Copied.Add(1)
	if theirs.Address.Snapshot == "" {
		return b.ours.current, nil
	}
	taken := *b.ours.current
	receipt, err := obtain(ctx, func(ctx context.Context) (blob.Receipt, error) {
		return b.ref.Snapshot(ctx, nil, ifStill(taken.modified))
	})
	taken.snapshot = receipt.Snapshot
	return &taken, err
}

// snapshotOf copies a snapshot that has the same content as the blob here. It leaves that alone, since it may be protected.
func (b *blobCopy) snapshotOf(ctx context.Context, s state, theirs string, metadata []byte) (*state, error) {
	s.from.Snapshot, s.immutability = theirs, blob.Immutability{}
	receipt, err := obtain(ctx, func(ctx context.Context) (blob.Receipt, error) {
		return b.ref.CompleteImport(ctx, &blob.Completion{Conditions: ifStill(s.modified), From: s.from, AsSnapshot: true, Metadata: metadata})
	})
	if err == nil {
		b.pass.Counts.Copied.Add(1)
	}
	s.snapshot = receipt.Snapshot
	return &s, err
}

// relabel copies what can change without a new ETag. Protection is only ever added.
func (b *blobCopy) relabel(ctx context.Context, theirs *source.Blob, attributes blob.Attributes, ours *state) (err error) {
	k := ifStill(ours.modified)
	mendIf := func(differs bool, change func(context.Context) error) {
		if err == nil && differs {
			err = b.pass.mend(ctx, change)
		}
	}
	tags, tier := attributes.Tags, attributes.Tier
	if ours.kind == blob.BlockBlob && ours.tier != "" { // No tier can be unset, so it becomes the one that the original has by default.
		tier = blob.Tier(theirs.Properties.AccessTier)
	}
	mendIf(!slices.Equal(tags, ours.tags), func(ctx context.Context) error { return b.ref.SetTags(ctx, ours.snapshot, tags, k) })
	mendIf(tier != "" && tier != ours.tier, func(ctx context.Context) error {
		_, err := b.ref.SetTier(ctx, ours.snapshot, tier, k)
		return err
	})
	p, has := &theirs.Properties, ours.immutability
	mendIf(p.LegalHold && has.Hold != blob.Held, func(ctx context.Context) error { return b.ref.SetLegalHold(ctx, ours.snapshot, blob.Held, k) })
	until, locked := blob.TicksOf(p.PolicyUntil.Time), strings.EqualFold(p.PolicyMode, "locked")
	mendIf(!p.PolicyUntil.IsZero() && until > has.Until || until == has.Until && p.PolicyUntil.After(time.Now()) && locked && !has.Locked, func(ctx context.Context) error {
		return b.ref.Importing().SetImmutabilityPolicy(ctx, ours.snapshot, until, locked, k)
	})
	return cmp.Or(err, ours.protectedBeyond(theirs))
}
