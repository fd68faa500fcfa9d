package datalake

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// moveContents moves what lies beneath the source, and then deletes the source's own blob.
func (n *renaming) moveContents(source *intentLock, from []byte) error {
	n.movesDirectory = true
	if source.clashes {
		source.copied = new(copiedFiles)
	}
	defer func() { source.copied.release() }()

	// A blob of many parts is moved while no other is, since a request's life is renewed only while it has no write under way.
	turns := semaphore.NewWeighted(wideConcurrency)
	moveWith := func(share int64, path blob.Ref, goOn func() error) error {
		_ = turns.Acquire(context.Background(), share) // It fails only when its context ends.
		defer turns.Release(share)
		return n.moveBeneath(source, path, goOn)
	}
	return source.walk(from, n.Source.LeaseID, func(path blob.Ref) error {
		err := moveWith(1, path, nil)
		if err == errManyParts {
			err = moveWith(wideConcurrency, path, source.goOn)
		}
		if err == errNoSource || n.resumed != nil && n.resumed.passesOver(err) { // For the first, somebody has deleted it since it was listed.
			return nil
		}
		return err
	})
}

// moveBeneath moves one of a directory's blobs. If names clash it only copies it, and leaves its lock to the walk.
func (n *renaming) moveBeneath(source *intentLock, path blob.Ref, goOn func() error) error {
	to := n.placeOf(path)
	if err := blobapi.CheckNames(to); err != nil {
		return err
	}
	return n.withLock(path.TakingOver(source.id), "", func(child *intentLock) error {
		err := n.copyLocked(&mover{source: child, to: to, goOn: goOn, onlyCreates: source.secondPass}, func(m *mover) error {
			m.Origin.Delivery = m.delivery.Digest                                   // Whoever finishes the rename must know the copy.
			if m.Next == nil && !n.merging && !source.clashes && n.resumed == nil { // The name is nearly always free, so only a refusal is worth a look.
				if err := n.replaceBeneath(m, found{}, false); rest.CodeOf(err) == "" || err == errConflict {
					return err
				}
			}
			err := again(func() error { return n.receiveBeneath(m, source.clashes) })
			if err == nil {
				err = n.checkHasCrossed(to)
			}
			if err == nil && n.resumed != nil && kindOf(&m.Properties) == file {
				return n.lockCopy(m)
			}
			return err
		})
		switch {
		case source.copied != nil && err == nil:
			source.copied.add(child)
		case source.copied != nil && errors.Is(err, blob.ErrPaused): // An earlier request may have copied it.
			return cmp.Or(child.park(source.id), err)
		case err == nil:
			return child.deleteLocked("", true)
		}
		return err
	})
}

// lockCopy keeps a file's copy in place until the source has gone. A client cannot tell when its rename is taken over,
// and one that has deleted the copy, and still sees the source, counts on that.
func (n *renaming) lockCopy(m *mover) error {
	return n.withLock(m.to, "", func(k *intentLock) error {
		existing, err := n.lookUpBeneath(m.to, false)
		if err != nil || !m.delivery.Is(existing.Origin.Delivery) {
			return cmp.Or(err, errWrittenSince)
		}
		m.source.onCopy = new(*k)
		k.ended = true
		return nil
	})
}

// receiveBeneath puts one of a directory's blobs in its new place. A directory merges with a directory,
// and a file may replace a file. If names in the source clash already, the destination takes its shape.
func (n *renaming) receiveBeneath(m *mover, clashes bool) error {
	is := kindOf(&m.Properties)
	existing, err := n.lookUpBeneath(m.to, n.merging && !clashes)
	switch {
	case err != nil:
		return err
	case m.delivery.Is(existing.Delivered()), n.resumed != nil && n.resumed.hasDelivered(m, &existing): // An earlier request has brought it.
		return nil
	case n.resumed != nil && n.resumed.spares(m, &existing):
		return errWrittenSince
	case existing.kind != absent && existing.kind != is:
		return errConflict
	case existing.hasBlob() && is == directory:
		return nil
	case existing.implicit:
		existing = found{}
	}
	return n.replaceBeneath(m, existing, clashes)
}

// replaceBeneath puts a blob in the place of what has been found there.
func (n *renaming) replaceBeneath(m *mover, existing found, clashes bool) error {
	to := m.to.IfSame(&existing.Properties)
	if n.resumed != nil {
		to = to.IfUnchanged(&existing.Properties).Resuming(n.resumed.BeganAtDestination())
	}
	k := blob.Conditions{CreateOnly: kindOf(&m.Properties) == file && (m.onlyCreates || n.Target.CreateOnly || n.Target.IfNoneMatch == "*")}
	receipt, err := n.receive(to, m, k)
	if err == errManyParts || n.progress.note(err) != nil || existing.hasBlob() || clashes {
		return err
	}
	return n.confirmBeneath(addition{m.to, receipt.Modified})
}

// lookUpBeneath looks at a path, and if asked also above and beneath it.
func (n *renaming) lookUpBeneath(path blob.Ref, around bool) (found, error) {
	ctx := n.life.Context()
	if !around {
		status, err := path.Stat(ctx, 0, blob.Conditions{})
		if err != nil {
			return found{}, unlessMissing(err)
		}
		return found{kind: kindOf(&status.Properties), Status: status}, nil
	}
	if _, err := lookAbove(ctx, path); err != nil {
		return found{}, err
	}
	return lookUp(ctx, path)
}

// confirmBeneath withdraws a copy if a file has taken the name of a directory between it and the destination.
func (n *renaming) confirmBeneath(a addition) error {
	ctx := n.life.Context()
	err := inParallel(ctx, parentsOf(a.path)[len(parentsOf(n.path))+1:], func(parent blob.Ref) error { return unlessMissing(n.marks.check(ctx, parent)) })
	if err == errConflict {
		a.withdraw(ctx)
	}
	return err
}

// markChecks lets the files that arrive in one directory share their looks at it.
type markChecks struct {
	looks singleflight.Group
	begun atomic.Int64
}

// check is checkMark, by a look that begins after the call does.
func (c *markChecks) check(ctx context.Context, path blob.Ref) error {
	earlier := c.begun.Load()
	for {
		number, err, _ := c.looks.Do(path.Name, func() (any, error) {
			number := c.begun.Add(1)
			return number, checkMark(ctx, path)
		})
		if number.(int64) > earlier {
			return err
		}
	}
}
