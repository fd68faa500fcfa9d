package faults

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/test/cluster"
	"strake/test/must"
)

// tenants are two accounts that share a range. The hog holds hoardBytes.
type tenants struct {
	*cluster.Cluster
	t           *testing.T
	hog, modest cluster.Clients
	hogOnce     cluster.Clients // It does not retry.
}

const hoardBytes = 64 << 20

var allForbidden = [3]int{http.StatusForbidden, http.StatusForbidden, http.StatusForbidden}

func startTenants(t *testing.T) tenants {
	c := startCluster(t, 4)
	hog := c.NewAccount("hog")
	s := tenants{c, t, c.Connect(hog, cluster.QuickRetries), c.Clients(), c.Connect(hog, cluster.NoRetries)}
	createParcels(t, s.hog)
	createParcels(t, s.modest)
	must.Get(s.hog.Blobs.UploadBuffer(t.Context(), "parcels", "hoard", noise(hoardBytes), nil))
	return s
}

func (s tenants) awaitHog(want [3]int, meanwhile func()) {
	s.t.Helper()
	s.Await(fmt.Sprint("the hog's writes to get ", want), func() error {
		meanwhile()
		return expect(writeToEach(s.t.Context(), s.hogOnce), want)
	})
	must.Succeed(s.t, expect(writeToEach(s.t.Context(), s.modest), allOK))
}

func TestAnAccountOverItsQuotaStillReadsAndDeletes(t *testing.T) {
	s, ctx := startTenants(t), t.Context()
	s.JSON(nil, "account", "quota", "hog", fmt.Sprint(hoardBytes/2))
	s.JSON(nil, "account", "quota", s.Account, fmt.Sprint(hoardBytes/2))
	s.awaitHog(allForbidden, func() {})
	if _, err := s.hog.Blobs.UploadBuffer(ctx, "parcels", "more", noise(hoardBytes/4), nil); !bloberror.HasCode(err, bloberror.InsufficientAccountPermissions) {
		t.Errorf("a large upload got %v", err)
	}
	var listed struct {
		Usage map[string]struct {
			Bytes int64
			Full  bool
		}
	}
	s.Await("the estimate of its size, which lags, to cover the whole upload", func() error {
		if s.JSON(&listed, "account", "list"); listed.Usage["hog"].Bytes < hoardBytes {
			return fmt.Errorf("the accounts are listed as %+v", listed)
		}
		return nil
	})
	if hog := listed.Usage["hog"]; !hog.Full || hog.Bytes > 2*hoardBytes || listed.Usage[s.Account].Full {
		t.Errorf("the accounts are listed as %+v", listed)
	}

	table, queue := s.hog.Tables.NewClient("parcels"), s.hog.Queues.NewQueueClient("parcels")
	received := must.Get(queue.DequeueMessage(ctx, nil)).Messages[0]
	must.Succeed(t, expect([7]int{
		statusOf(table.GetEntity(ctx, "depot", "parcel", nil)),
		statusOf(s.hog.Blobs.DownloadBuffer(ctx, "parcels", "new", make([]byte, 64<<10), nil)),
		statusOf(table.DeleteEntity(ctx, "depot", "parcel", nil)),
		statusOf(queue.DeleteMessage(ctx, *received.MessageID, *received.PopReceipt, nil)),
		statusOf(table.Delete(ctx, nil)),
		statusOf(queue.Delete(ctx, nil)),
		statusOf(s.hog.Blobs.DeleteContainer(ctx, "parcels", nil)),
	}, [7]int{200, 200, 200, 200, 200, 200, 200}))
	s.Await("the hog to be let write again", func() error {
		_, err := s.hog.Blobs.CreateContainer(ctx, "afresh", nil)
		return err
	})
}

