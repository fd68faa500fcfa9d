package backup_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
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

// upserter does without the SDK, which under the race detector takes as long over a large entity as all the nodes together.
func upserter(t *testing.T, clients cluster.Clients, table string) func(key, entity string) error {
	signed := must.Get(clients.Tables.NewClient(table).GetTableSASURL(aztables.SASPermissions{Add: true, Update: true}, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)))
	endpoint, signature, _ := strings.Cut(signed, table+"?")
	address := strings.TrimSuffix(endpoint, "/") + "/" + table
	return func(key, entity string) error {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPatch, address+"("+key+")?"+signature, strings.NewReader(entity)))
		request.Header.Set("Content-Type", "application/json")
		response, err := clients.HTTP.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("a write got %s", response.Status)
		}
		return nil
	}
}

func TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored(t *testing.T) {
	source, target, place := start(t, "--memory", "8GiB"), start(t), t.TempDir()
	clients := source.Clients()
	must.Get(clients.Tables.CreateTable(t.Context(), "Parcels", nil))
	must.Succeed(t, source.Admin.ScatterAt(t.Context(), [][]byte{[]byte(source.Account + "/table/")}))
	const atOnce = 32 // So that slow answers do not lower the rate.
	upsert, pace, written := upserter(t, clients, "Parcels"), rate.NewLimiter(120, atOnce), 0
	padding := fmt.Sprintf(`"A":"%030000d","B":"%030000d"`, 0, 0) // It makes the log busy, and is packed to nothing.
	source.Await("a flush under a heavy load", func() error {
		var writes errgroup.Group
		writes.SetLimit(atOnce)
		for began := time.Now(); time.Since(began) < time.Second && pace.Wait(t.Context()) == nil; written++ {
			key := fmt.Sprintf("PartitionKey='depot%d',RowKey='%d'", written%7, written)
			entity := `{"Scan":"` + base64.StdEncoding.EncodeToString(noise(600)) + `",` + padding + "}"
			writes.Go(func() error { return upsert(key, entity) })
		}
		return errors.Join(writes.Wait(), pointsIntoLogs(t, source))
	})
	create(source, place)
	source.AwaitVerified()
	target.JSON(nil, "backup", "restore", "--from", place)
	expectContents(t, target.Clients(), contents(t, clients))
}
