package datalake

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// This file finishes the renames whose requests have ended early. It takes the same intent locks as they did, so it never
// runs beside one. Their clients may have gone on to other writes, so it touches no blob that has been written since.

const (
	// scanInterval is the longest that a front-end goes between looks for such renames.
	scanInterval = 10 * time.Second

	// resumeConcurrency is how many a front-end finishes at once.
	resumeConcurrency = 4

	// maxBlocked is the age at which a rename is suspended if blobs are still refused, as leased ones are.
	maxBlocked = time.Hour
)

var errWrittenSince = errors.New("the blob, or the one in its new place, has been written since the rename began")

type finishingKey struct{}

// IsFinishing reports whether a command belongs to a rename that is being finished. No quota may stop
// that, since it keeps its source from the deletes that would make room. Its copies share their bytes.
func IsFinishing(ctx context.Context) bool { return ctx.Value(finishingKey{}) != nil }

// FinishRenames finishes the interrupted renames of all accounts, until ctx ends. Every front-end runs it.
func (s *Service) FinishRenames(ctx context.Context, log *slog.Logger) {
	var finishing errgroup.Group
	finishing.SetLimit(resumeConcurrency)
	defer finishing.Wait()
	deadlines := &wait.Deadlines{Parent: context.WithValue(ctx, finishingKey{}, true), Limit: partition.MaxLife}
	for wait.Sleep(ctx, scanInterval-rand.N(scanInterval/2)) == nil {
		var from []byte
		for more := true; more && ctx.Err() == nil; more = len(from) > 0 {
			ids, next, err := s.renames.Due(deadlines.From(time.Now()), from)
			if err != nil {
				log.Debug("cannot look for interrupted renames at present", "error", err)
			}
			for _, id := range ids {
				finishing.Go(func() error {
					s.finish(newBackground(deadlines), id, log)
					return nil
				})
			}
			from = next
		}
	}
}

// finish makes one attempt at a rename, unless another front-end has taken it. A record that stays is soon due again.
func (s *Service) finish(life *background, id string, log *slog.Logger) {
	record, err := s.renames.Take(life.Context(), id)
	if record == nil || err != nil || !s.blobs.Auth.AdmitsJobs(record.Account) {
		return
	}
	if record.Kind == blob.MoreReplaced || record.IsHalf() {
		if needed, err := s.isNeeded(life.Context(), &record.Rename); !needed && err == nil {
			_ = s.renames.Drop(life.Context(), id) // Otherwise it is soon due again.
		}
		return
	}
	log = log.With("account", record.Account, "source", record.Source, "destination", record.Destination)
	n := s.resuming(life, &record.Rename)
	overdue := record.Suspended || record.Age > maxBlocked
	if record.Suspended && n.staysSuspended() {
		return
	}
	life.Renew()
	switch err := n.resume(); {
	case err == nil || isNoFileSystem(err):
		if n.progress.changed.Load() {
			log.Info("finished a rename that was interrupted")
		}
	case isObstacle(err) && overdue:
		if n.suspend() == nil && n.begun { // After a failure the next attempt does this.
			log.Warn("a rename that was interrupted has left blobs in its source, and will move them once nothing is in their way", "error", err)
		}
		return
	default:
		log.Debug("cannot finish a rename at present", "error", err)
		return
	}
	_ = s.forget(life.Renew(), id, n.source, n.path) // Otherwise the next attempt finds nothing to do.
}

// isNeeded is for a record that moves nothing by itself.
func (s *Service) isNeeded(ctx context.Context, record *blob.Rename) (bool, error) {
	if record.IsHalf() {
		if _, _, err := s.blobs.Catalog.FindStaged(ctx, record.Restored()); err != catalog.ErrNotStaged {
			return true, err
		}
		return s.blobs.Catalog.IsPublished(ctx, record.Restored())
	}
	whole, err := s.renames.Get(ctx, record.WholeID())
	return whole != nil, err
}