func TestTheLastOfTheSpaceIsKeptFromTheHeaviestAccount(t *testing.T) {
	s := startTenants(t)
	// A node keeps some of its disk for its journal, and the manager a tenth of the rest.
	const capacityBytes, journalBytes = hoardBytes / 32, 8 << 20
	s.awaitHog([3]int{http.StatusServiceUnavailable, http.StatusServiceUnavailable, http.StatusServiceUnavailable}, func() {
		for _, n := range s.Status().Streams.Nodes {
			setFaults(t, s.Cluster, fault.State{FreeBytes: journalBytes + (10*capacityBytes+n.UsedBytes)/9}, n.Node.ID)
		}
	})
	s.AwaitStatus("the hog's share to be why", func(status *admin.Status) bool { return slices.Equal(status.FullAccounts, []string{"hog"}) })
	setFaults(t, s.Cluster, fault.State{}, s.IDs(admin.Extent)...)
	s.awaitHog(allOK, func() {})
}

func TestAQuotaTakesHoldThoughItsRangeKeepsMoving(t *testing.T) {
	const lag, betweenMoves = 20 * time.Second, 500 * time.Millisecond
	s := startTenants(t)
	servers, shared := s.IDs(admin.Partition), s.Locate("table", "parcels", "depot")
	move := func(turn int) {
		s.JSON(nil, "range", "move", shared.Range, "--to", servers[(slices.Index(servers, shared.Owner)+1+turn)%len(servers)])
	}
	move(0)
	s.JSON(nil, "account", "quota", "hog", fmt.Sprint(hoardBytes/2))
	for turn, began := 1, time.Now(); writeToEach(t.Context(), s.hog) != allForbidden; turn++ {
		if time.Since(began) > lag {
			t.Fatalf("an account with twice its quota still writes after %v", lag)
		}
		time.Sleep(betweenMoves)
		move(turn)
	}
	s.awaitHog(allForbidden, func() {})
}

func TestAQuotaKeepsItsHoldThoughARangeOfTheAccountsOwnMoves(t *testing.T) {
	const threeReviews = 9 * time.Second
	s := startTenants(t)
	for _, at := range []string{"hog/z", "hog/a"} {
		s.JSON(nil, "range", "split", s.Locate("blob", "parcels", "hoard", "--account", "hog").Range, "--at", at)
	}
	s.JSON(nil, "account", "quota", "hog", fmt.Sprint(hoardBytes/2))
	s.awaitHog(allForbidden, func() {})
	servers, own := s.IDs(admin.Partition), s.Locate("blob", "parcels", "hoard", "--account", "hog")
	for turn, began := 1, time.Now(); time.Since(began) < threeReviews; turn++ {
		s.JSON(nil, "range", "move", own.Range, "--to", servers[(slices.Index(servers, own.Owner)+turn)%len(servers)])
		time.Sleep(time.Second)
		if got := writeToEach(t.Context(), s.hog); slices.Contains(got[:], http.StatusOK) {
			t.Fatalf("after %d moves the hog's writes got %v", turn, got)
		}
	}
}

// The accounts' range has only just come to its owner, which is no front-end.
func TestAQuotaTakesHoldWithoutALeader(t *testing.T) {
	const lag = 20 * time.Second
	s := startTenants(t)
	s.JSON(nil, "balancer", "off")
	shared := s.Locate("table", "parcels", "depot")
	others := slices.DeleteFunc(s.IDs(admin.Partition), func(id string) bool { return id == shared.Owner })
	next := others[len(others)-1]
	path := filepath.Join(s.Dir, next, "node.toml")
	must.Succeed(t, os.WriteFile(path, regexp.MustCompile(`(?m)^roles = .*$`).ReplaceAll(must.Get(os.ReadFile(path)), []byte(`roles = ["partition", "extent"]`)), 0o600))
	s.Restart(next)
	s.AwaitHealthy()
	s.JSON(nil, "account", "quota", "hog", fmt.Sprint(hoardBytes*9/8))
	s.Await("the move", func() error {
		_, err := s.Run("range", "move", fmt.Sprint(shared.Range), "--to", next)
		return err
	})
	s.awaitHog(allOK, func() {})
	s.Kill(s.IDs(admin.Coordinator)...)
	must.Get(s.hog.Blobs.UploadBuffer(t.Context(), "parcels", "more", noise(hoardBytes/4), nil))
	passed := time.Now()
	s.awaitHog(allForbidden, func() {})
	if took := time.Since(passed); took > lag {
		t.Errorf("the account was stopped after %v", took)
	}
}
