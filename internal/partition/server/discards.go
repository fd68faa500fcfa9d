package server

import (
	"bytes"
	"slices"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
)

var errBeneathDiscard = rpc.Errorf(rpc.Unavailable, "the range has yet to forget that it has discarded those keys")

// recentDiscards has, by partition key, the discards within one that no checkpoint covers yet. Until one does, a flush by this
// owner or by the next would drop the rows that were put there afterwards too. The commit pipeline's lock guards it.
type recentDiscards map[string][]loggedDiscard

type loggedDiscard struct {
	keys.Interval
	sequence uint64
}

func (d recentDiscards) add(sequence uint64, batch lsm.Batch) {
	for w := range batch.Writes() {
		if w.Kind == lsm.KindDiscard && keys.SamePartition(w.Key, w.Value) {
			boundary := string(keys.Boundary(w.Key))
			d[boundary] = append(d[boundary], loggedDiscard{keys.Interval{Start: bytes.Clone(w.Key), End: bytes.Clone(w.Value)}, sequence})
		}
	}
}

// hide reports whether any of the rows that a batch puts would be lost.
func (d recentDiscards) hide(batch lsm.Batch) bool {
	if len(d) == 0 {
		return false
	}
	for w := range batch.Writes() {
		if w.Kind == lsm.KindPut && slices.ContainsFunc(d[string(keys.Boundary(w.Key))], func(l loggedDiscard) bool { return l.Contains(w.Key) }) {
			return true
		}
	}
	return false
}

func (d recentDiscards) forgetThrough(sequence uint64) {
	for boundary, discards := range d {
		d[boundary] = slices.DeleteFunc(discards, func(l loggedDiscard) bool { return l.sequence <= sequence })
		if len(d[boundary]) == 0 {
			delete(d, boundary)
		}
	}
}
