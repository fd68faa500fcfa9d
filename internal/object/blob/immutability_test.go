package blob

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const period = 24 * time.Hour

func (f *fixture) in(d time.Duration) Ticks { return TicksOf(f.store.Now().Add(d)) }

func (f *fixture) hold(hold LegalHold) error {
	return f.ref.SetLegalHold(f.Context(), 0, hold, Conditions{})
}

func (f *fixture) setPolicy(until Ticks, locked bool) error {
	return f.ref.SetImmutabilityPolicy(f.Context(), 0, until, locked, Conditions{})
}

// elsewhere returns the fixture as another front-end has it, with a cache of its own.
func (f *fixture) elsewhere() *fixture {
	other := *f
	other.ref.Container.Catalog = catalog.New(catalog.Containers, f.store)
	return &other
}

func (f *fixture) retain(change RetentionChange) error {
	_, err := f.elsewhere().ref.Container.Retain(f.Context(), change)
	return err
}

func retentionOf(d time.Duration) RetentionChange {
	return RetentionChange{Retention: Optional{true, int64(d)}}
}

func (f *fixture) delete() error          { return f.ref.Delete(f.Context(), &Deletion{}) }
func (f *fixture) deleteContainer() error { return f.ref.Container.Delete(f.Context(), Conditions{}) }

func failure[T any](_ T, err error) error { return err }

func some() Body { return Body{Last: []byte("x")} }

// destructive has a use of every command that changes or deletes a blob.
var destructive = map[*partition.Command]struct {
	on  Type
	run func(*fixture) error
}{
	putCommand:    {BlockBlob, func(f *fixture) error { return failure(f.put(Creation{Type: BlockBlob})) }},
	deleteCommand: {BlockBlob, (*fixture).delete},
	deleteIdleCommand: {BlockBlob, func(f *fixture) error {
		return f.ref.call(f.Context(), deleteIdleCommand, &Deletion{}, nil, &deleted{})
	}},
	deleteContainerCommand: {BlockBlob, (*fixture).deleteContainer},
	reviseCommand:          {BlockBlob, func(f *fixture) error { return failure(f.ref.Revise(f.Context(), &Revision{SetHeaders: true})) }},
	setMetadataCommand:     {BlockBlob, func(f *fixture) error { return failure(f.ref.SetMetadata(f.Context(), nil, Conditions{})) }},
	describeCommand:        {BlockBlob, func(f *fixture) error { return failure(f.ref.Describe(f.Context(), nil, Headers{}, Conditions{})) }},
	putBlockCommand:        {BlockBlob, func(f *fixture) error { return f.ref.PutBlock(f.Context(), []byte("a"), some(), Conditions{}) }},
	putBlockListCommand: {BlockBlob, func(f *fixture) error {
		return failure(f.ref.PutBlockList(f.Context(), nil, Attributes{}, Conditions{}))
	}},
	appendToFileCommand: {BlockBlob, func(f *fixture) error {
		return failure(f.ref.AppendToFile(f.Context(), &FileAppend{ThenFlush: true, Body: some()}))
	}},
	flushCommand: {BlockBlob, func(f *fixture) error { return failure(f.ref.Flush(f.Context(), &Flush{})) }},
	copyCommand: {BlockBlob, func(f *fixture) error {
		return failure(f.ref.Copy(f.Context(), Properties{Type: BlockBlob}, nil, Conditions{}))
	}},
	putCopyCommand: {BlockBlob, func(f *fixture) error {
		return failure(f.ref.PutCopy(f.Context(), Properties{Type: BlockBlob}, some(), Conditions{}))
	}},
	putPartedCopyCommand: {BlockBlob, func(f *fixture) error {
		return failure(PutPartedCopy(f.Context(), f.ref, Properties{Type: BlockBlob}, some(), []Part{{Range{0, 1}, []byte("a")}}, Conditions{}))
	}},
	importBlockListCommand: {BlockBlob, func(f *fixture) error {
		return failure(NewTransfer().ImportBlockList(f.Context(), f.ref, nil, Attributes{}, Conditions{}))
	}},
	commitAssemblyCommand: {BlockBlob, func(f *fixture) error {
		return failure(assembleInSteps(f.Context(), f.ref, &putBlockListArgs{}, ""))
	}},
	commitTransferCommand: {BlockBlob, func(f *fixture) error {
		return failure(NewTransfer().Commit(f.Context(), f.ref, Properties{Type: BlockBlob}, Conditions{}))
	}},
	appendCommand: {AppendBlob, func(f *fixture) error { return failure(f.ref.Append(f.Context(), &Appendix{Body: some()})) }},
	sealCommand:   {AppendBlob, func(f *fixture) error { return failure(f.ref.Seal(f.Context(), Optional{}, Conditions{})) }},
	putPagesCommand: {PageBlob, func(f *fixture) error {
		return failure(f.ref.PutPages(f.Context(), &PageWrite{Range: Range{0, PageBytes}}))
	}},
}

