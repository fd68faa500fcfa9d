package etcd

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"strake/internal/coordinator"
)

// Raft terms jump to round numbers, which ordinary elections never reach.
const (
	// After a comparison of logs, terms jump to a multiple of restartTerms. That
	// voids votes and acknowledgements that an old disk has forgotten giving.
	restartTerms = 1 << 20
	// After the nth forced recovery they are at least n times recoveryTerms, which
	// is how a later leader knows to make epochs jump.
	recoveryTerms = 1 << 44

	// foundingTerm is that of the one entry that a cluster starts with.
	foundingTerm = 1
)

// The rule in decide is safe with one old disk. With every member's answer it is safe with more, so
// the last member is given graceForLast to answer.
const graceForLast = 2 * time.Second

const (
	noMetadata     = "no coordinator that answers has the cluster's metadata: mount their disks or, if those are lost, run strake coordinator rebuild"
	foundOrRebuild = "if this cluster has never run, run strake coordinator found; if it has, " + noMetadata
)

// position is the end of a Raft log. The greater of two holds every committed entry that the lesser
// does.
type position struct {
	Term  uint64 `cbor:"Term"`
	Index uint64 `cbor:"Index"`
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// diskState is what a member has to say about its disk.
type diskState uint8

// The numbers are part of the wire format.
const (
	absent  diskState = 0 // It did not answer.
	empty   diskState = 1
	damaged diskState = 2
	stopped diskState = 3 // It has a log, which may be old, and does not vote yet.
	running diskState = 4 // It votes, but knows of no leader.
	led     diskState = 5 // It votes, and knows of a leader.
)

// report is one member's answer to a member that is rejoining.
type report struct {
	ID    string    `cbor:"ID"`
	State diskState `cbor:"Standing"`
	Term  uint64    `cbor:"Term"` // If stopped or running.
	End   position  `cbor:"End"`  // Likewise.

	Incarnation uint64 `cbor:"Founding"` // Of its state, or else the one that it remembers, or 0.
	Founded     bool   `cbor:"Founded"`  // It has seen signs of an incarnation, if not its number.
}

// action is what a rejoining member does next.
type action uint8

const (
	holdOn action = iota // Ask again later.
	follow               // Have the donor commit something, and then copy its state.
	raise                // Have the running members move to term, and ask again.
	adopt                // Copy the donor's state, and start at term.
	found                // Start a new cluster at term.
)

type decision struct {
	action action
	donor  int // Index of a report.
	term   uint64
	reason string // For holdOn.

	// grace is how long the same decision should have stood before it is acted on.
	grace time.Duration
}

// tally sorts the reports of members that know of no leader.
type tally struct {
	absent, lost []string // Lost are those whose disks are empty or damaged.
	running      int
	used         bool // Some disk shows that a leader was once elected.
	founded      bool // Some member knows that there has been one, whatever the disks show.
	best         int  // The report with the greatest log, our own among equals; or -1.
	highestTerm  uint64
}

func tallyReports(reports []report, self int) tally {
	c := tally{best: -1}
	for i, r := range reports {
		c.founded = c.founded || r.Founded || r.Incarnation != 0
		switch r.State {
		case absent:
			c.absent = append(c.absent, r.ID)
			continue
		case empty, damaged:
			c.lost = append(c.lost, r.ID)
			c.used = c.used || r.State == damaged
			continue
		case running:
			c.running++
		}
		c.used = c.used || r.End.Term > foundingTerm
		c.highestTerm = max(c.highestTerm, r.Term)
		if c.best < 0 || r.End.compare(reports[c.best].End) > 0 || r.End == reports[c.best].End && i == self {
			c.best = i
		}
	}
	return c
}

// decide says how a member that has restarted may come to vote again. It takes a report for every
// member, all made since the member at self restarted. Forced is the number of a recovery that an
// operator has allowed, or 0.
//
// With no leader to copy from, the members must find a log that has every committed entry, though
// one of their disks may be old. A committed entry is on a majority of disks, so two of any four of
// five members took it, and one of those still has it. Hence four of five must have answered with a
// log. A member whose disk is empty or damaged counts no more than one that is silent. Of three
// members all must answer,
// though one may have lost its disk.
func decide(reports []report, self int, forced uint64) decision {
	for i, r := range reports {
		if r.State == led {
			return cmp.Or(refuseMixture(r, reports[self]), decision{action: follow, donor: i})
		}
	}
	if refusal := refuseMixture(reports...); refusal.reason != "" {
		return refusal
	}
	c := tallyReports(reports, self)
	quorum := len(reports)/2 + 1
	mayBeAbsent := max(0, quorum-2) // Two of any majority must answer.
	roundedUp := (c.highestTerm + restartTerms - 1) / restartTerms * restartTerms
	term := max(restartTerms, roundedUp, forced*recoveryTerms)
	switch {
	case c.running >= quorum:
		return decision{reason: "the running coordinators are electing a leader"}
	case !c.used && c.founded && len(c.absent) > 0:
		return decision{reason: fmt.Sprintf("no answer from %s, and %s", list(c.absent), noMetadata)}
	case !c.used && c.founded:
		return decision{reason: "the cluster has been founded, and " + noMetadata}
	case !c.used && len(c.absent) == 0:
		return decision{action: found, term: term}
	case !c.used:
		return decision{reason: fmt.Sprintf("no answer from %s, and no data on the others: %s", list(c.absent), foundOrRebuild)}
	case c.best < 0:
		return decision{reason: "no coordinator that answers has a usable disk"}
	case forced > 0: // The operator has accepted the risks that follow.
	case len(c.absent) > mayBeAbsent:
		return decision{reason: fmt.Sprintf(
			"no answer from %s: after a restart, %d of the %d coordinators must compare logs, so that one old disk cannot decide",
			list(c.absent), len(reports)-mayBeAbsent, len(reports))}
	case len(c.lost) > 1:
		return decision{reason: fmt.Sprintf(
			"committed changes may be missing: %s have lost their disks, and the others cannot show that theirs are not old", list(c.lost))}
	case len(c.absent) > 0 && len(c.lost) > 0:
		return decision{reason: fmt.Sprintf(
			"no answer from %s, and %s has lost its disk: if another disk is old, %[1]s may be the only one left with a committed change",
			list(c.absent), list(c.lost))}
	}
	d := decision{action: adopt, donor: c.best, term: term}
	for _, r := range reports {
		if r.State == running && r.Term < term {
			d.action = raise // Until then it might yet help an absent leader to commit.
		}
	}
	if len(c.absent) > 0 && forced == 0 {
		d.reason = "giving " + list(c.absent) + " a moment to answer, before going on without it"
		d.grace = graceForLast
	}
	return d
}

// refuseMixture returns the zero decision unless two members are of different incarnations. Their logs cannot
// be compared, and nothing here can tell which is the one that matters.
func refuseMixture(reports ...report) decision {
	var first report
	for _, r := range reports {
		if first.Incarnation == 0 {
			first = r
		} else if r.Incarnation != 0 && r.Incarnation != first.Incarnation {
			return decision{reason: fmt.Sprintf("%s and %s belong to different foundings: %s", first.ID, r.ID, coordinator.SeeIncarnations)}
		}
	}
	return decision{}
}

func list(ids []string) string { return strings.Join(ids, ", ") }
