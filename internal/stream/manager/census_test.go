package manager

import (
	"slices"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
)

// moveMirrorToNewNodes leaves a1 down with an old mirror, and the other first nodes with none. It returns those first nodes.
func (c *cluster) moveMirrorToNewNodes() (first []coordinator.Member) {
	c.await("the mirror", time.Minute, func() bool { return len(c.status().Mirror.Nodes) == mirror.Width })
	time.Sleep(2 * censusInterval)
	c.kill("a1")
	for rack := range 4 {
		first = append(first, member(rack, 0))
		c.add(member(rack, 1))
	}
	c.awaitUp(7)
	for _, id := range []string{"b1", "c1", "d1"} {
		call(c.office, stream.Drain, stream.Selection{Node: id})
	}
	c.await("the mirror to move", time.Minute, func() bool {
		return slices.Equal(slices.Sorted(slices.Values(c.status().Mirror.Nodes)), []string{"a2", "b2", "c2", "d2"})
	})
	return first
}

func TestARebuildFindsTheNodesThatItsListLacks(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		listed := c.moveMirrorToNewNodes()
		for _, id := range []string{"b1", "c1", "d1"} { // As a snapshot would have them do, once they are back in service.
			c.forgetMirror(id)
		}
		e := c.write(stream.Rows, "b2", "c2", "d2")
		time.Sleep(2 * censusInterval)
		c.store.Begin(c.Context())
		for id := range c.nodes {
			c.kill(id)
		}

		c.start("a1", "b1", "c1", "d1")
		if found, err := mirror.Read(c.Context(), c.client, listed); err == nil && len(found.UnreadRacks()) < 4 {
			c.Errorf("the nodes with the latest changes are down, and only %v count as unread", found.Unread)
		}
		c.start("a2", "b2", "c2", "d2")
		time.Sleep(time.Second)
		found, err := mirror.Read(c.Context(), c.client, listed)
		c.must(err)
		c.must(c.store.Rebuild(found.Rebuild))
		if c.newTerm(); c.locate(e.ID).Length != piece || len(found.Unread) > 0 {
			c.Errorf("the latest extent is %+v, and %v are unread", c.locate(e.ID), found.Unread)
		}
	})
}

func (c *cluster) forgetMirror(id string) {
	report, err := stream.ListMirror.Call(c.Context(), c.client.Peer(id), rpc.None{})
	c.must(err)
	request := stream.SettleRequest{Manager: report.Manager}
	for _, r := range report.Replicas {
		request.Delete = append(request.Delete, r.Extent)
	}
	_, err = stream.Settle.Call(c.Context(), c.client.Peer(id), request)
	c.must(err)
}

func TestARebuildDoesNotMissTheNodesThatWereShutOut(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		listed := c.moveMirrorToNewNodes()
		for _, id := range []string{"b1", "c1"} {
			c.empty(id)
			c.shutOut.Store(id, true)
			c.kill(id)
		}
		time.Sleep(2 * censusInterval)
		found, err := mirror.Read(c.Context(), c.client, listed)
		if err != nil || !slices.Equal(found.Unread, listed[:1]) {
			c.Errorf("%v are unread: %v", found.Unread, err)
		}
	})
}
