package etcd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/membership"
)

// memory outlasts a member's restarts, and its disk.
type memory struct {
	incarnation atomic.Uint64
}

func (m *memory) Incarnation() uint64 { return m.incarnation.Load() }
func (m *memory) ToldOfOne() bool     { return false }
func (m *memory) CheckDisk() error    { return nil }

func (m *memory) Follow(membership.Lineage) error { return nil }

func (m *memory) Keep(incarnation uint64) error {
	if m.incarnation.CompareAndSwap(0, incarnation); incarnation != 0 && incarnation != m.Incarnation() {
		return errors.New("it has known another founding")
	}
	return nil
}

func (m *memory) Replace(incarnation uint64) error {
	m.incarnation.Store(incarnation)
	return nil
}

func (g *group) awaitReason(i int, reason string) {
	g.t.Helper()
	g.await(reason, func() bool {
		condition := g.runs[i].Condition()
		if condition.Voting {
			g.t.Fatalf("%s votes", condition.ID)
		}
		return strings.Contains(condition.Waiting, reason)
	})
}

// unmount stops a member and takes its disk away. The function that it returns puts that back.
func (g *group) unmount(i int) (mount func()) {
	g.stop(i)
	volume := g.dirs[i] + ".volume"
	if err := os.Rename(g.dirs[i], volume); err != nil {
		g.t.Fatal(err)
	}
	return func() {
		if err := errors.Join(os.Rename(g.dirs[i], g.dirs[i]+".hidden"), os.Rename(volume, g.dirs[i])); err != nil {
			g.t.Fatal(err)
		}
	}
}

func TestMembersWaitForDisksThatAreMountedLate(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("k", "v"))
	mounts := []func(){g.unmount(0), g.unmount(1), g.unmount(2)}
	for i := range mounts {
		g.start(i)
	}
	for i := range mounts {
		g.awaitReason(i, "has been founded")
	}
	for _, mount := range mounts {
		mount()
	}
	if stored := g.load("k"); stored["k"] != "v" {
		t.Errorf("the members hold %v", stored)
	}
}

func TestAMemberKeepsItsStateFromALeaderOfAnotherFounding(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("k", "v"))
	first := g.term().incarnation
	mounts := []func(){g.unmount(0), g.unmount(1), g.unmount(2)}
	for i := range mounts {
		g.memories[i].incarnation.Store(0)
	}
	g.startAll()
	g.term()

	g.stop(0)
	mounts[0]()
	g.memories[0].incarnation.Store(0)
	g.start(0)
	g.awaitReason(0, "different foundings")
	if _, incarnation, err := disk(g.dirs[0]).check(); err != nil || incarnation != first {
		t.Errorf("its disk has the founding %d, and had %d: %v", incarnation, first, err)
	}
}

func TestMembersFoundNothingUnlessTheyAreTold(t *testing.T) {
	g := newGroup(t, 3)
	g.unpermitted = true
	for i := range g.runs {
		g.start(i)
	}
	g.awaitReason(0, "run strake coordinator found")
}

func TestAMajorityFoundsWithoutTheMemberThatThePermitNames(t *testing.T) {
	g := newGroup(t, 3)
	g.unpermitted = true
	for i := range 2 {
		g.start(i)
		g.runs[i].permits.founding.set(coordinator.FoundingPermit{Without: []string{"c3"}}, time.Hour)
	}
	g.commit(put("k", "v"))
	g.start(2)
	g.await("the late one to vote", func() bool { return g.runs[2].Condition().Voting })
}

func TestWhatAPermitLetsMembersFound(t *testing.T) {
	permit := func(without ...string) *coordinator.FoundingPermit {
		return &coordinator.FoundingPermit{Without: without}
	}
	for name, tc := range map[string]struct {
		reports []report
		permit  *coordinator.FoundingPermit
		founds  bool
	}{
		"no permit":                {[]report{blank, blank, blank}, nil, false},
		"all answer":               {[]report{blank, blank, blank}, permit(), true},
		"the silent one is named":  {[]report{blank, unused, gone}, permit("c3"), true},
		"another is named":         {[]report{blank, blank, gone}, permit("c2"), false},
		"a majority is named":      {[]report{blank, gone, gone}, permit("c2", "c3"), false},
		"the named one has data":   {[]report{blank, blank, current}, permit("c3"), false},
		"one remembers a founding": {[]report{blank, of(7, blank), gone}, permit("c3"), false},
		"one has heard of one":     {[]report{blank, {State: empty, Founded: true}, blank}, permit(), false},
	} {
		for i := range tc.reports {
			tc.reports[i].ID = fmt.Sprint("c", i+1)
		}
		if d := restrictFounding(decide(tc.reports, 0, 0), tc.reports, 0, tc.permit); (d.action == found) != tc.founds {
			t.Errorf("%s: got %+v", name, d)
		}
	}
}

// The disk that appears is behind, and must not be marked with what the member has done since.
func TestAMemberNoticesADiskThatIsMountedOverItsOwn(t *testing.T) {
	g := startGroup(t, 3)
	g.await("a marker", func() bool { return readMarker(disk(g.dirs[0]).current()) > 0 })
	mount := g.unmount(0)
	kept := t.TempDir() // The member will replace the disk's files.
	must(t, os.Link(filepath.Join(disk(g.dirs[0]+".volume").current(), markerFile), filepath.Join(kept, markerFile)))
	marked := readMarker(kept)
	g.start(0)
	g.await("it to vote", func() bool { return g.runs[0].Condition().Voting })
	g.commit(put("k", "v"))
	before := g.runs[0].member.Load()
	mount()
	g.await("it to stop", func() bool { return g.runs[0].member.Load() != before })
	if now := readMarker(kept); now != marked {
		t.Errorf("the disk has change %d, and has been marked as having %d", marked, now)
	}
	g.await("it to vote again", func() bool { return g.runs[0].Condition().Voting })
}
