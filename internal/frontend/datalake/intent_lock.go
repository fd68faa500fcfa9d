package datalake

import (
	"cmp"
	"crypto/rand"
	"errors"
	"time"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/rpc"
)

// renewalInterval leaves a lock nearly all of its life for the next batch of a walk.
const renewalInterval = time.Second

// intentLock keeps others from writing, renaming or deleting a path that a request is taking away.
// A directory's does not cover what lies beneath it, but against other walks.
type intentLock struct {
	*call
	on      blob.Ref
	id      string
	began   time.Time
	renewed time.Time
	ended   bool // By a delete, or for this request alone by a continuation. Or copiedFiles has taken it over.

	finished bool // Its walk has reached the end.
	stride   stride

	walkState
	passed   []string // The claims that earlier requests have on the path.
	surveyed bool     // This request has looked at all that lies beneath.

	target *intentLock // On the destination of a directory's rename. It is renewed with this one.

	onCopy *intentLock  // It keeps the blob's copy in place, and is renewed and ended with this one.
	copied *copiedFiles // Not nil if a rename deletes what it has copied only later.
}

// withLock calls work while it has a lock on path. The ID is empty unless it is that of another lock of the same walk.
func (c *call) withLock(path blob.Ref, id string, work func(*intentLock) error) error {
	return c.holding(path, id, (*intentLock).take, work)
}

// continueLock is withLock for a lock that an earlier request has left. It fails with errLockLost unless that has lasted.
func (c *call) continueLock(path blob.Ref, id string, work func(*intentLock) error) error {
	return c.holding(path, id, func(k *intentLock) error {
		err := k.renew()
		if rest.CodeOf(err) == blob.Changed {
			return errLockLost
		}
		return err
	}, work)
}

var errLockLost = errors.New("the lock has lapsed, or has ended, since the walk's last request")

func (c *call) holding(path blob.Ref, id string, obtain, work func(*intentLock) error) error {
	id = cmp.Or(id, rand.Text())
	k := &intentLock{call: c, on: path.WithLockID(id), id: id, began: time.Now()}
	err := obtain(k)
	if rest.CodeOf(err) != "" || err == errLockLost {
		return err
	}
	defer k.release()
	if err != nil {
		return err
	}
	return work(k)
}

// withSoleLock is withLock for a path that is to be taken away, and so must not lie within another's walk.
func (c *call) withSoleLock(path blob.Ref, work func(*intentLock) error) error {
	return c.withYieldingLock(path, rand.Text, func(k *intentLock) error {
		if err := c.rivals().checkNoWalkAbove(path); err != nil {
			return err
		}
		return work(k)
	})
}

// withYieldingLock is withLock for work that may first fail with errWalkAbove.
// It waits for that walk without the lock, since the walk may be waiting for that.
func (c *call) withYieldingLock(path blob.Ref, newID func() string, work func(*intentLock) error) error {
	for range maxAttempts {
		if err := c.withLock(path, newID(), work); err != errWalkAbove {
			return err
		}
		if err := c.rivals().awaitWalksAbove(path); err != nil {
			return err
		}
	}
	return errWalkAbove
}

// renew takes no lock anew, since others may have done anything while there was none.
func (k *intentLock) renew() error {
	if k == nil || time.Since(k.renewed) < renewalInterval {
		return nil
	}
	k.renewed = time.Now()
	return cmp.Or(asUnapplied(k.on.IntentLock().Renew(k.life.Context())), k.onCopy.renew())
}

func (k *intentLock) take() error {
	k.renewed = time.Now()
	err := k.on.IntentLock().Take(k.life.Context())
	if ids := blob.ClaimsIn(err); ids != nil {
		passage, judgeErr := k.rivals().judgeClaims(k.on, ids)
		if judgeErr != nil {
			return asUnapplied(judgeErr)
		}
		k.passed = passage.Standing
		err = blob.RenameClaims(k.on).LockPast(k.life.Context(), passage)
	}
	return asUnapplied(err)
}

// asUnapplied is for the failure of a write that only prepares another, such as a lock. Even if that was applied, it changes nothing.
func asUnapplied(err error) error {
	if isUnknown(err) {
		return rpc.Errorf(rpc.Unavailable, "preparing a change: %v", err)
	}
	return err
}

// release does not delay the answer. If it fails, the lock lapses.
func (k *intentLock) release() {
	if k != nil && !k.ended {
		blobapi.CleanUp(k.life, k.on.IntentLock().Release)
		k.onCopy.release()
	}
}

// deleteLocked fails if anybody has written or deleted the blob since it was locked.
func (k *intentLock) deleteLocked(leaseID string, moved bool) error {
	err := k.on.Delete(k.life.Context(), &blob.Deletion{Conditions: blob.Conditions{LeaseID: leaseID}, Moved: moved})
	k.ended = err == nil
	if k.ended && k.onCopy != nil {
		_ = k.onCopy.on.IntentLock().Release(k.life.Context()) // Or else it lapses.
	}
	return k.progress.note(err)
}

// unmark deletes a directory's blob, if it has one, but never a file that has taken its name.
func (k *intentLock) unmark(leaseID string) error {
	status, err := k.on.Stat(k.life.Context(), 0, blob.Conditions{})
	if err != nil || kindOf(&status.Properties) != directory {
		return unlessMissing(err)
	}
	if k.resumed != nil && k.resumed.keepsMark(&status.Properties) {
		return nil
	}
	k.on = k.on.IfSame(&status.Properties) // A continuation that was sent twice may have ended the lock, and taken it again.
	moved := k.target != nil
	if moved { // This only waits for a backup, as any other blob's move does.
		ctx, release := k.life.Step()
		defer release()
		if _, err := k.movable(ctx, blob.MoveOptions{Conditions: blob.Conditions{LeaseID: leaseID}}); errors.Is(err, blob.ErrPaused) {
			return err
		}
	}
	return k.deleteLocked(leaseID, moved)
}
