package faults

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/nemesis"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

func parcel(state string) []byte {
	return fmt.Appendf(nil, `{"PartitionKey":"depot","RowKey":"parcel","State":%q}`, state)
}

func readParcel(t *testing.T, table *aztables.Client) (state string, err error) {
	got, err := table.GetEntity(t.Context(), "depot", "parcel", nil)
	var row struct{ State string }
	if err == nil {
		err = json.Unmarshal(got.Value, &row)
	}
	return row.State, err
}

// The owner is first cut off, so that writes are certainly pending when it stops. They may be waiting for
// their witnesses, and not be in the log. The next test makes sure of an append.
func TestStalledOwner(t *testing.T) {
	const stall = 30 * time.Second
	c := startCluster(t, 4)
	tr := begin(t, c, 5, nemesis.Pause)
	c.JSON(nil, "balancer", "off")
	_, err := c.Clients().Tables.CreateTable(t.Context(), "parcels", nil)
	must.Succeed(t, err)
	before := c.Locate("table", "parcels", "depot")
	other := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == before.Owner })[0]
	atOwner := c.ClientsVia(before.Owner, cluster.NoRetries).Tables.NewClient("parcels")
	elsewhere := c.ClientsVia(other, cluster.NoRetries).Tables.NewClient("parcels")
	var etag azcore.ETag
	c.Await("the first write", func() error {
		written, err := atOwner.UpsertEntity(t.Context(), parcel("old"), nil)
		etag = written.ETag
		return err
	})

	harmed := make(chan error, 2)
	harm := func(kind nemesis.Kind, hold time.Duration) {
		go func() {
			harmed <- tr.Nemesis.Inject(t.Context(), nemesis.Fault{Kind: kind, Target: nemesis.NodeNamed(before.Owner), Hold: hold})
		}()
	}
	cutAt := time.Now()
	harm(nemesis.Cut, stall/2)
	pending := writeUntilOneHangs(t, atOwner, etag, "pending")
	harm(nemesis.Pause, stall)

	c.Await("a new owner to take a write", func() error {
		_, err := elsewhere.UpsertEntity(t.Context(), parcel("new"), nil)
		return err
	})
	took := time.Since(cutAt)
	if margin.Note(t, "the time until the range was served", took, check.MaxGap); took > check.MaxGap {
		t.Errorf("the range was served again only after %s", took)
	}
	after := c.Locate("table", "parcels", "depot")
	if after.Owner == before.Owner || after.Epoch <= before.Epoch {
		t.Errorf("the range went from %+v to %+v", before, after)
	}

	// These wait in the stalled process's sockets, and are the first that it sees.
	const readers = 16
	reads := make(chan string, readers)
	for range readers {
		go func() {
			state, _ := readParcel(t, atOwner)
			reads <- state
		}()
	}
	must.Succeed(t, <-harmed)
	must.Succeed(t, <-harmed)
	for range readers {
		if state := <-reads; state != "new" && state != "" {
			t.Errorf("on waking, the old owner's node answered %q", state)
		}
	}
	t.Logf("the pending write was answered with %d", <-pending)
	must.Succeed(t, tr.Nemesis.AwaitMended(t.Context()))

	// One more takeover replays whatever the extent nodes took.
	tr.play(nemesis.Fault{Kind: nemesis.Kill, Target: nemesis.NodeNamed(after.Owner), Hold: time.Second})
	if state, err := readParcel(t, c.ClientsVia(before.Owner, cluster.QuickRetries).Tables.NewClient("parcels")); state != "new" {
		t.Errorf("in the end the row is %q (%v)", state, err)
	}
}

// The owner's links lose only large packets. So its write hears the witnesses and is logged, and the append arrives when it wakes.
func TestAnAppendOfAStalledOwnerArrivesAfterATakeover(t *testing.T) {
	c := startCluster(t, 4)
	owner, other := openDepot(t, c)
	atOwner, elsewhere := depotVia(c, owner).table, c.ClientsVia(other, cluster.QuickRetries).Tables.NewClient("parcels")
	etag := must.Get(elsewhere.UpsertEntity(t.Context(), parcel("old"), nil)).ETag

	narrow := fault.State{Links: map[string]fault.Link{}}
	for _, n := range c.With(admin.Extent) {
		narrow.Links[n.Addr] = fault.Link{Out: fault.LargePackets}
	}
	setFaults(t, c, narrow, owner)
	noise := make([]byte, 2*fault.SmallPacketBytes) // It is still large when it has been compressed.
	must.Get(rand.Read(noise))
	pending := writeUntilOneHangs(t, atOwner, etag, hex.EncodeToString(noise))
	c.Pause(owner)
	must.Get(elsewhere.UpsertEntity(t.Context(), parcel("new"), nil))
	setFaults(t, c, fault.State{}, owner)
	c.Resume(owner)
	t.Logf("the pending write was answered with %d", <-pending)

	c.AwaitHealthy()
	c.Restart(c.Locate("table", "parcels", "depot").Owner) // One more takeover replays whatever the extent nodes took.
	if state, err := readParcel(t, elsewhere); state != "new" {
		t.Errorf("in the end the row is %.10q (%v)", state, err)
	}
}

// writeUntilOneHangs makes ETag updates, and returns the status that the last will get.
func writeUntilOneHangs(t *testing.T, table *aztables.Client, etag azcore.ETag, state string) <-chan int {
	const hanging = 300 * time.Millisecond
	for {
		status := make(chan int, 1)
		go func() {
			updated, err := table.UpdateEntity(t.Context(), parcel(state), &aztables.UpdateEntityOptions{IfMatch: new(etag), UpdateMode: aztables.UpdateModeReplace})
			etag = updated.ETag
			status <- statusOf(updated, err)
		}()
		select {
		case answer := <-status:
			if answer != 200 {
				t.Fatalf("an update at the owner was answered with %d at once", answer)
			}
		case <-time.After(hanging):
			return status
		}
	}
}
