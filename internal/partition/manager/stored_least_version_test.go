package manager

import (
	"testing"

	"strake/internal/coordinator"
	"strake/internal/partition"
)

func TestTheLeastVersionInAStateIsThatOfItsLastSettings(t *testing.T) {
	with := func(least uint64) []byte {
		return coordinator.EncodeOps([]coordinator.Op{new(record).put(), (&settings{LeastVersion: least}).put()})
	}
	for want, changes := range map[uint64][][]byte{partition.LossStride: nil, 3 * partition.LossStride: {with(2 * partition.LossStride), with(3 * partition.LossStride), nil}} {
		if got, err := LeastVersionIn(coordinator.State{Chunks: [][]byte{with(partition.LossStride)}, Changes: changes}); got != want || err != nil {
			t.Errorf("got %d, %v; want %d", got, err, want)
		}
	}
}
