package site

import (
	"context"
	"time"

	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

// Lossless says that rebuilds, and nothing else, have raised the site's partition.Tx.LeastVersion from one value to another, and
// that they lost nothing. A rebuild installs it with the coordinators' state, and it is kept until the links have been told.
type Lossless struct {
	From uint64 `cbor:"From"`
	To   uint64 `cbor:"To"`
}

const losslessRecord coordinator.Record[Lossless] = "sites/lossless"

// Op stores it at the coordinators.
func (l Lossless) Op() coordinator.Op { return losslessRecord.Set(l) }

// Apply implements coordinator.Follower.
func (l *Lossless) Apply(op coordinator.Op) error { return losslessRecord.Apply(op, l) }

// Then returns what holds after another such rebuild.
func (l Lossless) Then(before, after uint64) Lossless {
	if l.To == before {
		return Lossless{l.From, after}
	}
	return Lossless{before, after}
}

// Finish is for the leader, since the command that made the rebuild may have been interrupted.
func (l Lossless) Finish(term coordinator.Term, executor partition.Executor) {
	if l.To != 0 && l.AwaitLinksKept(term.Context(), executor) == nil {
		term.Submit(losslessRecord.Delete())
	}
}

// AwaitLinksKept tries until ctx ends, since the ranges are changing owners.
func (l Lossless) AwaitLinksKept(ctx context.Context, executor partition.Executor) error {
	for {
		if err := l.keepLinks(ctx, executor); err == nil || wait.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// keepLinks lets replication go on. A link that had diverged already stays so.
func (l Lossless) keepLinks(ctx context.Context, executor partition.Executor) error {
	accounts, err := account.Load(ctx, executor, account.Snapshot{})
	for name, link := range accounts.Links() {
		if err == nil && link.State() != replication.Unlinked {
			link, err = changeLink(ctx, accounts.RegistryFor(name, executor), name, func(link *replication.Link) error {
				if link.LeastVersion >= l.From {
					link.LeastVersion = max(link.LeastVersion, l.To)
				}
				return nil
			})
		}
		if err == nil {
			err = watchForDivergence(ctx, executor, name, link)
		}
	}
	return err
}

// watchForDivergence has the owner of a secondary's first key report any loss that comes after the link was made.
func watchForDivergence(ctx context.Context, executor partition.Executor, name string, link replication.Link) error {
	if link.Site.Role != partition.Secondary {
		return nil
	}
	from := partition.Divergences.Guard(name, link.LeastVersion+1)
	return catalog.RaiseMinVersion(ctx, executor, from, keys.Interval{Start: []byte(name), End: keys.AfterPartition([]byte(name))})
}