func TestEveryWriteIsKnownToBeDestructiveOrNot(t *testing.T) {
	harmless := []*partition.Command{
		uploadCommand, abandonCommand, receivePartCommand, assembleCommand, importBlockCommand, abortTransferCommand, undeleteCommand, snapshotCommand, notePartialCommand, noteAbsenceCommand, advanceSweepCommand,
		setTagsCommand, setTierCommand, coolCommand, leaseCommand, lockCommand, lockPastCommand, claimCommand, unlockCommand, putRenameCommand, dropRenameCommand, takeRenameCommand, restoreRenameCommand, suspendRenameCommand, replaceableCommand,
		setContainerMetadataCommand, setContainerAccessCommand, leaseContainerCommand, beginBuildCommand, finishBuildCommand, turnCommand, packCommand,
	}
	testedBelow := []*partition.Command{purgeCommand, setLegalHoldCommand, setPolicyCommand, retainCommand, completeImportCommand}
	harmless = slices.AppendSeq(harmless, maps.Values(groupCommands)) // They only run the others.
	for _, c := range Commands() {
		if _, listed := destructive[c]; c.Effect != partition.Reads && !listed && !slices.Contains(harmless, c) && !slices.Contains(testedBelow, c) {
			t.Errorf("nothing says whether %s may be done to an immutable blob", c.Name)
		}
	}
}

func TestNothingChangesAnImmutableBlobUntilItIsFreed(t *testing.T) {
	for name, way := range map[string]struct {
		protect, free func(*fixture) error
		refusal       error
	}{
		"hold":      {func(f *fixture) error { return f.hold(Held) }, func(f *fixture) error { return f.hold(Released) }, errHeld},
		"policy":    {func(f *fixture) error { return f.setPolicy(f.in(period), false) }, func(f *fixture) error { return f.setPolicy(0, false) }, errRetained},
		"retention": {func(f *fixture) error { return f.retain(retentionOf(period)) }, func(f *fixture) error { f.store.Advance(time.Minute); return nil }, errRetained},
	} {
		for command, use := range destructive {
			t.Run(name+"/"+command.Name, func(t *testing.T) {
				f := newFixture(t)
				f.ref.Container.Protection.KeepBlobs = keep
				f.ok(f.put(Creation{Type: use.on, Size: map[Type]int64{PageBlob: PageBytes}[use.on]}))
				f.ok(nil, way.protect(f))
				f.store.Advance(period - time.Minute)
				before := f.entries()[0].Properties
				f.refused(use.run(f), way.refusal)
				if after := f.entries(); len(after) != 1 || after[0].Modified != before.Modified || after[0].Deleted != 0 {
					t.Errorf("the blob was %+v, and is %+v", before, after)
				}
				f.refused(failure(f.ref.Movable(t.Context(), MoveOptions{})), way.refusal)
				f.ok(nil, way.free(f))
				f.ok(nil, use.run(f))
			})
		}
	}
}

func TestAnOverwriteLeavesAnImmutableVersion(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection.Versioning = true
	first := f.version(f.write("a").Version)
	f.ok(nil, f.hold(Held))
	f.refused(f.delete(), errHeld)
	f.write("bb")
	f.ok(nil, f.delete())
	f.refused(first.Delete(t.Context(), &Deletion{}), errHeld)
	f.refused(f.deleteContainer(), errHeld)
	f.store.Advance(period)
	_, deleted, err := f.ref.Container.Sweep(t.Context(), Rule{VersionAge: time.Hour}, nil)
	f.ok(nil, err)
	if deleted != 1 {
		t.Errorf("the rule deleted %d versions", deleted)
	}
	f.expectHistory("version1")
	f.ok(nil, first.SetLegalHold(t.Context(), 0, Released, Conditions{}))
	f.ok(nil, first.Delete(t.Context(), &Deletion{}))
}

func TestASnapshotIsProtectedApartFromItsBlob(t *testing.T) {
	f := newFixture(t)
	f.write("a")
	f.ok(nil, f.hold(Held))
	f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: OnlySnapshots}))
	taken, err := f.ref.Snapshot(t.Context(), nil, Conditions{})
	f.ok(nil, err)
	f.ok(nil, f.hold(Released))
	f.ok(nil, f.ref.SetLegalHold(t.Context(), taken.Snapshot, Held, Conditions{}))
	for _, d := range []Deletion{{Snapshot: taken.Snapshot}, {Snapshot: taken.Snapshot, Sweep: OnlySnapshots}, {Sweep: OnlySnapshots}, {Sweep: WithSnapshots}} {
		f.refused(f.ref.Delete(t.Context(), &d), errHeld)
	}
	f.refused(f.deleteContainer(), errHeld)
	f.expectHistory("snapshot1 blob1")
}

