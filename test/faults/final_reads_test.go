package faults

import (
	"net/http"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestAReadAfterA500IsFinalThoughOnlyTwoRacksAreUp(t *testing.T) {
	c := startCluster(t, 3)
	c.JSON(nil, "balancer", "off")
	owner := c.Status().Ranges[0].Owner
	must.Get(c.Clients().Tables.CreateTable(t.Context(), "parcels", nil))
	table := c.ClientsVia(owner, cluster.NoRetries).Tables.NewClient("parcels")
	must.Get(table.UpsertEntity(t.Context(), parcel("loaded"), nil))
	frozen := slices.DeleteFunc(c.IDs(admin.Extent), func(id string) bool { return id == owner })[0]

	c.Pause(frozen)
	if status := statusOf(table.UpsertEntity(t.Context(), parcel("delivered"), nil)); status < http.StatusInternalServerError {
		t.Fatalf("with two racks up, a write got %d", status)
	}
	var first, last string
	c.Await("a read with two racks up", func() (err error) {
		first, err = readParcel(t, table)
		return err
	})
	c.Resume(frozen)
	c.AwaitHealthy()
	c.Await("a read with three", func() (err error) {
		last, err = readParcel(t, table)
		return err
	})
	if first != last {
		t.Errorf("after the write had failed the parcel was %s, and now it is %s", first, last)
	}
}
