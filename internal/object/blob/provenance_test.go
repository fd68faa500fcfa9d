package blob

import (
	"fmt"
	"testing"
	"time"
)

var original = Provenance{ETag: "0x1", Sum: 7}

func (f *fixture) beginImport() error {
	return failure(f.ref.Importing().Put(f.Context(), &Creation{Type: BlockBlob, Body: some()}))
}

func (f *fixture) completeImport(age time.Duration) error {
	return failure(f.ref.CompleteImport(f.Context(), &Completion{From: original, Created: f.in(-2 * age), Modified: f.in(-age)}))
}

func TestRetentionOfAnImportedBlobCountsFromItsOriginalsTime(t *testing.T) {
	f := newFixture(t)
	f.ok(nil, f.beginImport())
	f.ok(nil, f.completeImport(period-time.Minute))
	f.ok(nil, f.retain(retentionOf(period)))
	f.store.Advance(time.Minute - 2*time.Second)
	f.refused(f.delete(), errRetained)
	f.store.Advance(4 * time.Second)
	f.ok(nil, f.delete())
}

func TestOnlyABlobThatIsBeingImportedCanBeMadeOlder(t *testing.T) {
	f := newFixture(t)
	f.ok(f.put(Creation{Type: BlockBlob}))
	f.refused(f.completeImport(period), errCondition)
	f.ok(nil, f.beginImport())
	f.ok(nil, f.completeImport(time.Second))
	f.refused(f.completeImport(period), errCondition)
	f.ok(nil, f.beginImport())
	f.ok(nil, f.retain(retentionOf(period)))
	f.refused(f.completeImport(period), errRetained)
}

func TestAWriteEndsABlobsProvenance(t *testing.T) {
	f := newFixture(t)
	f.ok(nil, f.beginImport())
	if from, ok := f.entries()[0].Imported(); !ok || from != (Provenance{}) {
		t.Errorf("an incomplete blob has %+v, %t", from, ok)
	}
	f.ok(nil, f.completeImport(-time.Hour))
	complete := f.entries()[0]
	if from, ok := complete.Imported(); !ok || from.ETag != original.ETag || from.Sum != original.Sum || complete.Modified > f.in(time.Second) {
		t.Errorf("a blob from the future has %+v, %t, and was modified at %v", from, ok, complete.Modified.Time())
	}
	f.ok(f.ref.SetMetadata(f.Context(), nil, Conditions{}))
	if from, ok := f.entries()[0].Imported(); ok {
		t.Errorf("a blob that has been written since has %+v", from)
	}
}

func TestAnEmptyBlobThatWasImportedIsNoFile(t *testing.T) {
	f := newFixture(t)
	f.ok(f.ref.Importing().Put(t.Context(), &Creation{Type: BlockBlob}))
	f.ok(nil, f.completeImport(0))
	if f.entries()[0].IsFile() {
		t.Error("it passes for one of the Data Lake API's")
	}
}

func TestAnImportedBlobsVersionComesAfterThoseOfEarlierStates(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection.Versioning = true
	f.write("first")
	f.ref.Container.Protection.Versioning = false
	f.ok(nil, f.beginImport())
	f.ok(nil, f.completeImport(period))
	f.ref.Container.Protection.Versioning = true
	f.write("third, and last")
	f.expectHistory(fmt.Sprintf("version5 version%d blob15", len(some().Last)))
}
