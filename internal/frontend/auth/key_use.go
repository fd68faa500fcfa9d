package auth

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/object/account"
	"strake/internal/wait"
)

// useInterval is how often a front-end stores the uses of keys. One that is killed forgets those since.
const useInterval = time.Minute

// keyUse is when this front-end last admitted a request by a key, in Unix seconds. It passes from one view to the next.
type keyUse struct{ seen, stored atomic.Int64 }

func (u *keyUse) note(now time.Time) {
	if seconds := now.Unix(); seconds > u.seen.Load() {
		u.seen.Store(seconds)
	}
}

// StoreKeyUse stores the uses of keys that have not been stored yet.
func (a *Authorizer) StoreKeyUse(ctx context.Context) error {
	uses, news := a.directory.current.Load().uses, map[account.KeyDigest]int64{}
	for digest, use := range uses {
		if seen := use.seen.Load(); seen > use.stored.Load() {
			news[digest] = seen
		}
	}
	if len(news) == 0 {
		return nil
	}
	if err := account.NoteUse(ctx, a.directory.executor, news); err != nil {
		return err
	}
	for digest, seen := range news {
		uses[digest].stored.Store(seen)
	}
	return nil
}

func (a *Authorizer) storeKeyUseRegularly(ctx context.Context) {
	for wait.Sleep(ctx, useInterval) == nil {
		_ = a.StoreKeyUse(ctx) // The next turn stores them.
	}
}