// isObstacle tells a refusal that lasts until a client acts from one that is due to a race, to a fault or to a lack of space.
func isObstacle(err error) bool {
	code := rest.CodeOf(err)
	return code != "" && rpc.CodeOf(err) != rpc.Full && !slices.Contains([]string{blob.IntentLocked, blob.Claimed, blob.Changed, blob.CannotShare}, code)
}

func (s *Service) resuming(life lifetime, record *blob.Rename) *renaming {
	c := &call{Service: s, life: life, resumed: &resumption{Rename: *record}}
	c.path, c.moves, c.begun = c.locate(record.Account, record.Destination), record.Source, true
	n := &renaming{call: c, source: c.locate(record.Account, record.Source), merging: true, copier: blobapi.NewCopier()}
	n.path.Container.Cause.Operation, n.source.Container.Cause.Operation = renameOperation, renameOperation
	return n
}

// recallLease uses the lease's ID that the request had, unless that lease has ended, since it would then be refused.
func (n *renaming) recallLease() error {
	status, err := n.source.Stat(n.life.Context(), 0, blob.Conditions{})
	n.Source.LeaseID = ""
	if err == nil && status.Lease.State(status.Now).Locked() {
		n.Source.LeaseID = n.resumed.LeaseID
	}
	return unlessMissing(err)
}

func (n *renaming) resume() (err error) {
	defer httpd.ContainPanic(&err)
	record := n.resumed
	if err := n.renames.Complete(n.life.Context(), &record.Rename); err != nil {
		return err
	}
	return n.withLock(n.source.WithoutWaiting(), "", func(source *intentLock) error {
		if err := n.recallLease(); err != nil {
			return err
		}
		n.begun = slices.Contains(source.passed, record.ID)
		return n.withTarget(source, func() error {
			destination, err := lookUp(n.life.Context(), n.path)
			if err != nil || !hasBegun(&record.Rename, &destination) {
				return err
			}
			record.destination = destination
			if record.Kind == blob.FileRename {
				return n.resumeFile(source, destination.Origin.Delivery)
			}
			return n.resumeDirectory(source)
		})
	})
}

// resumeFile deletes the source, if it is still just what was copied.
func (n *renaming) resumeFile(source *intentLock, delivered string) error {
	err := n.copyLocked(&mover{source: source, to: n.path, conditions: n.Source}, func(m *mover) error {
		if digest, ours := strings.CutSuffix(delivered, n.resumed.FirstID()); !ours || !m.delivery.Is(digest) {
			return nil
		}
		return source.deleteLocked(n.Source.LeaseID, true)
	})
	if err == errNoSource {
		return nil
	}
	return err
}

func (n *renaming) resumeDirectory(source *intentLock) error {
	if err := n.yieldIfUnclaimed(source); err != nil {
		return err
	}
	if err := cmp.Or(source.claim(n.resumed.ID), n.rivals().awaitLocksAbove(n.source), n.rivals().awaitLocksAbove(n.path)); err != nil {
		return err
	}
	source.clashes = n.resumed.Clashes
	err := n.moveContents(source, nil)
	if err == nil && n.resumed.early.Load() {
		return errNotCrossed
	}
	if obstacle := n.resumed.blocked.Load(); err == nil && obstacle != nil {
		return *obstacle
	}
	return err
}

// background is the lifetime of work that has no client. The memory of its replies is not reserved,
// and is bounded by resumeConcurrency and the size of a blob's parts.
type background struct {
	deadlines *wait.Deadlines
	current   context.Context
}

func newBackground(deadlines *wait.Deadlines) *background {
	return &background{deadlines, deadlines.From(time.Now())}
}

func (b *background) Context() context.Context        { return b.current }
func (b *background) FreshContext() context.Context   { return b.deadlines.From(time.Now()) }
func (b *background) Step() (context.Context, func()) { return b.current, func() {} }
func (b *background) Reserve(int64) error             { return nil }
func (b *background) Prolong()                        {}
func (b *background) Recheck() error                  { return b.deadlines.Parent.Err() }

func (b *background) Renew() context.Context {
	b.current = b.FreshContext()
	return b.current
}
