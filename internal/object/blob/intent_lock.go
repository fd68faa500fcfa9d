package blob

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/internal/retry"
	"strake/internal/wait"
)

const (
	// intentLockLife is longer than that of any write of the holder's, so that none comes after it.
	intentLockLife = limits.IntentLock

	// hidingLife bounds how long readers are kept from a directory if the front-end that is deleting it dies.
	hidingLife = intentLockLife / 2

	// hidingSuffix follows the stored ID of a lock that hides its blob.
	hidingSuffix = "\x00"

	// maxLockRetries lets lockBackoff reach its limit once.
	maxLockRetries = 9
)

// lockBackoff paces a writer that meets a lock.
var lockBackoff = retry.Backoff{First: 2 * time.Millisecond, Limit: 512 * time.Millisecond}

// An intent lock keeps a blob as it is while a request of several commands moves it. Readers pass it by, unless it hides the blob.
// It lapses in case its front-end has died. No clock is trusted with more than that: whoever writes
// past a lock removes it, and the holder's own delete is then refused.
type intentLock struct {
	id    string
	since Ticks // In run time.
	hides bool

	carried Absence // The note whose place the lock has taken. Release 0.9.0 drops it, which ends that absence.
}

func (k *intentLock) code(c *codec) {
	stored := k.id
	if k.hides {
		stored += hidingSuffix
	}
	text(c, &stored)
	if c.decoding {
		k.id, k.hides = strings.CutSuffix(stored, hidingSuffix)
	}
	number(c, &k.since)
}

func (k *intentLock) codeAfterPieces(c *codec) {
	if k.carried != "" || c.decoding && c.in.Len() > 0 {
		text(c, &k.carried)
	}
}

// putIntentLock keeps the row for as long as the lock or its note needs.
func (b *rowStore) putIntentLock(k intentLock) {
	life := intentLockLife
	if k.absence() != "" {
		life = absenceLife
	}
	b.put(b.key(intentLockRow), &k, nil, life)
}

func (k *intentLock) hidesUntil() time.Time { return k.since.Time().Add(hidingLife) }

// admitReader refuses to show a blob that is hidden. Only one that may stand for a directory can be.
func (b *rowStore) admitReader(p *Properties) error {
	if p.Size != 0 || len(p.Metadata) == 0 {
		return nil
	}
	held, _, err := b.loadIntentLock()
	if err != nil || !held.hides {
		return err
	}
	if b.tx.RunTime().Before(held.hidesUntil()) {
		return errIntentLocked
	}
	b.tx.DependOn(held.hidesUntil())
	return nil
}

func (b *rowStore) loadIntentLock() (k intentLock, live bool, err error) {
	_, found, err := b.get(b.key(intentLockRow), &k)
	return k, found && b.run.Time().Sub(k.since.Time()) < intentLockLife, err
}

// admitPastIntentLock decides whether a blob that exists may be written.
func (b *rows) admitPastIntentLock() error {
	switch held, live, err := b.loadIntentLock(); {
	case err != nil:
		return err
	case b.lockID != "" && (b.lockID != held.id || held.hides && !b.run.Time().Before(held.hidesUntil())):
		return errChanged
	case b.lockID == "" && live:
		return errIntentLocked
	case held.id != "":
		b.delete(b.key(intentLockRow))
	}
	return nil
}

// WithLockID returns a Ref for the lock with a random ID. A write by it ends the lock, and is
// refused with Changed if that has been lost.
func (r Ref) WithLockID(id string) Ref {
	r.lockID = strings.TrimRight(id, hidingSuffix) // A continuation's is the client's word.
	return r
}

// TakingOver returns a Ref whose Lock replaces the lock with that ID, and leaves no moment between the two.
func (r Ref) TakingOver(id string) Ref {
	r.formerLockID = strings.TrimRight(id, hidingSuffix)
	return r
}

// IntentLock is the lock on a Ref's name, under the ID that WithLockID has given it.
type IntentLock struct{ on Ref }

// IntentLock returns the Ref's.
func (r Ref) IntentLock() IntentLock { return IntentLock{r} }

// Take takes or renews the lock. The blob need not exist, and may still be created. It is refused with Claimed if the name has claims.
func (k IntentLock) Take(ctx context.Context) error {
	return k.on.call(ctx, lockCommand, &lockArgs{former: k.on.formerLockID}, nil, &none{})
}

