package catalog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/must"
)

func TestADeleteThatFailsDestroysNoLaterWrite(t *testing.T) {
	for step := 1; step <= commitStep; step++ {
		for _, applied := range []bool{false, true} {
			if takesEffect(step, applied) {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				store, cached, _ := spreadTable(t)
				failAt(store, step, applied)
				if err := New(Tables, store).Delete(t.Context(), "acct", "Rows"); err == nil {
					t.Fatalf("step %d: an interrupted delete succeeded", step)
				}
				if got := use(t, cached[2], "Rows", "zafter"); got != "false" {
					t.Fatalf("step %d applied=%t: a later write: %s", step, applied, got)
				}
				must.Succeed(t, New(Tables, store).ResumeDeletes(t.Context(), "acct"))
				if got := use(t, New(Tables, store), "Rows", "zafter"); got != "true" {
					t.Fatalf("step %d applied=%t: its row: %s", step, applied, got)
				}
				expectEach(t, cached, "true")
			})
		}
	}
}

// The deleter stalls for longer than others wait. It must then shut them out again.
func TestADeleteThatWasCalledOffBeginsAgain(t *testing.T) {
	store, cached, _ := spreadTable(t)
	n := 0
	store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if n++; n == commitStep {
			store.Advance(closureLife)
			expectEach(t, cached, "true")
		}
		return run()
	}
	must.Succeed(t, deleteSoftly(t, store))
	expectEach(t, cached, "TableNotFound")
}

func TestADeleteHeedsWhatChangedWhileItWasUnderWay(t *testing.T) {
	store, cached, _ := spreadTable(t)
	var leased bool
	conditional := EntryCommand(0, "conditional", partition.Deletes, func(_ partition.Tx, e *Entry, _ []byte) ([]byte, error) {
		if e.Deleting = true; leased {
			return nil, &partition.Refusal{Code: "LeaseIdMissing"}
		}
		return nil, nil
	})
	store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		leased = leased || command == evict
		return run()
	}
	if _, _, err := New(Tables, store).Run(t.Context(), "acct", "Rows", conditional, nil); describe(err) != "LeaseIdMissing" {
		t.Fatal(err)
	}
	expectEach(t, cached, "true")
}

// slowTable makes the table Rows with that many ranges, each of which takes that long to visit.
func slowTable(t *testing.T, ranges int, visit time.Duration) (objecttest.Mapped, []byte) {
	store, _, prefix := spreadTable(t)
	for i := range ranges {
		store.Split(keys.AppendEscaped(prefix, fmt.Sprintf("b%05d", ranges-i)))
	}
	store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command == evict {
			time.Sleep(visit)
		}
		return run()
	}
	return objecttest.Mapped{Store: store}, prefix
}

func TestATableOfManyRangesIsDeletedByOneRequestWhileItIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, prefix := slowTable(t, 700, 100*time.Millisecond)
		go func() {
			for writer := New(Tables, store); use(t, writer, "Rows", "a") == "true"; {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		began := time.Now()
		must.Succeed(t, New(Tables, store).Delete(t.Context(), "acct", "Rows"))
		if took := time.Since(began); took > closeTime || store.Count(string(prefix)) != 0 {
			t.Errorf("it took %v, and left %d rows", took, store.Count(string(prefix)))
		}
	})
}

func TestADeleteThatRunsOutOfTimeGoesOnFromThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := slowTable(t, 4*rangesAtOnce, closeTime/2-time.Millisecond)
		if err := New(Tables, store).Delete(t.Context(), "acct", "Rows"); rpc.CodeOf(err) != rpc.Unavailable {
			t.Fatalf("the first attempt: %v", err)
		}
		must.Succeed(t, New(Tables, store).Delete(t.Context(), "acct", "Rows"))
	})
}
