package etcd

import (
	"fmt"
	"testing"
	"time"
)

var (
	gone    = report{}
	blank   = report{State: empty}
	broken  = report{State: damaged}
	voter   = report{State: led}
	unused  = report{State: running, Term: restartTerms, End: position{foundingTerm, 1}}
	current = report{State: stopped, Term: 7, End: position{7, 90}}
	lagging = report{State: stopped, Term: 7, End: position{7, 50}}
	old     = report{State: stopped, Term: 3, End: position{3, 95}}
)

func of(incarnation uint64, r report) report {
	r.Incarnation = incarnation
	return r
}

func runningAt(term uint64) report { return report{State: running, Term: term, End: current.End} }

func TestDecide(t *testing.T) {
	adoptFrom := func(donor int, grace time.Duration) decision {
		return decision{action: adopt, donor: donor, term: restartTerms, grace: grace}
	}
	for name, tc := range map[string]struct {
		reports []report // Our own comes first.
		forced  uint64
		want    decision
	}{
		"the others have a leader":     {[]report{current, gone, voter, gone, gone}, 0, decision{action: follow, donor: 2}},
		"the others are electing":      {[]report{old, runningAt(7), runningAt(7), runningAt(8), gone}, 0, decision{}},
		"all are new":                  {[]report{blank, blank, blank}, 0, decision{action: found, term: restartTerms}},
		"some were founded first":      {[]report{blank, unused, unused, blank, blank}, 0, decision{action: found, term: restartTerms}},
		"the silent one may have data": {[]report{blank, blank, blank, blank, gone}, 0, decision{}},
		"damage shows earlier use":     {[]report{blank, blank, broken}, 0, decision{}},
		"one has data, four are empty": {[]report{blank, blank, blank, blank, current}, 0, decision{}},

		"a later term beats a longer log":  {[]report{old, lagging, lagging, current, lagging}, 0, adoptFrom(3, 0)},
		"our own log is as good as any":    {[]report{current, current, current}, 0, adoptFrom(0, 0)},
		"three of five cannot know":        {[]report{current, current, current, gone, gone}, 0, decision{}},
		"two of three cannot know":         {[]report{current, current, gone}, 0, decision{}},
		"four of five can":                 {[]report{old, lagging, lagging, current, gone}, 0, adoptFrom(3, graceForLast)},
		"four of five, one of them empty":  {[]report{blank, lagging, lagging, current, gone}, 0, decision{}},
		"the same, when forced":            {[]report{blank, lagging, lagging, current, gone}, 1, decision{action: adopt, donor: 3, term: recoveryTerms}},
		"four of five, two of them lost":   {[]report{blank, broken, lagging, lagging, gone}, 0, decision{}},
		"all five, one empty and one old":  {[]report{blank, old, lagging, lagging, current}, 0, adoptFrom(4, 0)},
		"all five, two of them lost":       {[]report{blank, broken, current, current, current}, 0, decision{}},
		"two kept running":                 {[]report{old, runningAt(7), runningAt(7), old, old}, 0, decision{action: raise, donor: 1, term: restartTerms}},
		"two kept running, and have moved": {[]report{old, runningAt(restartTerms), runningAt(restartTerms), old, old}, 0, adoptFrom(1, 0)},

		"one remembers a founding":            {[]report{blank, of(1, blank), blank}, 0, decision{}},
		"the same, even when forced":          {[]report{blank, of(1, blank), blank}, 1, decision{}},
		"one has seen signs of a founding":    {[]report{blank, blank, {State: empty, Founded: true}}, 0, decision{}},
		"the leader is of our founding":       {[]report{of(1, blank), of(2, current), of(1, voter)}, 0, decision{action: follow, donor: 2}},
		"the leader is of another founding":   {[]report{of(1, current), gone, of(2, voter)}, 0, decision{}},
		"the best log is of another founding": {[]report{of(1, lagging), of(2, current), of(2, current)}, 0, decision{}},
		"force does not mix foundings":        {[]report{of(1, lagging), of(2, current), blank}, 1, decision{}},

		"forced from one survivor":   {[]report{blank, lagging, blank, gone, gone}, 2, decision{action: adopt, donor: 1, term: 2 * recoveryTerms}},
		"forced with no survivor":    {[]report{blank, broken, blank, gone, gone}, 1, decision{}},
		"force never founds a fresh": {[]report{blank, blank, blank, gone, gone}, 1, decision{}},
	} {
		got := decide(tc.reports, 0, tc.forced)
		if got.action == holdOn && got.reason == "" {
			t.Errorf("%s: waits without saying why", name)
		}
		if got.reason = ""; got != tc.want {
			t.Errorf("%s: got %+v, want %+v", name, got, tc.want)
		}
	}
}

