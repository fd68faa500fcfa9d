package account

import (
	"context"
	"fmt"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// One reading of the accounts is given up after purgeReadingTime, and the next is made no sooner than that after it.
const purgeReadingTime = 5 * time.Second

// Purges keeps the collectors of one server from destroying what a closed account has kept. No client can undelete that meanwhile,
// though the loss may have undone an undelete. It is safe for concurrent use.
type Purges struct {
	Executor partition.Executor

	mu     sync.Mutex
	known  Snapshot
	readAt time.Time
}

// Run calls expire unless the row's account may be closed. It reads nothing until a loss, nor for an account that it has seen open since.
func (p *Purges) Run(tx partition.Tx, key []byte, expire func(partition.Tx, []byte) error) error {
	if name := string(keys.Tenant(keys.Boundary(key))); tx.LeastVersion() > 0 && !p.isOpen(tx, name) {
		return fmt.Errorf("nothing of the account %s is purged until it is known to be open after a loss of data", name)
	}
	return expire(tx, key)
}

func (p *Purges) isOpen(tx partition.Tx, name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isKnownOpen := func() bool {
		_, err := p.known.JobsOf(name)
		return err != ErrClosed && p.known.LeastVersion() >= tx.LeastVersion()
	}
	if !isKnownOpen() && time.Since(p.readAt) >= purgeReadingTime {
		ctx, cancel := context.WithTimeout(tx.Context(), purgeReadingTime)
		defer cancel()
		if fresh, err := Load(ctx, p.Executor, p.known); err == nil {
			p.known = fresh
		}
		p.readAt = time.Now()
	}
	return isKnownOpen()
}
