// Package links tells a coordinator whether its own links, or its disk, are what is wrong.
//
// Raft's heartbeats are small, and need only a majority. So they keep a leader that can
// commit nothing, or that cannot hear half of the racks. A leader cannot tell that from a failure of
// those racks either. Another coordinator can: all of them probe the same targets, and compare.
//
// Invariants:
//  1. Safety never rests on a comparison. A wrong one costs a change of leader.
//  2. A target that is slow or dead for every coordinator counts against none.
//  3. Each time that a leader gives way, the next one bears twice as much, within the bounds of leadersLimit.
//  4. What a coordinator sends does not grow with the cluster, and its reports fit in one small packet.
package links

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	roundInterval = 500 * time.Millisecond

	// A link is bad if its last probe was late, and lateRounds of the last windowRounds were.
	// One pause does not reach that, and a lossy link soon does.
	windowRounds = 6
	lateRounds   = 3

	// A probe is late beyond lateAfter, and beyond outlierFactor times the slowest that the other
	// coordinator has lately sent to the same target. It waits about waitsPerProbe times for a processor.
	lateAfter     = 100 * time.Millisecond
	outlierFactor = 4
	waitsPerProbe = 10

	// maxDoublings of lateAfter still leave time for a failover, and lastingDoublings for a split.
	// A leader bears more than the latter only for its first earlyRounds.
	maxDoublings, lastingDoublings = 3, 2
	earlyRounds                    = int(time.Minute / roundInterval)

	// If a leader's links turn slow as it takes the lead, after futileResignations others have given way, the trouble
	// follows the lead. It then bears as much as leaves time for a failover, which a change of leader would start again.
	futileResignations = 2
	followingLimit     = 4500 * time.Millisecond

	// Leading adds little to the work of a disk, since every member stores each change.
	maxDiskDoublings = 1

	// A coordinator is worse off than another if it has minExcess more bad links. A lossy target would
	// often make one link look bad by chance, so one is enough only if it has been silent for deadAfter.
	minExcess = 2
	deadAfter = 2 * time.Second

	// A disk is slow beyond slowDiskFactor times what would make a probe of a link late, and beyond outlierFactor
	// times the other coordinator's. A handover makes several commits in a row, each of which waits for it.
	slowDiskFactor = 3
)

// Fitness is a coordinator's state in all but its links.
type Fitness struct {
	Voting  bool      `cbor:"Voting"`
	Able    bool      `cbor:"Able"` // It leads, or could at once.
	Leading bool      `cbor:"Leading"`
	Disk    DiskTimes `cbor:"Disk"`
}

// DiskTimes are those of the last few probes of a coordinator's disk. They are zero until there have been that many.
type DiskTimes struct {
	_        struct{}      `cbor:",toarray"`
	Quickest time.Duration `cbor:"Quickest"`
	Slowest  time.Duration `cbor:"Slowest"`
}

// report is what one coordinator tells the others after each round.
type report struct {
	_  struct{} `cbor:",toarray"`
	ID string   `cbor:"ID"`

	// Echo is the last Round that the sender had heard from the receiver, which thus knows how old the report may be.
	Round int `cbor:"Round"`
	Echo  int `cbor:"Echo"`

	Fitness
	Troubled     bool          `cbor:"Troubled"`
	Resignations int           `cbor:"Resignations"` // How often it has lately given up the lead because of its links.
	Backlog      time.Duration `cbor:"Backlog"`      // The longest that its work has waited for a processor, in the window.
	Links        []link        `cbor:"Links"`
}

// link has the times of the latest probes of one target, oldest first. One that
// has had no answer counts for as long as the target has been silent.
type link struct {
	_      struct{} `cbor:",toarray"`
	Addr   string   `cbor:"Addr"`
	Millis []uint16 `cbor:"Millis"`
}

