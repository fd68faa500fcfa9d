package datalake

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/limits"
	"strake/internal/object/blob"
	"strake/internal/wait"
)

// A rename's record has the ID of its source's intent lock. A request that fails leaves it, since only
// whoever has that lock afterwards can tell for certain whether the rename has begun.

// newID returns an ID for the rename. It ends with the length of the longest directory's name that both paths start with.
func (n *renaming) newID() string {
	shared := 0
	for _, parent := range parentsOf(n.source) {
		if liesWithin(n.path, parent) {
			shared = len(parent.Name)
		}
	}
	return rand.Text() + "-" + strconv.Itoa(shared)
}

// wasRenamedWithin reports whether a file beneath a directory has got its name by a rename from elsewhere in that directory.
func wasRenamedWithin(p *blob.Properties, directory blob.Ref) bool {
	_, shared, ok := fileRenameIn(p.Origin.Delivery)
	return ok && shared >= len(directory.Name)
}

// fileRenameIn parses the delivery of a file's own rename, which is a digest and then what newID gave.
func fileRenameIn(delivery string) (id string, shared int, ok bool) {
	id = delivery[min(len(delivery), sha256.Size):]
	_, number, _ := strings.Cut(id, "-")
	shared, err := strconv.Atoi(number)
	return id, shared, err == nil
}

// plan is what a directory's rename has set out to do. Any goroutine may add to it.
type plan struct {
	mu         sync.Mutex
	movesUpTo  blob.Ticks
	mergesInto blob.Ticks
	replaces   []uint64
}

func (p *plan) move(writtenAt blob.Ticks) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.movesUpTo = max(p.movesUpTo, writtenAt)
}

func (p *plan) replace(path blob.Ref, existing *blob.Properties) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replaces = append(p.replaces, existing.Fingerprint(path.Name, path.Container.Format))
}

// record stores what another front-end needs to finish the rename, and leaves its claims.
func (n *renaming) record(source *intentLock, kind blob.RenameKind) error {
	if err := n.checkUnlinked(); err != nil {
		return err
	}
	slices.Sort(n.plan.replaces)
	err := n.renames.Put(n.life.Context(), &blob.Rename{
		ID: source.id, Account: n.source.Container.Account, Kind: kind, LeaseID: n.Source.LeaseID,
		Source: pathOf(n.source), Destination: pathOf(n.path),
		MovesUpTo: n.plan.movesUpTo, MergesInto: n.plan.mergesInto, Replaces: n.plan.replaces, Clashes: source.clashes,
	})
	if kind != blob.FileRename {
		n.recorded = time.Now()
	}
	if kind == blob.DirectoryMerge { // It will be finished, even if this request does no more.
		err = n.progress.note(err)
	}
	if err == nil {
		err = source.claim(source.id)
	}
	if err == nil && n.isLinked() { // Only now has an owner told this front-end, so the link's seed may not have seen the record.
		return cmp.Or(asUnapplied(n.renames.Drop(n.life.Context(), source.id)), errLinked)
	}
	return asUnapplied(err)
}

// outwaitClocks comes before a directory's rename is answered 500. Whoever finishes it picks the files by
// run time, so every server's must have passed the record's before the client can write beneath the source again.
func (n *renaming) outwaitClocks() {
	if left := limits.RunTimeSpread - time.Since(n.recorded); left > 0 {
		_ = wait.Sleep(n.life.FreshContext(), left) // It ends early only if the front-end stops.
	}
}

func (n *renaming) checkUnlinked() error {
	if n.isLinked() {
		return errLinked
	}
	return nil
}

func pathOf(ref blob.Ref) blob.Path { return blob.Path{Container: ref.Container.Name, Name: ref.Name} }

// dropRecord follows the rename's last change. If it fails, whoever takes the record finds nothing left to do.
func (n *renaming) dropRecord(source *intentLock) {
	var claimed []blob.Ref
	if source.target != nil {
		claimed = append(claimed, n.path)
	}
	service, id := n.Service, source.id
	blobapi.CleanUp(n.life, func(ctx context.Context) error { return service.forget(ctx, id, claimed...) })
}

// forget removes a rename's claims on some paths, and only then its record, so that none is left behind.
func (s *Service) forget(ctx context.Context, id string, claimed ...blob.Ref) error {
	if err := s.unclaim(ctx, id, claimed...); err != nil {
		return err
	}
	return s.renames.Drop(ctx, id)
}

func (s *Service) unclaim(ctx context.Context, id string, claimed ...blob.Ref) (err error) {
	for i := 0; i < len(claimed) && err == nil; i++ {
		err = unlessNoFileSystem(blob.RenameClaims(claimed[i]).Remove(ctx, id))
	}
	return err
}
