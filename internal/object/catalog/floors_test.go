package catalog

import (
	"errors"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/known"
	"strake/test/must"
)

// The catalog's range has lost its last write to a forced seal, and the table's have kept the floor that followed it.
func TestATableIsServedThoughItsFloorHasOutlivedTheCatalogsVersion(t *testing.T) {
	store, cached, prefix := spreadTable(t)
	place := must.Get(cached[0].Refresh(t.Context(), "acct", "Rows"))
	must.Succeed(t, RaiseFloor(t.Context(), store, partition.Guard{Scope: place.scope, Version: place.version.Load() + 1}, keys.Prefixed(prefix)))
	var symptom error
	if got := use(t, cached[0], "Rows", "a"); got == describe(rpc.Errorf(rpc.Unavailable, "")) {
		symptom = errors.New("the table is unavailable")
	} else if got != "true" {
		t.Error(got)
	}
	known.Bug(t, "forgotten-names", symptom)

	must.Get(cached[0].Create(t.Context(), "acct", Entry{Name: "Other"}))
	expectEach(t, cached, "true")
}
