package backup_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

var retainsLog = regexp.MustCompile(`(?m)^strake_partition_retained_log_bytes\S* [1-9]`)

func pointsIntoLogs(t *testing.T, c *cluster.Cluster) error {
	for _, n := range c.Admin.Cluster.With(admin.Partition) {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, n.Admin+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response := must.Get(c.Clients().HTTP.Do(request))
		metrics := must.Get(io.ReadAll(response.Body))
		response.Body.Close()
		if retainsLog.Match(metrics) {
			return nil
		}
	}
	return errors.New("no table points into a log")
}

func TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored(t *testing.T) {
	source, target, place := start(t, "--memory", "8GiB"), start(t), t.TempDir()
	clients := source.Clients()
	must.Get(clients.Tables.CreateTable(t.Context(), "Parcels", nil))
	must.Succeed(t, source.Admin.ScatterAt(t.Context(), [][]byte{[]byte(source.Account + "/table/")}))
	const atOnce = 32 // So that slow answers do not lower the rate.
	table, pace, written := clients.Tables.NewClient("Parcels"), rate.NewLimiter(120, atOnce), 0
	source.Await("a flush under a heavy load", func() error {
		var writes errgroup.Group
		writes.SetLimit(atOnce)
		for began := time.Now(); time.Since(began) < time.Second && pace.Wait(t.Context()) == nil; written++ {
			// The padding makes the log busy, and is packed to nothing.
			entity := fmt.Appendf(nil, `{"PartitionKey":"depot%d","RowKey":"%d","Scan":%q,"A":"%030000d","B":"%030000d"}`,
				written%7, written, base64.StdEncoding.EncodeToString(noise(600)), 0, 0)
			writes.Go(func() error { _, err := table.UpsertEntity(t.Context(), entity, nil); return err })
		}
		return errors.Join(writes.Wait(), pointsIntoLogs(t, source))
	})
	create(source, place)
	source.AwaitVerified()
	target.JSON(nil, "backup", "restore", "--from", place)
	expectContents(t, target.Clients(), contents(t, clients))
}
