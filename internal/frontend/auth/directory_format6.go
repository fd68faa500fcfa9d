package auth

import (
	"context"
	"time"

	"strake/internal/frontend/recent"
	"strake/internal/limits"
	"strake/internal/object/account"
)

// Until the cluster has format 7, no command carries a credential's version. A replaced key then stops working within
// 30 s because every copy of the keys expires, and a front-end that cannot renew its own refuses everybody.
const (
	// A copy is trusted for maxAge. While the accounts' range is not served, the
	// coordinators' word that they have not changed does in place of a load.
	maxAge         = limits.KeyTrust
	confirmTimeout = 3 * time.Second
)

// Format6 is what an Authorizer needs until the cluster is finalized.
type Format6 struct {
	// Announce confirms the accounts while they cannot be read.
	Announce account.Announcer
}

// viewAge dates a view by the clocks that may show a pause.
type viewAge struct {
	askedByWall time.Time // The monotonic clock stands still while the machine is suspended.
}

func (d *directory) newViewAge() viewAge { return viewAge{time.Now().Round(0)} }

func (d *directory) hasExpired(v *view) bool {
	return !d.format.Finalized() && max(time.Since(v.asked), time.Since(v.askedByWall)) >= maxAge
}

// confirm renews the view if no change to the accounts has been announced since it was loaded.
func (d *directory) confirm(ctx context.Context) {
	old := d.current.Load()
	if d.format.Finalized() || old.accounts == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	fresh := *old
	fresh.ask, fresh.asked, fresh.replaced = d.asks.Add(1), time.Now(), make(chan struct{})
	fresh.askedByWall = fresh.asked.Round(0)
	if highest, err := d.format6.Announce(ctx, old.snapshot.Version); err == nil && highest == old.snapshot.Version {
		d.current.Store(&fresh)
		close(old.replaced)
	}
}

// mayGoOnUnseenInFormat6 lets a transfer outlive a failover of the range that has its rules, for as long as a key may be trusted unseen.
func mayGoOnUnseenInFormat6(lookedUpAt time.Time) bool {
	return time.Since(lookedUpAt) < maxAge-2*recent.MaxAge
}