func TestRetentionCoversVersioningAndPermanentDeletes(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{Versioning: true, KeepBlobs: 2 * period, PermanentDelete: true}
	first := f.version(f.write("a").Version)
	f.write("bb")
	f.ok(nil, first.Delete(t.Context(), &Deletion{}))
	f.ok(nil, f.retain(retentionOf(period)))
	f.refused(first.Purge(t.Context(), 0, Conditions{}), errRetained)
	f.refused(failure(f.put(Creation{Type: BlockBlob})), errRetained)
	f.refused(failure(f.ref.Snapshot(t.Context(), nil, Conditions{})), errRetained)
	f.store.Advance(period)
	f.ok(nil, first.Purge(t.Context(), 0, Conditions{}))
}

func TestEachAppendStartsTheRetentionAgain(t *testing.T) {
	f := newFixture(t)
	f.ok(nil, f.retain(RetentionChange{Retention: Optional{true, int64(period)}, AllowAppends: Optional{true, 1}}))
	f.ok(f.put(Creation{Type: AppendBlob}))
	f.store.Advance(period / 2)
	f.ok(f.ref.Append(t.Context(), &Appendix{Body: some()}))
	f.store.Advance(period - time.Minute)
	f.refused(f.delete(), errRetained)
	f.refused(failure(f.put(Creation{Type: AppendBlob})), errRetained)
	f.refused(failure(f.ref.SetMetadata(t.Context(), nil, Conditions{})), errRetained)
	f.ok(nil, f.hold(Held))
	f.refused(failure(f.ref.Append(t.Context(), &Appendix{Body: some()})), errHeld)
	f.expectContent("x")
}

func TestWhatIsLockedCanOnlyGrow(t *testing.T) {
	f := newFixture(t)
	f.write("a")
	until := f.in(period)
	f.refused(f.setPolicy(f.in(-time.Second), false), errPolicyInPast)
	f.ok(nil, f.setPolicy(until, true))
	f.ok(nil, f.setPolicy(until, true))
	f.refused(f.setPolicy(until-1, true), errPolicyWeakened)
	f.refused(f.setPolicy(until+1, false), errPolicyWeakened)
	f.refused(f.setPolicy(0, false), errPolicyLocked)
	f.ok(nil, f.setPolicy(f.in(2*period), true))
	f.store.Advance(2*period - time.Minute)
	f.refused(f.delete(), errRetained)
	f.store.Advance(2 * time.Minute)
	f.refused(failure(f.ref.SetMetadata(t.Context(), nil, Conditions{})), errRetained)
	f.ok(nil, f.delete())

	f.refused(f.retain(RetentionChange{Lock: true}), errNoRetention)
	f.ok(nil, f.retain(retentionOf(2*period)))
	f.ok(nil, f.retain(RetentionChange{Retention: Optional{true, int64(period)}, Lock: true}))
	for _, weaker := range []RetentionChange{retentionOf(0), retentionOf(period - 1), {AllowAppends: Optional{true, 1}}} {
		f.refused(f.retain(weaker), errRetentionLocked)
	}
	f.ok(nil, f.retain(retentionOf(2*period)))
	f.refused(f.retain(retentionOf(period)), errRetentionLocked)
}

func TestAWrongCalendarEndsNoPeriodEarly(t *testing.T) {
	const wrong = 10 * period
	for name, protect := range map[string]func(f *fixture, until Ticks) error{
		"policy":    func(f *fixture, until Ticks) error { return f.setPolicy(until, true) },
		"retention": func(f *fixture, _ Ticks) error { return f.retain(retentionOf(wrong + period)) },
	} {
		t.Run(name+" and a step forward", func(t *testing.T) {
			f := newFixture(t)
			f.write("a")
			f.ok(nil, protect(f, f.in(wrong+period)))
			f.store.StepCalendar(2 * wrong)
			f.refused(f.delete(), errRetained)
			_ = protect(f, f.in(time.Second)) // A later date must not bring the end in run time forward.
			f.store.Advance(wrong)
			f.refused(f.delete(), errRetained)
		})
		t.Run(name+" that was set by a calendar that was ahead", func(t *testing.T) {
			f := newFixture(t)
			f.write("a")
			until := f.in(wrong + period)
			f.store.StepCalendar(wrong)
			f.ok(nil, protect(f, until))
			f.store.ClockUncertainty.Store(int64(-wrong)) // The machines' clocks have been corrected.
			f.store.Advance(wrong)
			f.refused(f.delete(), errRetained)
			f.store.Advance(period + time.Minute)
			f.ok(nil, f.delete())
		})
	}
}

