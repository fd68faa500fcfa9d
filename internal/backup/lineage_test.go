package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/test/must"
)

// leadOn begins a term on the stored state.
func leadOn(t *testing.T, stored *coordinatortest.Memory, run coordinator.RunID) Cluster {
	endpoint, term := rpc.NewEndpoint("leader", rpctest.NewNetwork().Host("leader"), nil), stored.Begin(t.Context())
	register := NewRegisterService(endpoint).Standby()
	must.Succeed(t, stored.Load(register))
	register.Lead(term)
	coordinator.AskRun.Serve(endpoint, func(context.Context, rpc.None) (coordinator.RunID, error) { return run, nil })
	return Cluster{Workers: Workers{Endpoint: endpoint}, Leader: endpoint.Peer("leader")}
}

func newCluster(t *testing.T) Cluster { return leadOn(t, new(coordinatortest.Memory), 1) }

// backUpEach makes backup n from the clusters at index n. Several have yet to part: one is a later copy of the other.
func backUpEach(t *testing.T, a *Archive, makers ...[]Cluster) {
	for n, clusters := range makers {
		m := manifest{Origin: live}
		for _, c := range clusters {
			m.Lineage = must.Get(c.lineageIn(t.Context(), a, backupID(n)))
		}
		backUpFrom(t, a, n, m)
	}
}

func TestACopyWithTheSameOriginHasItsBackupsCountedApart(t *testing.T) {
	for keep, want := range map[int][]ID{1: {backupID(2), backupID(1), backupID(0)}, 2: {backupID(0)}, 3: {}, 4: {}} {
		a, original, copied := newArchive(t), newCluster(t), newCluster(t)
		both := []Cluster{original, copied}
		backUpEach(t, a, both, both, both[1:], both[:1], both[1:])
		if pruned := must.Get(a.Prune(t.Context(), keep, nil)).Backups; !slices.Equal(pruned, want) {
			t.Errorf("with %d to keep, %v were pruned", keep, pruned)
		}
	}
}

// The original has made none since it was copied, so all is as if it had restarted and made the copy's.
func TestACopyDoesNotPushOutTheLastBackupOfAnOriginalThatHasMadeNoneSince(t *testing.T) {
	a, stored := newArchive(t), new(coordinatortest.Memory)
	original := []Cluster{leadOn(t, stored, 1)}
	backUpEach(t, a, original, original)
	copied := leadOn(t, stored, 2)
	for n := 2; n < 4; n++ {
		backUpFrom(t, a, n, manifest{Origin: live, Lineage: must.Get(copied.lineageIn(t.Context(), a, backupID(n)))})
	}
	pruned := must.Get(a.Prune(t.Context(), 1, nil))
	if !slices.Equal(pruned.Backups, []ID{backupID(2), backupID(0)}) || !slices.Equal(pruned.BeforeStop, []ID{backupID(1)}) {
		t.Errorf("the original's last backup is the second, and the prune says %+v", pruned)
	}
	if pruned := must.Get(a.Prune(t.Context(), 1, []ID{backupID(1)})).Backups; !slices.Equal(pruned, []ID{backupID(1)}) {
		t.Errorf("by its ID, %v were pruned", pruned)
	}
}

func TestTheLastSoundBackupBeforeAFullStopStays(t *testing.T) {
	a := newArchive(t)
	for n, run := range []coordinator.RunID{1, 1, 2} {
		backUpFrom(t, a, n, manifest{Lineage: lineage{Run: run}}, stream.Extent{ID: stream.ExtentID(n + 1)})
	}
	flipBit(t, a, extentFile{ID: 2, CopiedBy: backupID(1)}.name())
	if pruned := must.Get(a.Prune(t.Context(), 1, nil)).Backups; len(pruned) > 0 {
		t.Errorf("%v were pruned, and the first is the last of its run that is sound", pruned)
	}
}

