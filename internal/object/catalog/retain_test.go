package catalog

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/test/must"
)

const keep = time.Hour

var markSoftly = EntryCommand(0, "mark-softly", partition.Deletes, func(_ partition.Tx, e *Entry, _ []byte) ([]byte, error) {
	e.Deleting, e.Keep = true, keep
	return nil, nil
})

func deleteSoftly(t *testing.T, store *objecttest.Store) error {
	_, _, err := New(Tables, store).Run(t.Context(), "acct", "Rows", markSoftly, nil)
	return err
}

func restoreFirst(t *testing.T, store *objecttest.Store) string {
	_, err := New(Tables, store).Restore(t.Context(), "acct", "Rows", 1)
	return describe(err)
}

func expectEach(t *testing.T, cached []*Catalog, want string) {
	t.Helper()
	for i, p := range partitions {
		if got := use(t, cached[i], "Rows", p); got != want {
			t.Errorf("partition %s: got %s, want %s", p, got, want)
		}
	}
}

func TestASoftDeleteHidesAllAndLosesNothingWhereverItIsInterrupted(t *testing.T) {
	for step := 1; step <= commitStep; step++ {
		for _, applied := range []bool{false, true} {
			t.Run(fmt.Sprintf("step %d applied=%t", step, applied), func(t *testing.T) {
				store, cached, _ := spreadTable(t)
				failAt(store, step, applied)
				if _ = deleteSoftly(t, store); !takesEffect(step, applied) {
					store.Advance(closureLife)
					expectEach(t, cached, "true")
					must.Succeed(t, deleteSoftly(t, store))
				}
				must.Succeed(t, New(Tables, store).ResumeDeletes(t.Context(), "acct"))
				expectEach(t, cached, "TableNotFound")
				if got := restoreFirst(t, store); got != "" {
					t.Fatal(got)
				}
				expectEach(t, cached, "true")
			})
		}
	}
}

// A restored name has its old generation, so that cannot tell one delete from the next.
func TestALateStepOfOneDeleteDoesNotEndTheNext(t *testing.T) {
	store, cached, _ := spreadTable(t)
	var lateCommit func() ([]byte, error)
	store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command == markSoftly {
			lateCommit = run
		}
		return run()
	}
	must.Succeed(t, deleteSoftly(t, store))
	restoreFirst(t, store)
	expectEach(t, cached, "true")

	failAt(store, 2, false)
	_ = deleteSoftly(t, store) // It is left closed, with no range told.
	must.Get(lateCommit())
	must.Get(New(Tables, store).Get(t.Context(), "acct", "Rows"))
	expectEach(t, cached, "true")
	must.Succeed(t, deleteSoftly(t, store))
	expectEach(t, cached, "TableNotFound")
}

func TestARetainedNameIsFreeAndGoesWhenItsTimeIsUp(t *testing.T) {
	store, cached, prefix := spreadTable(t)
	c := New(Tables, store)
	must.Succeed(t, deleteSoftly(t, store))
	must.Get(c.Create(t.Context(), "acct", Entry{Name: "Rows"}))
	expectEach(t, cached, "false")
	if got := restoreFirst(t, store); got != "TableAlreadyExists" {
		t.Errorf("restoring over a table gave %q", got)
	}
	live, _, _ := c.List(t.Context(), "acct", "", "", 10)
	all, _, _ := c.ListAll(t.Context(), "acct", "", "", 10)
	if len(live) != 1 || len(all) != 2 || !all[1].Retained {
		t.Errorf("listed %+v, and with the deleted ones %+v", live, all)
	}

	must.Succeed(t, c.Delete(t.Context(), "acct", "Rows"))
	store.Advance(keep)
	must.Succeed(t, store.Collect(Expire, func() bool { return false }))
	if got := restoreFirst(t, store); got != "TableNotFound" {
		t.Errorf("restoring what is being discarded gave %q", got)
	}
	must.Succeed(t, c.ResumeDeletes(t.Context(), "acct"))
	if all, _, _ := c.ListAll(t.Context(), "acct", "", "", 10); len(all)+store.Count(string(prefix)) != 0 {
		t.Errorf("%d entries and %d rows are left", len(all), store.Count(string(prefix)))
	}
}
