package local

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/node"
	"strake/test/must"
)

func initThreeRacks(t *testing.T) (dir string) {
	hosts := filepath.Join(t.TempDir(), "hosts")
	must.Succeed(t, os.WriteFile(hosts, []byte("h1 a\nh2 b\nh3 c\nh4 c"), 0o600))
	return must.Get(Init(InitOptions{Dir: t.TempDir(), HostsFile: hosts, Account: "first", Port: DefaultPort})).Dir
}

func TestCommandsThatOverlapLoseNoneOfEachOthersChanges(t *testing.T) {
	dir := initThreeRacks(t)
	add := func(c *admin.Cluster) error {
		_, err := AddNode(c, c.Coordinators, nil, Site{Host: "h5", Rack: "a"}, nil)
		return err
	}
	replace := func(id string) func(*admin.Cluster) error {
		return func(c *admin.Cluster) error {
			_, err := ReplaceCoordinator(c, c.Coordinators, id, Site{Host: "new-" + id})
			return err
		}
	}
	remove := func(c *admin.Cluster) error {
		membership := c.Coordinators
		membership.Removed = []coordinator.Removal{{ID: "cn2"}}
		return Forget(c, membership)
	}
	var running sync.WaitGroup
	loaded := make(chan struct{})
	for _, command := range []func(*admin.Cluster) error{add, add, add, replace("c1"), replace("c2"), remove} {
		c := must.Get(admin.Load(dir))
		running.Go(func() {
			<-loaded
			if err := command(c); err != nil {
				t.Error(err)
			}
		})
	}
	close(loaded)
	running.Wait()

	c := must.Get(admin.Load(dir))
	var got []string
	for _, n := range c.Nodes {
		got = append(got, n.ID)
	}
	if want := []string{"an1", "bn1", "cn1", "c1", "c2", "c3", "an2", "an3", "an4"}; !slices.Equal(got, want) {
		t.Errorf("the nodes are %v, want %v", got, want)
	}
	if r := c.Coordinators; r.Version != 3 || len(r.Removed) != 3 || !r.Removes("cn2") {
		t.Errorf("the roster is %+v", r)
	}
}

func TestAnOldDescriptionRevokesACoordinatorsPresentKeyOrNothing(t *testing.T) {
	dir := initThreeRacks(t)
	old, c := must.Get(admin.Load(dir)), must.Get(admin.Load(dir))
	second := must.Get(ReplaceCoordinator(c, c.Coordinators, "c1", Site{Host: "second"}))
	if key, err := KeyToRevoke(old, c.Coordinators, "c1"); key != second.KeyID {
		t.Errorf("with the folder, the key to revoke is %q and not %q: %v", key, second.KeyID, err)
	}
	must.Succeed(t, os.Rename(filepath.Join(dir, "c2", nodeCertFile), filepath.Join(dir, "c1", nodeCertFile)))
	must.Succeed(t, save(old))
	if _, err := ReplaceCoordinator(old, c.Coordinators, "c1", Site{Host: "third"}); err == nil {
		t.Error("a coordinator was replaced, though its key is unknown")
	}
}

func TestAReplacementRevokesTheSeatsEarlierCertificatesAndNoOthers(t *testing.T) {
	dir := initThreeRacks(t)
	c := must.Get(admin.Load(dir))
	renewed := func(id string) certs.Holder {
		cert := must.Get(certs.Read(filepath.Join(dir, id, nodeCertFile)))
		return certs.HolderOf(must.Get(certs.Parse(must.Get(certs.Renew(must.Get(loadAuthority(dir)).nodes, cert, time.Hour)))))
	}
	heard := c.Coordinators // An earlier replacement was made by a clock that was ahead.
	forgotten := certs.Holder{Name: "c1", KeyID: "forgotten", Succession: certs.Succession{Generation: time.Now().Add(time.Hour).UnixMilli()}}
	heard.Removed = []coordinator.Removal{{KeyID: "another", MemberID: "c1", Generation: forgotten.Generation}}
	must.Get(ReplaceCoordinator(c, heard, "c1", Site{Host: "second"}))
	if !c.Coordinators.Refuses(forgotten) {
		t.Errorf("%+v is still valid", forgotten)
	}
	for _, n := range c.Nodes {
		if h := renewed(n.ID); c.Coordinators.Refuses(h) {
			t.Errorf("%+v is refused", h)
		}
	}
}

// replacedAtFormat6 returns the membership and the certificate that a replacement at that format left, by a clock that read now.
func replacedAtFormat6(membership coordinator.Membership, id, host string, now time.Time) (coordinator.Membership, certs.Holder) {
	generation := max(membership.Generation(id)+1, now.UnixMilli())
	membership.Version, membership.Members = membership.Version+1, slices.Clone(membership.Members)
	membership.Members[membership.Index(id)] = coordinator.Member{ID: id, Addr: host + ":1", RaftAddr: host + ":2"}
	membership.Removed = append(slices.Clip(membership.Removed), coordinator.Removal{KeyID: "before " + host, MemberID: id, Generation: generation})
	return membership, certs.Holder{Name: id, KeyID: host, Succession: certs.Succession{Generation: generation}}
}

