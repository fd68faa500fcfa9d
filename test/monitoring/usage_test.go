package monitoring_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/test/harness"
	"strake/test/must"
)

// awaitMetric waits for a node's series to lie between two values.
func awaitMetric(c *harness.Cluster, id, series string, least, most float64) {
	c.Await(series, func() error {
		found := regexp.MustCompile(`(?m)^strake_` + regexp.QuoteMeta(series) + ` (.*)`).FindSubmatch(get(c, id, "/metrics"))
		if found != nil {
			if value := must.Get(strconv.ParseFloat(string(found[1]), 64)); least <= value && value <= most {
				return nil
			}
		}
		time.Sleep(2 * time.Second)
		return fmt.Errorf("got %q, want %v to %v", found, least, most)
	})
}

func TestTheMetricsSayWhoHoldsTheSpaceAndWhoIsDenied(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		blobs, leader, content := c.Clients().Blobs, c.Leader(), make([]byte, 256<<10)
		must.Get(rand.NewChaCha8([32]byte{}).Read(content))
		for name, count := range map[string]int{"papers": 6, "papers-2": 2} {
			must.Get(blobs.CreateContainer(t.Context(), name, nil))
			for i := range count {
				must.Get(blobs.UploadBuffer(t.Context(), name, fmt.Sprint(i), content, nil))
			}
		}
		// One range lies wholly in the first container, and two are shared.
		at := must.Get(c.Admin.Resolve(t.Context(), c.Account, admin.BlobKey("papers", "2"), admin.BlobKey("papers", "4")))
		must.Get(partition.Split.Call(t.Context(), c.Admin.Leader, partition.SplitRequest{Range: 1, At: at}))
		size := float64(len(content))
		awaitMetric(c, leader, `cluster_resource_stored_bytes{account="harness",name="papers",service="blob"}`, 6*size, 6.2*size)
		awaitMetric(c, leader, `cluster_resource_stored_bytes{account="harness",name="papers-2",service="blob"}`, 2*size, 2.2*size)
		awaitMetric(c, leader, `cluster_account_stored_bytes{account="harness"}`, 8*size, 8.4*size)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		accounts := account.Registry{Executor: c.Admin.Executor(ctx), Configured: []account.Account{{Name: c.Account}}}
		must.Get(accounts.SetQuota(ctx, c.Account, 1<<20))
		awaitMetric(c, leader, `cluster_account_full{account="harness"}`, 1, 1)
		time.Sleep(10 * time.Second)
		for range 5 {
			_, _ = blobs.UploadBuffer(t.Context(), "papers", "more", nil, nil)
		}
		awaitMetric(c, "n1", `account_requests_total{account="harness",outcome="denied"}`, 5, 5)
		awaitMetric(c, "n1", `operation_duration_seconds_count{operation="PutBlob",service="blob"}`, 13, 13)
		awaitMetric(c, leader, `cluster_resource_requests_per_second{account="harness",name="papers",outcome="denied",service="blob"}`, 5.0/65, 1)
		notices := must.Get(c.Admin.Status(ctx)).Verdict.Notices // The harness keeps whole master keys beside the data.
		if len(notices) != 2 || !strings.Contains(notices[0].Next, "strake account quota harness") || notices[1].Code != "master-key-exposed" {
			t.Errorf("the notices are %+v", notices)
		}
	})
}

func TestSeriesAreBoundedAndAStuckQueueStaysListed(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		clients, leader := c.Clients(), c.Leader()
		stuck := clients.Queues.NewQueueClient("stuck")
		must.Get(stuck.Create(t.Context(), nil))
		for range 9 {
			must.Get(stuck.EnqueueMessage(t.Context(), "job", nil))
		}
		put := time.Now()
		n, _ := c.Node("n1")
		for i := range 100 {
			must.Get(clients.Queues.CreateQueue(t.Context(), fmt.Sprint("queue", i), nil))
			clients.Send(t.Context(), "GET", fmt.Sprint(n.Queue, "invented", i, "/jobs"), "")
		}
		const depth = `cluster_queue_messages{account="harness",name="stuck"}`
		awaitMetric(c, leader, depth, 9, 9)
		scraped := string(get(c, leader, "/metrics")) + string(get(c, "n1", "/metrics"))
		if queues := strings.Count(scraped, "strake_cluster_queue_messages{"); queues != 10 || strings.Contains(scraped, "invented") {
			t.Errorf("%d queues are named, or an account that does not exist", queues)
		}
		time.Sleep(90*time.Second - time.Since(put))
		awaitMetric(c, leader, `cluster_queue_oldest_message_seconds{account="harness",name="stuck"}`, 90, 100)
		if scraped := string(get(c, leader, "/metrics")); strings.Contains(scraped, `name="stuck",outcome=`) || strings.Contains(scraped, `account="$`) {
			t.Error("a queue that is not among the busiest has a rate, or a record of the cluster's is listed as an account")
		}
	})
}

func TestTheLastGoodBackupOutlastsItsLeader(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		const series = "cluster_last_backup_timestamp_seconds"
		first, began := c.Leader(), float64(time.Now().Add(-time.Hour).Unix())
		awaitMetric(c, first, series, 0, 0)
		must.Succeed(t, c.Admin.NoteBackup(t.Context(), "later", time.Hour))
		must.Succeed(t, c.Admin.NoteBackup(t.Context(), "earlier", 2*time.Hour))
		c.Kill(first)
		awaitMetric(c, c.Leader(), series, began, began+2)
	})
}

func TestTheUsageSaysThatAFrontendHasRestarted(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		restarted := func() bool { return strings.Contains(string(get(c, "n2", "/api/usage")), `"restarted":["n1"]`) }
		time.Sleep(2 * time.Minute)
		c.Kill("n1")
		c.Start("n1")
		time.Sleep(10 * time.Second)
		if !restarted() {
			t.Error("nothing says that requests are missing")
		}
		time.Sleep(2 * time.Minute)
		if restarted() {
			t.Error("the note stays")
		}
	})
}
