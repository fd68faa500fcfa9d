package guards

import (
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/server/records"
	"strake/internal/wire"
)

func TestAMergeKeepsTheStrictestOfEachRoot(t *testing.T) {
	merged, manifests, err := records.MergeCheckpoints([][]byte{
		wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat, Logged: 9, Clock: 100, MinVersions: map[string]uint64{"a": 3, "b": 1}}),
		wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat, Logged: 4, Clock: 200, NextExpiry: 50, MinVersions: map[string]uint64{"b": 2}}),
	})
	if err != nil || len(manifests) != 2 || merged.Logged != 9 || merged.Clock != 200 || merged.NextExpiry != 50 {
		t.Errorf("got %+v, %v", merged, err)
	}
	for guard, want := range map[partition.Guard]bool{{}: true, {Scope: "a", Version: 2}: false, {Scope: "b", Version: 1}: false, {Scope: "b", Version: 2}: true} {
		if got := newScopeVersions(merged.MinVersions).admits(guard); got != want {
			t.Errorf("%+v: admitted %t, want %t", guard, got, want)
		}
	}
	if _, _, err := records.MergeCheckpoints([][]byte{wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat + 1})}); err == nil {
		t.Error("a root from a later version was accepted")
	}
}

func TestARequestThatHasPassedIsCheckedAgainAfterEveryKindOfRise(t *testing.T) {
	const scope = "acme/table"
	for name, rise := range map[string]func(*MinVersions){
		"its scope's minimum": func(v *MinVersions) { v.ApplyLocked(partition.Guard{Scope: scope, Version: 8}, "") },
		"its credential's":    func(v *MinVersions) { v.ApplyLocked(partition.Guard{Scope: "key", Version: 8}, "") },
		"the base":            func(v *MinVersions) { v.RaiseBaseLocked(8, 0) },
		"a checkpoint's":      func(v *MinVersions) { v.RestoreLocked(&records.Checkpoint{MinVersions: map[string]uint64{scope: 8}}) },
	} {
		v, passed := New(1), new(Passed)
		request := &partition.Request{Key: []byte(scope + "/t/1"), Guard: partition.Guard{Scope: scope, Version: 7}, Credentials: []partition.Guard{{Scope: "key", Version: 7}}}
		if err := v.Check(request, false, passed); err != nil {
			t.Fatal(err)
		}
		rise(v)
		for range 2 {
			if v.Check(request, false, passed) == nil {
				t.Errorf("it passes after %s has risen", name)
			}
		}
	}
}