func TestEachSeatIsWhereItsLastReplacementPutIt(t *testing.T) {
	for name, first := range map[string][]string{"of that seat": {"c1"}, "of another": {"c2"}, "of several": {"c1", "c2", "c1"}} {
		original := must.Get(admin.Load(initThreeRacks(t))).Coordinators
		memberships := [2]coordinator.Membership{original}
		for _, id := range first {
			memberships[0], _ = replacedAtFormat6(memberships[0], id, "first-"+id, time.Now().Add(-time.Hour))
		}
		memberships[1], _ = replacedAtFormat6(original, "c1", "second", time.Now())
		want := slices.Concat(memberships[1].Members[:1], memberships[0].Members[1:])
		for i, membership := range memberships {
			merged, _ := membership.Merge(memberships[1-i])
			if !slices.Equal(merged.Members, want) {
				t.Errorf("after a forgotten replacement %s, roster %d comes to have %v, want %v", name, i, merged.Members, want)
			}
			for _, stale := range memberships {
				if again, changed := merged.Merge(stale); changed {
					t.Errorf("after a forgotten replacement %s, %+v goes back to %+v", name, merged, again)
				}
			}
		}
	}
}

// replaceFrom replaces c1 from a copy of the description, and returns the description and the certificate that follow.
func replaceFrom(t *testing.T, description *admin.Cluster, host string) (*admin.Cluster, certs.Holder) {
	must.Succeed(t, save(description))
	c := must.Get(admin.Load(description.Dir))
	must.Get(ReplaceCoordinator(c, c.Coordinators, "c1", Site{Host: host}))
	cert := must.Get(certs.Read(filepath.Join(c.Dir, "c1", nodeCertFile)))
	renewed := must.Get(certs.Renew(must.Get(loadAuthority(c.Dir)).nodes, cert, time.Hour))
	return must.Get(admin.Load(c.Dir)), certs.HolderOf(must.Get(certs.Parse(renewed)))
}

func TestTwoReplacementsThatKnewNothingOfEachOtherAreVoidUntilAThirdNamesBoth(t *testing.T) {
	aheadAtFormat6 := func(c *admin.Cluster, host string) (*admin.Cluster, certs.Holder) {
		next := *c
		var holder certs.Holder
		next.Coordinators, holder = replacedAtFormat6(c.Coordinators, "c1", host, time.Now().Add(time.Hour))
		return &next, holder
	}
	for name, tc := range map[string]struct{ earlierAhead, forgottenAhead bool }{
		"neither was at format 6":             {},
		"an earlier one's clock was ahead":    {earlierAhead: true},
		"the forgotten one's clock was ahead": {forgottenAhead: true},
	} {
		old := must.Get(admin.Load(initThreeRacks(t)))
		if tc.earlierAhead {
			old, _ = aheadAtFormat6(old, "early")
		}
		forgotten, lost := replaceFrom(t, old, "forgotten")
		if tc.forgottenAhead {
			forgotten, lost = aheadAtFormat6(old, "forgotten")
		}
		present, valid := replaceFrom(t, old, "present")
		if r := present.Coordinators; !r.Refuses(lost) || r.Refuses(valid) || r.IsVoid("c1") || old.Coordinators.Refuses(valid) {
			t.Errorf("%s: before they meet, %+v is wrong about %+v or %+v", name, r, lost, valid)
		}
		present.Coordinators, _ = present.Coordinators.Merge(forgotten.Coordinators)
		if r := present.Coordinators; !r.Refuses(lost) || !r.Refuses(valid) || !r.IsVoid("c1") {
			t.Errorf("%s: once they have met, %+v is wrong about %+v or %+v", name, r, lost, valid)
		}
		third, last := replaceFrom(t, present, "third")
		for _, stale := range []*admin.Cluster{old, forgotten, present} {
			r, _ := stale.Coordinators.Merge(third.Coordinators)
			if stale.Coordinators.Refuses(last) || r.Refuses(last) || !r.Refuses(lost) || !r.Refuses(valid) || !slices.Equal(r.Members, third.Coordinators.Members) {
				t.Errorf("%s: after a third, %+v comes to %+v", name, stale.Coordinators, r)
			}
		}
		if config := must.Get(node.ReadConfig(filepath.Join(third.Dir, "c1", ConfigFile))); !reflect.DeepEqual(config.Coordinators, third.Coordinators) {
			t.Errorf("%s: node.toml has %+v", name, config.Coordinators)
		}
	}
}

func TestAnOldDirectoryPutsNoMajorityOfTheCoordinatorsInOneRack(t *testing.T) {
	dir, copied := initThreeRacks(t), t.TempDir()
	must.Succeed(t, os.CopyFS(copied, os.DirFS(dir)))
	c, old := must.Get(admin.Load(dir)), must.Get(admin.Load(copied))
	moved := must.Get(ReplaceCoordinator(c, c.Coordinators, "c3", Site{Host: "h5", Rack: "d"}))
	told := []admin.NodeStatus{{Addr: moved.Addr, Rack: "d"}}
	for _, running := range [][]admin.NodeStatus{told, nil} {
		if _, err := ReplaceCoordinator(old, c.Coordinators, "c2", Site{Host: "h6", Rack: "d"}, running...); err == nil {
			t.Fatalf("with %d running, a second coordinator of three went into one rack", len(running))
		}
	}
	must.Get(ReplaceCoordinator(old, c.Coordinators, "c2", Site{Host: "h6", Rack: "e"}, told...))
}
