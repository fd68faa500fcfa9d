package account

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// One reading of the accounts is given up after purgeReadingTime, and the next is made no sooner than purgePause after it.
const purgeReadingTime, purgePause = 5 * time.Second, time.Second

// Purges keeps the collectors of one server from destroying what a closed account has kept. No client can undelete that meanwhile,
// though the loss may have undone an undelete. It is safe for concurrent use.
type Purges struct {
	Executor partition.Executor

	isWanted atomic.Bool // A purge has failed by what is known.

	mu     sync.Mutex
	known  Snapshot
	readAt time.Time
}

// Run calls expire, and fails, which undoes that, if the row's account may be closed. A transaction tells of a loss only once it has its
// locks, and no client is to wait behind those while the accounts are read. So it is the next call that reads them, and the row is tried again.
func (p *Purges) Run(tx partition.Tx, key []byte, expire func(partition.Tx, []byte) error) error {
	known := p.readIfWanted(tx.Context())
	if err := expire(tx, key); err != nil || tx.LeastVersion() == 0 {
		return err
	}
	name := string(keys.Tenant(keys.Boundary(key)))
	r, hasRow := known.find(name) // Nobody would open any other.
	if _, err := known.JobsOf(name); (err != ErrClosed || !hasRow || r.Deleted != 0) && known.LeastVersion() >= tx.LeastVersion() {
		return nil
	}
	p.isWanted.Store(true)
	return fmt.Errorf("nothing of the account %s is purged until it is known to be open after a loss of data", name)
}

func (p *Purges) readIfWanted(ctx context.Context) Snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.readAt) >= purgePause && p.isWanted.Swap(false) {
		ctx, cancel := context.WithTimeout(ctx, purgeReadingTime)
		defer cancel()
		if fresh, err := Load(ctx, p.Executor, p.known); err == nil {
			p.known = fresh
		}
		p.readAt = time.Now()
	}
	return p.known
}
