package withdrawal

import (
	"context"
	"slices"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// A note may survive a loss at one front-end only. So after a loss, earlier rules admit nobody until each front-end that keeps notes
// has stored its own again, or has been removed. The list of those is kept as notes too, and so outlives a loss as they do. Each has
// a front-end's ID as its Name, and as its Rank the partition.Tx.LeastVersion at which that last stored all its notes.

const rollAccount, rollService = "$front-ends", "front-end" // No account has that name.

var errUnheard = rpc.Errorf(rpc.Unavailable, "after a recovery, earlier access rules wait until every front-end has said what had been withdrawn")

// answerRollCall comes once all the notes have been stored again.
func (m *Memory) answerRollCall(ctx context.Context, least base.Ticks) {
	if own, listed := m.find(Resource{rollService, rollAccount, m.config.Node}); !listed || own.Rank < least {
		m.store(ctx, rollAccount, Note{Service: rollService, Name: m.config.Node, Rank: least})
	} else if unheard := m.unheard(uint64(least)); len(unheard) > 0 && m.warnedAt != least {
		m.warnedAt = least
		m.config.Log.Warn("after a recovery, earlier stored access policies and public access admit nobody until these front-ends have started or been removed", "front_ends", unheard)
	}
}

func (m *Memory) unheard(least uint64) (nodes []string) {
	for _, n := range m.notesOf(rollAccount) {
		if uint64(n.Rank) < least && n.Name != m.config.Node && (m.config.IsRemoved == nil || !m.config.IsRemoved(n.Name)) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// SkipRollCall is for a rebuild that has lost nothing, and has raised the partition.Tx.LeastVersion from before to after.
func SkipRollCall(ctx context.Context, executor partition.Executor, before, after uint64) error {
	roll, err := Shared(ctx, executor, rollAccount)
	if err != nil {
		return err
	}
	roll = slices.DeleteFunc(roll, func(n Note) bool { return uint64(n.Rank) < before })
	for i := range roll {
		roll[i].Rank = base.Ticks(after)
	}
	return Add(ctx, executor, rollAccount, roll)
}