func TestASoundBackupOfACopyDoesNotStandInForADamagedOneOfTheOriginal(t *testing.T) {
	remove := func(t *testing.T, a *Archive, name string) { must.Succeed(t, a.place.Remove(t.Context(), name)) }
	file, mark := extentFile{ID: 1, CopiedBy: backupID(1)}.name(), listing{ID: backupID(1)}.markName()
	for story, tc := range map[string]struct {
		harm func(*testing.T, *Archive, string)
		name string
	}{
		"a file is damaged": {flipBit, file}, "a file is missing": {remove, file},
		"its mark is damaged": {flipBit, mark}, "it is unfinished": {remove, mark},
	} {
		a, original, copied := newArchive(t), newCluster(t), newCluster(t)
		both := []Cluster{original, copied}
		backUpEach(t, a, both)
		for n, c := range both {
			m := manifest{Origin: live, Lineage: must.Get(c.lineageIn(t.Context(), a, backupID(n+1)))}
			backUpFrom(t, a, n+1, m, stream.Extent{ID: stream.ExtentID(n + 1)})
		}
		tc.harm(t, a, tc.name)
		if pruned := must.Get(a.Prune(t.Context(), 1, nil)).Backups; len(pruned) > 0 {
			t.Errorf("%s: %v were pruned, and the first is the original's last that is sound", story, pruned)
		}
	}
}

func TestACopyAtOtherAddressesKeepsNoneOfTheOriginalsBackups(t *testing.T) {
	a, original, copied := newArchive(t), newCluster(t), newCluster(t)
	both := []Cluster{original, copied}
	backUpEach(t, a, both, both, both[:1], both[:1])
	elsewhere := origin{Incarnation: live.Incarnation, Coordinators: []string{"elsewhere"}}
	backUpFrom(t, a, 4, manifest{Origin: elsewhere, Lineage: must.Get(copied.lineageIn(t.Context(), a, backupID(4)))})
	if pruned := must.Get(a.Prune(t.Context(), 2, nil)).Backups; !slices.Equal(pruned, []ID{backupID(1), backupID(0)}) {
		t.Errorf("%v were pruned", pruned)
	}
}

func TestARestoreTakesNoBackupOfACopyWithTheSameOriginUnasked(t *testing.T) {
	a, ctx, original, copied := newArchive(t), t.Context(), newCluster(t), newCluster(t)
	both := []Cluster{original, copied}
	backUpEach(t, a, both, both[:1], both[1:])
	if id, err := a.choose(ctx, live, must.Get(original.lineageIn(ctx, a, "")), false); err == nil {
		t.Errorf("the original's table would come from %s", id)
	}
	if id, err := a.choose(ctx, staging, lineage{}, true); err == nil {
		t.Errorf("everything would come from %s", id)
	}
	if id, err := a.choose(ctx, live, must.Get(copied.lineageIn(ctx, a, "")), false); id != backupID(2) || err != nil {
		t.Errorf("the copy's table would come from %s: %v", id, err)
	}
}

func TestAClusterForgetsOnlyBackupsThatThePlaceNoLongerHas(t *testing.T) {
	const attempts = 200
	a, ctx, stored := newArchive(t), t.Context(), new(coordinatortest.Memory)
	elsewhere := newArchive(t)
	elsewhere.id = "elsewhere"
	backUpEach(t, a, []Cluster{leadOn(t, stored, 1)})
	c := leadOn(t, stored, 1)
	attempt := func(n int) ID { return backupID(1) + ID(fmt.Sprintf("%03d", n)) }
	var last lineage
	for n := range attempts {
		last = must.Get(c.lineageIn(ctx, a, attempt(n)))
		must.Get(c.lineageIn(ctx, elsewhere, attempt(n)))
	}
	if !last.includes(lineage{Own: backupID(0)}) || !last.includes(lineage{Own: attempt(attempts - 2)}) || len(last.Begun) > attempts/2 {
		t.Errorf("it remembers %v", last.Begun)
	}
}