// Whichever majority took the last commit, whoever answers, and whichever one
// disk is old or empty, a member that goes on does so with that commit.
func TestDecideNeverForgets(t *testing.T) {
	for _, members := range []int{3, 5} {
		for took := range 1 << members {
			for answering := 1; answering < 1<<members; answering += 2 {
				for bad := range members {
					for _, disk := range []report{old, blank, broken} {
						checkNeverForgets(t, members, took, answering, map[int]report{bad: disk})
					}
				}
			}
		}
	}
}

// A disk that is known to be lost does not use up the allowance for one that is old unbeknown.
func TestDecideBearsAnOldDiskBesideALostOne(t *testing.T) {
	const members = 5
	for took := range 1 << members {
		for answering := 1; answering < 1<<members; answering += 2 {
			for aged := range members {
				for lost := range members {
					checkNeverForgets(t, members, took, answering, map[int]report{aged: old, lost: blank})
				}
			}
		}
	}
}

// Only lost disks can be counted. However many there are, one more that is old must not decide.
func TestDecideBearsAnOldDiskBesideAnyLostOnes(t *testing.T) {
	const members = 5
	for took := range 1 << members {
		for lost := range 1 << members {
			for aged := range members {
				badDisks := map[int]report{}
				for i := range members {
					if lost&(1<<i) != 0 {
						badDisks[i] = blank
					}
				}
				badDisks[aged] = old
				checkNeverForgets(t, members, took, 1<<members-1, badDisks)
			}
		}
	}
}

func checkNeverForgets(t *testing.T, members, took, answering int, badDisks map[int]report) {
	reports, holders := make([]report, members), 0
	for i := range reports {
		if reports[i] = lagging; took&(1<<i) != 0 {
			reports[i] = current
			holders++
		}
		if disk, bad := badDisks[i]; bad {
			reports[i] = disk
		}
		if answering&(1<<i) == 0 {
			reports[i] = gone
		}
		reports[i].ID = fmt.Sprint(i)
	}
	if holders <= members/2 {
		return
	}
	d := decide(reports, 0, 0)
	if d.action != holdOn && (d.action != adopt || reports[d.donor].End != current.End) {
		t.Fatalf("%+v loses the commit, given %+v", d, reports)
	}
	if d.action == holdOn && answering == 1<<members-1 && len(badDisks) <= 2 {
		t.Fatalf("waits though all answer: %+v", reports)
	}
}

func TestLogAfter(t *testing.T) {
	log := raftLog{Term: 4, Base: position{2, 10}, Entries: []entry{{Term: 2}, {Term: 3}, {Term: 3}}}
	for name, tc := range map[string]struct{ applied, wantEnd position }{
		"nothing applied":            {position{2, 10}, position{3, 13}},
		"some applied":               {position{3, 12}, position{3, 13}},
		"the database is ahead":      {position{4, 20}, position{4, 20}},
		"the tail has been replaced": {position{4, 12}, position{4, 12}},
	} {
		if rest, err := log.after(tc.applied); err != nil || rest.Base != tc.applied || rest.end() != tc.wantEnd {
			t.Errorf("%s: got %+v, %v", name, rest, err)
		}
	}
	if _, err := log.after(position{2, 9}); err == nil {
		t.Error("accepted a database from before the log begins")
	}
}
