package blob

import (
	"context"
	"math"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// HasCrossed reports whether no change of a blob waits to be sent to its account's other site.
// Amid a large backlog it may say false for longer.
func HasCrossed(ctx context.Context, r Ref) (bool, error) {
	var answer crossed
	err := r.call(ctx, crossedCommand, &none{}, nil, &answer)
	return bool(answer), err
}

type crossed bool

func (is *crossed) code(c *codec) { c.flag((*bool)(is)) }

var crossedCommand = define(partition.Command{Op: 0xbe, Name: "blob.crossed", Effect: partition.Reads},
	func(b *rows, _ *none) (crossed, error) {
		return crossed(!b.tx.HasEntries(keys.Interval{
			Start: partition.AppendEntryRow(slices.Clone(b.boundary), partition.ReplicaChannel, 0),
			End:   partition.AppendEntryRow(slices.Clone(b.boundary), partition.ReplicaChannel, math.MaxInt64),
		})), nil
	})
