package auth

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/partition"
)

// A new note withdraws no access, and so outdates no front-end's copy of the accounts. A token's first request therefore waits
// briefly for a fresh copy. Every token is also reviewed again with the next copy after its use, until its news has been stored.

const (
	briefWait     = 250 * time.Millisecond
	maxUnreviewed = 4096
)

type shownToken struct {
	account string
	who     *principal
}

// unreviewed has the tokens that are to be reviewed again, each with the directory's count of asks at its last use.
type unreviewed struct {
	mu     sync.RWMutex
	tokens map[shownToken]uint64
}

func (u *unreviewed) add(account string, who *principal, asks uint64) {
	u.mu.RLock()
	listed := u.tokens[shownToken{account, who}]
	u.mu.RUnlock()
	if listed >= asks {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.tokens == nil {
		u.tokens = map[shownToken]uint64{}
	}
	if shown := (shownToken{strings.Clone(account), who}); listed != 0 || len(u.tokens) < maxUnreviewed {
		u.tokens[shown] = max(u.tokens[shown], asks)
	}
}

func allowForNewNotes(a *Authorizer, r *rest.Request, who *principal) {
	a.unreviewed.add(r.Account, who, a.directory.asks.Load())
	if !who.hasWaited.Load() {
		r.LeaveLoops()
		brief, cancel := context.WithTimeout(context.Background(), briefWait)
		defer cancel()
		_ = a.Refresh(brief) // A token works while the accounts are out of reach.
		who.hasWaited.Store(true)
	}
}

// reviewAgain runs until ctx ends.
func reviewAgain(ctx context.Context, a *Authorizer) {
	for u := &a.unreviewed; ctx.Err() == nil; {
		v := a.directory.current.Load()
		u.mu.RLock()
		due := maps.Clone(u.tokens)
		u.mu.RUnlock()
		noting, cancel := context.WithTimeout(ctx, partition.MaxLife)
		maps.DeleteFunc(due, func(shown shownToken, asks uint64) (isLeft bool) {
			return asks >= v.ask || a.noteMemberships(noting, shown.account, func() []account.Membership {
				news, _ := newsIn(a, shown.account, shown.who)
				return news
			}) != nil
		})
		cancel()
		u.mu.Lock()
		maps.DeleteFunc(u.tokens, func(shown shownToken, asks uint64) bool { return asks == due[shown] })
		u.mu.Unlock()
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}