// Renew renews the lock, and is refused with Changed if that has lapsed or ended.
func (k IntentLock) Renew(ctx context.Context) error {
	return k.on.call(ctx, lockCommand, &lockArgs{onlyIfHeld: true}, nil, &none{})
}

// Hide is Renew for a directory's blob, which must be as it was seen. Readers then wait for the lock too, and
// the holder's write is refused once they no longer do. So nobody can tell at which moment in between that took effect.
func (k IntentLock) Hide(ctx context.Context, seen *Properties) error {
	return k.on.IfUnchanged(seen).call(ctx, lockCommand, &lockArgs{onlyIfHeld: true, hides: true}, nil, &none{})
}

type lockArgs struct {
	onlyIfHeld, hides bool
	former            string
}

func (a *lockArgs) code(c *codec) {
	c.flag(&a.onlyIfHeld)
	c.flag(&a.hides)
	text(c, &a.former)
}

// A lock counts among the deletes, since deleting a directory begins with one.
var lockCommand = define(partition.Command{Op: 0x6a, Name: "blob.lock", Effect: partition.Deletes},
	func(b *rows, a *lockArgs) (none, error) { return none{}, b.takeIntentLock(a, Passage{}) })

func (b *rows) takeIntentLock(a *lockArgs, past Passage) error {
	b.lock()
	held, live, err := b.loadIntentLock()
	switch {
	case err != nil:
	case a.onlyIfHeld && (!live || held.id != b.lockID): // Requests above and beneath the name pass a lapsed lock, and leave it there.
		err = errChanged
	case !live:
		err = b.admitPastClaims(past)
	case held.id != b.lockID && (a.former == "" || held.id != a.former):
		err = errIntentLocked
	}
	if err == nil && a.hides {
		var h head
		if _, _, err = b.get(b.key(headRow), &h); err == nil {
			err = b.precondition.check(&h.Properties)
		}
	}
	if err == nil {
		b.putIntentLock(intentLock{b.lockID, b.timerStart(), a.hides, held.absence()})
	}
	return err
}

// Release ends the lock, if the Ref still has it.
func (k IntentLock) Release(ctx context.Context) error {
	return k.on.call(ctx, unlockCommand, &none{}, nil, &none{})
}

var unlockCommand = define(partition.Command{Op: 0x6b, Name: "blob.unlock", Effect: partition.Deletes},
	func(b *rows, _ *none) (none, error) {
		b.lock()
		held, _, err := b.loadIntentLock()
		switch {
		case held.id != b.lockID:
		case held.carried != "":
			b.putIntentLock(intentLock{id: string(held.carried)})
		default:
			b.delete(b.key(intentLockRow))
		}
		return none{}, err
	})

// AwaitRelease is refused as a write would be while there is a lock on the name, and otherwise with Claimed if that has claims.
func (k IntentLock) AwaitRelease(ctx context.Context) error {
	return k.on.call(ctx, unlockedCommand, &none{}, nil, &none{})
}

var unlockedCommand = define(partition.Command{Op: 0x6d, Name: "blob.unlocked", Effect: partition.Reads},
	func(b *rows, _ *none) (none, error) {
		b.readClock()
		_, live, err := b.loadIntentLock()
		if live {
			return none{}, errIntentLocked
		}
		return none{}, cmp.Or(err, b.admitPastClaims(Passage{}))
	})

// WithoutWaiting returns a Ref whose commands are refused as soon as they meet a lock.
func (r Ref) WithoutWaiting() Ref {
	r.neverWaits = true
	return r
}

// AwaitingLocks repeats an attempt while it meets a lock. Most last for milliseconds, and an
// SDK that got 503 would wait for many seconds.
func AwaitingLocks(ctx context.Context, attempt func() error) error {
	for retries := 0; ; retries++ {
		err := attempt()
		refusal, refused := errors.AsType[*partition.Refusal](err)
		if !refused || refusal.Code != IntentLocked || retries == maxLockRetries || wait.Sleep(ctx, lockBackoff.Pause(retries)) != nil {
			return err
		}
	}
}

// awaitingLocks is AwaitingLocks for one command.
func awaitingLocks(ctx context.Context, send func() ([]byte, error)) (reply []byte, err error) {
	err = AwaitingLocks(ctx, func() error {
		reply, err = send()
		return err
	})
	return reply, err
}
