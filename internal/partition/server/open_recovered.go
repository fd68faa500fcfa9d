package server

import (
	"math"
	"slices"

	"strake/internal/format"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
)

// findForgottenBlobs comes before the replay of a log that a forced recovery may have left ahead of the set. It links
// again the extents that rows refer to. If the manager has forgotten some, it ends the log at the last record after which
// no row needs those, so that the range shows no blob without its bytes, and nothing that was written after one.
func (r *Range) findForgottenBlobs() (shortened bool, err error) {
	if !r.Set.LogPredatesRecovery() {
		return false, nil
	}
	uses := &unlistedUses{lists: r.Set.Lists, last: r.commits.lastApplied(), byKey: map[string][]*extentUse{}}
	if err := r.Set.ScanLog(uses.last, uses.note); err != nil || len(uses.byKey) == 0 {
		return false, err
	}
	forgotten := map[stream.ExtentID]bool{}
	for _, use := range uses.all {
		if _, asked := forgotten[use.extent]; !asked && err == nil {
			forgotten[use.extent], err = r.Set.LinkAgain(use.extent)
		}
	}
	kept := uses.lastWithout(forgotten)
	if err != nil || kept == uses.last {
		return false, err
	}
	r.logger.Warn("leaving out the writes from the first whose bytes a recovery has forgotten", "records", uses.last-kept)
	r.Set.EndLogBefore(kept + 1)
	return true, nil
}

// passDateBound comes after the replay, and before any checkpoint. A loss since the last of those may have taken closed timestamps
// with it, which a second site goes on showing. Without one, the range has its own, and the bound would only misdate its writes.
func (r *Range) passDateBound() error {
	base := max(r.versions.Base(), r.server.base.ordered.Load())
	if r.inheritedBase >= base || !r.server.config.Format.AtLeast(format.V10) {
		return nil
	}
	bound, err := r.Set.DateBound(r.inheritedBase, base)
	if err == nil {
		r.clock.Pass(rangetime.Ticks(bound))
	}
	return err
}

// extentUse says that a row refers to an extent from one record of the log until another, if any, replaces it.
type extentUse struct {
	extent      stream.ExtentID
	from, until uint64
}

// unlistedUses follows through a log the rows that refer to extents which the set does not list.
type unlistedUses struct {
	lists func(stream.ExtentID) bool
	last  uint64                  // The record that was noted last.
	all   []*extentUse            // In the order in which they began.
	byKey map[string][]*extentUse // Those that have not ended.
}

func (u *unlistedUses) note(encoded []byte) error {
	record, err := records.Parse(encoded)
	if err != nil {
		return err
	}
	u.last++
	for w := range record.Batch.Writes() {
		u.end(string(w.Key))
		switch w.Kind {
		case lsm.KindDiscard:
			for key := range u.byKey {
				if (keys.Interval{Start: w.Key, End: w.Value}).Contains([]byte(key)) {
					u.end(key)
				}
			}
		case lsm.KindPut:
			row, err := records.ParseRow(w.Value)
			if err != nil {
				return err
			}
			u.begin(string(w.Key), row.Spans)
		}
	}
	return nil
}

func (u *unlistedUses) begin(key string, spans []stream.Span) {
	for _, span := range spans {
		if !u.lists(span.Extent) {
			use := &extentUse{span.Extent, u.last, math.MaxUint64}
			u.all, u.byKey[key] = append(u.all, use), append(u.byKey[key], use)
		}
	}
}

func (u *unlistedUses) end(key string) {
	for _, use := range u.byKey[key] {
		use.until = u.last
	}
	delete(u.byKey, key)
}

// lastWithout returns the last record after which no row refers to any of the extents.
func (u *unlistedUses) lastWithout(extents map[stream.ExtentID]bool) uint64 {
	last := u.last
	for _, use := range slices.Backward(u.all) {
		if extents[use.extent] && use.from <= last && last < use.until {
			last = use.from - 1
		}
	}
	return last
}