// isBad compares the link with another coordinator's to the same target, as that was up to age rounds
// ago. The link must have been late by then, or the target may have failed for both since.
func (l link) isBad(other link, age int, limit time.Duration) bool {
	if len(l.Millis) < max(lateRounds, age+1) || len(other.Millis) < lateRounds || other.isSilent() {
		return false
	}
	limit = max(limit, outlierFactor*millis(slices.Max(other.Millis)))
	sorted := slices.Sorted(slices.Values(l.Millis))
	return l.latest() > limit && millis(sorted[len(sorted)-lateRounds]) > limit && millis(slices.Max(l.Millis[:len(l.Millis)-age])) > limit
}

// isSilent reports whether none of the probes has had an answer. Its times then say only how long it has been watched.
func (l link) isSilent() bool {
	for i, took := range l.Millis {
		if millis(took)%roundInterval != 0 || took == 0 || i > 0 && millis(took) != millis(l.Millis[i-1])+roundInterval {
			return false
		}
	}
	return true
}

func (l link) latest() time.Duration { return millis(l.Millis[len(l.Millis)-1]) }

func millis(n uint16) time.Duration { return time.Duration(n) * time.Millisecond }

// badLinks lists the targets that other reaches much better than r does, and weighs them.
func (r report) badLinks(other report, age int, limit time.Duration) (addrs []string, weight int) {
	for _, l := range r.Links {
		i := slices.IndexFunc(other.Links, func(o link) bool { return o.Addr == l.Addr })
		if i < 0 || !l.isBad(other.Links[i], age, limit+waitsPerProbe*r.Backlog) {
			continue
		}
		addrs, weight = append(addrs, l.Addr), weight+1
		if l.latest() >= deadAfter {
			weight += minExcess - 1
		}
	}
	return addrs, weight
}

// hasSlowerDisk reports whether every one of r's latest probes was slow, beside any of other's.
func (r report) hasSlowerDisk(other report, limit time.Duration) bool {
	limit = max(slowDiskFactor*limit+waitsPerProbe*r.Backlog, outlierFactor*other.Disk.Slowest)
	return other.Disk.Slowest > 0 && r.Disk.Quickest > limit
}

// finding says that another coordinator is better placed to lead.
type finding struct {
	better string   // Its ID, or empty if there is none.
	fit    bool     // It has found no fault with its own links.
	addrs  []string // What it reaches better.
	disk   bool     // Its disk is better.
}

func (f finding) String() string {
	if f.disk {
		return "its disk is much slower than that of " + f.better
	}
	return fmt.Sprintf("its links to %s are much worse than those of %s", strings.Join(f.addrs, ", "), f.better)
}

// leadersLimit is how late a leader's probes may be. Its own work may be what slows it, and would slow any successor.
func leadersLimit(resignations, ledRounds int, troubleFollowsLead bool) time.Duration {
	switch {
	case troubleFollowsLead:
		return followingLimit
	case ledRounds > earlyRounds:
		return lateAfter << min(resignations, lastingDoublings)
	}
	return lateAfter << min(resignations, maxDoublings)
}

func (r report) hasLateProbe() bool {
	return slices.ContainsFunc(r.Links, func(l link) bool { return len(l.Millis) > 0 && millis(slices.Max(l.Millis)) > lateAfter })
}

// isMostlyLate reports whether the latest probes of most targets were late.
func (r report) isMostlyLate() bool {
	late := 0
	for _, l := range r.Links {
		if l.latest() > lateAfter {
			late++
		}
	}
	return 2*late > len(r.Links)
}

// compare finds the coordinator whose links and disk excel own's by most, by preference one that is fit.
// Own's probes are late beyond limit.
func compare(own report, others []report, limit time.Duration) (best finding) {
	most := 0
	for _, other := range others {
		addrs, worse := own.badLinks(other, own.Round-other.Echo, limit)
		_, better := other.badLinks(own, 0, lateAfter)
		disk := own.hasSlowerDisk(other, min(limit, lateAfter<<maxDiskDoublings))
		if disk {
			worse += minExcess
		}
		excess, fit := worse-better, !other.Troubled
		if other.Able && excess >= minExcess && (fit && !best.fit || fit == best.fit && excess > most) {
			best, most = finding{other.ID, fit, addrs, disk}, excess
		}
	}
	return best
}
