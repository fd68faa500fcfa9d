//go:build !race

package model

import (
	"slices"

	"strake/internal/stream"
	"strake/internal/stream/manager"
)

// flaw is a way to get the protocol wrong. The real one has none.
type flaw int8

const (
	twoSyncsSuffice flaw = iota + 1
	anyThreeSyncsSuffice
	sparesNotFenced
	lengthBeforeFence
	allocationIgnoresEpoch
	commitIgnoresEpoch
	lastCommitIgnoresEpoch
	firstLogNotFenced
	splitWithoutRelease
	sharedLogNotSealed
	releaseKeepsServing
	successorDoesNotAsk
	readsUnguarded
	readsSeeUndurable
	twoVouchersSuffice
	retiredExtentVouches
	writableAfterRestart
	restartTrusted
	loneRestartDecides
	missingMeansEmpty
	tailNotSecured
	tailNeverTruncated
	replayRepeats
	hedgeDoesNotResend
)

var flawNames = map[flaw]string{
	twoSyncsSuffice:        "two syncs acknowledge a record",
	anyThreeSyncsSuffice:   "three syncs on different extents acknowledge a record",
	sparesNotFenced:        "a takeover leaves empty spares open",
	lengthBeforeFence:      "a replica reports its length and goes on appending",
	allocationIgnoresEpoch: "an allocation does not check the epoch",
	commitIgnoresEpoch:     "a checkpoint does not check the epoch",
	lastCommitIgnoresEpoch: "a release that the manager commits late does not check the epoch",
	firstLogNotFenced:      "a takeover drops a log that its writer never asked for",
	splitWithoutRelease:    "a split does not wait for a release",
	sharedLogNotSealed:     "a split shares only the extents of the log that had been sealed before",
	releaseKeepsServing:    "an owner serves after its release",
	successorDoesNotAsk:    "a new owner serves before the last has yielded or been fenced",
	readsUnguarded:         "reads are not confirmed",
	readsSeeUndurable:      "reads see records that are not durable",
	twoVouchersSuffice:     "two replicas confirm a read",
	retiredExtentVouches:   "an extent that its writer has retired confirms a read",
	writableAfterRestart:   "a restarted replica takes appends",
	restartTrusted:         "a restarted replica counts as continuous",
	loneRestartDecides:     "one restarted replica is enough",
	missingMeansEmpty:      "a missing replica counts as an empty one",
	tailNotSecured:         "a doubtful tail is served at once",
	tailNeverTruncated:     "a doubtful tail is never given up",
	replayRepeats:          "replay applies a resent record twice",
	hedgeDoesNotResend:     "an extent skips records that are in flight to another",
}

// rule is the real seal rule, told lies where the flaw calls for them.
func (p *protocol) rule(reports []stream.FenceReport) (manager.Ruling, bool) {
	recast := func(from, to stream.Standing) {
		reports = slices.Clone(reports)
		for i := range reports {
			if reports[i].Standing == from {
				reports[i].Standing = to
			}
		}
	}
	switch {
	case p.flaw == restartTrusted, p.flaw == loneRestartDecides && len(reports) == 1:
		recast(stream.Restarted, stream.Continuous)
	case p.flaw == missingMeansEmpty:
		recast(stream.Missing, stream.Continuous)
	}
	return manager.SealRule(reports)
}