func TestACopyDoesNotInheritImmutability(t *testing.T) {
	f := newFixture(t)
	f.ok(f.ref.MakingImmutable(Immutability{Hold: Held, Until: f.in(period)}).Put(t.Context(), &Creation{Type: BlockBlob, Body: some()}))
	f.refused(f.delete(), errHeld)
	source, err := f.ref.Locate(t.Context(), 0, Conditions{})
	f.ok(nil, err)
	f.ref.Name = "copy"
	f.ok(f.ref.Copy(t.Context(), source.Properties, source.Pieces, Conditions{}))
	f.ok(nil, f.delete())
}

// The protection comes before each of the delete's commands in turn. One of the two must fail.
func TestAContainersDeleteNeverOvertakesAProtection(t *testing.T) {
	for name, protect := range map[string]func(*fixture) error{
		"first hold": func(f *fixture) error { return f.hold(Held) },
		"later hold": func(f *fixture) error { return f.hold(Held) },
		"retention":  func(f *fixture) error { return f.retain(retentionOf(period)) },
	} {
		for turn, raced := 0, true; raced; turn++ {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.write("a")
				f.store.Split([]byte("account/blob/scans/1/a"))
				if name == "later hold" {
					f.ok(nil, cmp.Or(f.hold(Held), f.hold(Released)))
				}
				var protectErr error
				commands := 0
				f.store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
					if commands++; commands == turn+1 {
						protectErr = protect(f)
					}
					return run()
				}
				deleteErr := f.elsewhere().deleteContainer()
				raced = commands > turn
				if raced && (protectErr == nil) == (deleteErr == nil) {
					t.Errorf("%s, before command %d: it gave %v, and the delete %v", name, turn, protectErr, deleteErr)
				}
				if raced && protectErr == nil {
					f.expectContent("a")
				}
			})
		}
	}
}

func TestTheDeleteOfAGuardedContainerLooksAtEveryRange(t *testing.T) {
	f := newFixture(t)
	const blobs = maxListedRows + 20
	for i := range blobs {
		f.ref.Name = fmt.Sprintf("%06d", i)
		f.ok(f.put(Creation{Type: BlockBlob}))
	}
	f.store.Split([]byte("account/blob/scans/1/000010"))
	f.ok(nil, f.hold(Held))
	f.refused(f.deleteContainer(), errHeld)
	f.ok(nil, f.hold(Released))
	entry, err := f.ref.Container.Catalog.Get(t.Context(), "account", "scans")
	f.ok(nil, err)
	all := keys.Prefixed([]byte("account/blob/scans/1/"))
	f.refused(inspectionLimit(blobs-1).admitDelete(t.Context(), f.store, entry, all), errTooManyToInspect)
	f.ok(nil, inspectionLimit(blobs).admitDelete(t.Context(), f.store, entry, all))
	f.ok(nil, f.deleteContainer())
}

func TestARestoreMovesTheEndOfAPolicy(t *testing.T) {
	f := newFixture(t)
	f.write("a")
	f.ok(nil, f.setPolicy(f.in(period), true))
	f.ok(nil, f.store.Rewrite(10*period, func(key []byte, row partition.Row, shift time.Duration) (_ []byte, _ partition.Row, err error) {
		if bytes.HasPrefix(key, []byte("account/blob/")) {
			row.Value, err = ShiftTimers(key, row, shift)
		}
		return key, row, err
	}))
	f.store.StepCalendar(2 * period)
	f.refused(f.delete(), errRetained)
	f.store.Advance(period + time.Minute)
	f.ok(nil, f.delete())
}

func TestImmutabilityIsStoredAsItWas(t *testing.T) {
	stored := encode(&Immutability{Held, 2, true, 3})
	stored = appendEncoded(stored, &ContainerPolicy{true, 4, true, false, TagIndex{Indexed, 5}})
	if want := []byte{1, 2, 1, 3, 1, 4, 1, 0, 2, 5}; !slices.Equal(stored, want) {
		t.Errorf("the bytes are %v, want %v", stored, want)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		p := Properties{Type: Type(1 + random.IntN(3)), Size: random.Int64(), modifiedOffset: Ticks(random.IntN(3) - 1)}
		p.Immutability.Hold = LegalHold(random.IntN(3))
		if random.IntN(2) == 0 {
			p.Immutability = Immutability{p.Immutability.Hold, Ticks(1 + random.Int64N(1<<62)), random.IntN(2) == 0, Ticks(random.Int64())}
		}
		var decoded Properties
		if _, err := decode(encode(&p), &decoded); err != nil || decoded.Immutability != p.Immutability || !slices.Equal(encode(&decoded), encode(&p)) {
			t.Fatalf("%+v came back as %+v: %v", p, decoded, err)
		}
	}
}
