package faults

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
)

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // It never fails.
	return b
}

// inParallel runs each of n jobs, a few at a time.
func inParallel(t *testing.T, n int, job func(ctx context.Context, i int) error) {
	t.Helper()
	jobs, ctx := errgroup.WithContext(t.Context())
	jobs.SetLimit(8)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		jobs.Go(func() error { return job(ctx, i) })
	}
	must(t, jobs.Wait())
}

// peakMemory is the most that a process has had resident.
func peakMemory(t *testing.T, pid int) (size uint64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &size)
	must(t, err)
	return size << 10
}

// With the balancer off, one server owns the whole table. The SDK signs the URL
// and reads a sample; under the race detector its JSON is too slow for all the rows.
func TestTableOfTenTimesTheMemoryBudget(t *testing.T) {
	const budget, rowBytes, sampled = 128 << 20, 30_000, 100
	const rows = 10*budget/rowBytes + 1
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: fmt.Sprint(budget)})
	c.JSON(nil, "balancer", "off")
	clients := c.Clients()
	_, err := clients.Tables.CreateTable(t.Context(), "large", nil)
	must(t, err)
	table := clients.Tables.NewClient("large")
	signed, err := table.GetTableSASURL(aztables.SASPermissions{Read: true, Add: true, Update: true}, time.Now().Add(-time.Minute), time.Now().Add(time.Hour))
	must(t, err)
	_, signature, _ := strings.Cut(signed, "?")

	letters := base64.RawURLEncoding.AppendEncode(nil, noise(rows+rowBytes))
	partitionOf := func(i int) string { return fmt.Sprint(i * 7919 % rows) } // In no order, so that there is much to compact.
	bodyOf := func(i int) []byte { return letters[i : i+rowBytes] }
	send := func(ctx context.Context, method string, i int, body []byte) ([]byte, error) {
		url := fmt.Sprintf("%s/large(PartitionKey='%s',RowKey='')?%s", c.With(admin.Frontend)[i%3].Table, partitionOf(i), signature)
		return sendWithRetries(ctx, clients.HTTP, method, url, body)
	}
	inParallel(t, rows, func(ctx context.Context, i int) error {
		_, err := send(ctx, http.MethodPut, i, fmt.Appendf(nil, `{"Body":"%s"}`, bodyOf(i)))
		return err
	})
	inParallel(t, rows, func(ctx context.Context, i int) (err error) {
		var got aztables.GetEntityResponse
		if i%sampled == 0 {
			got, err = table.GetEntity(ctx, partitionOf(i), "", nil)
		} else {
			got.Value, err = send(ctx, http.MethodGet, i, nil)
		}
		if _, body, _ := bytes.Cut(got.Value, []byte(`"Body":"`)); err == nil && !bytes.HasPrefix(body, bodyOf(i)) {
			err = fmt.Errorf("row %d came back as %.200s", i, got.Value)
		}
		return err
	})
	for _, id := range c.IDs(admin.Partition) {
		peak := peakMemory(t, c.PID(id))
		if t.Logf("%s had at most %s", id, humanize.IBytes(peak)); peak > budget {
			t.Errorf("%s went over its budget of %s", id, humanize.IBytes(budget))
		}
	}
}

func sendWithRetries(ctx context.Context, client *http.Client, method, url string, body []byte) ([]byte, error) {
	for began := time.Now(); ; time.Sleep(cluster.QuickRetries.RetryDelay) {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json;odata=nometadata"}}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		answer, err := io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode < http.StatusMultipleChoices {
			return answer, err
		} else if response.StatusCode < http.StatusInternalServerError || time.Since(began) > cluster.Patience {
			return nil, fmt.Errorf("%s: %s", response.Status, answer)
		}
	}
}

func diskUse(c *cluster.Cluster) (size uint64) {
	for _, n := range c.With(admin.Extent) {
		_ = filepath.Walk(n.DataDir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() { // Files come and go meanwhile.
				size += uint64(info.Size())
			}
			return nil
		})
	}
	return size
}

// Each pass overwrites a random half of the blobs, so that extents grow sparse
// and not just empty, and leaves garbage of every other kind too. No collector
// that spares running reads is instant, so while the churn lasts the disks may
// also hold the garbage of the last three passes.
func TestDiskUseLevelsOffUnderChurn(t *testing.T) {
	const (
		blobs, blobBytes, rows, rowBytes = 512, 256 << 10, 256, 16 << 10
		live                             = blobs*blobBytes + rows*rowBytes
		nodes, fixedPerNode              = 4, 128 << 20
		bound                            = live*stream.Replicas*3/2 + nodes*fixedPerNode

		passes, passesToLevelOff = 16, 8
		passTime                 = 7 * time.Second
		recentGarbage            = 3 * stream.Replicas * ((blobs/2+(blobs-rows)/4)*blobBytes + blobs*rowBytes)
	)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: nodes})
	clients, bytes := c.Clients(), noise(blobs+passes+blobBytes)
	createParcels(t, clients)
	table, queue, text := clients.Tables.NewClient("parcels"), clients.Queues.NewQueueClient("parcels"), base64.StdEncoding.EncodeToString(bytes)[:rowBytes]
	var version [blobs]int
	for pass := range passes {
		began, scratch := time.Now(), fmt.Sprint("scratch", pass)
		_, err := clients.Blobs.CreateContainer(t.Context(), scratch, nil)
		must(t, err)
		inParallel(t, blobs, func(ctx context.Context, i int) (err error) {
			time.Sleep(time.Until(began.Add(passTime * time.Duration(i) / blobs)))
			if pass == 0 || rand.IntN(2) == 0 {
				version[i] = pass
				_, err = clients.Blobs.UploadBuffer(ctx, "parcels", fmt.Sprint(i), bytes[i+pass:][:blobBytes], nil)
			}
			switch {
			case err != nil:
			case i < rows:
				_, err = table.UpsertEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"%d","RowKey":"","Body":%q}`, i, text), nil)
			case i%4 == 0:
				_, err = clients.Blobs.UploadBuffer(ctx, scratch, fmt.Sprint(i), bytes[:blobBytes], nil)
			default:
				_, err = queue.EnqueueMessage(ctx, text, &azqueue.EnqueueMessageOptions{TimeToLive: new(int32(1))})
			}
			return err
		})
		_, err = clients.Blobs.DeleteContainer(t.Context(), scratch, nil)
		must(t, err)
		used := diskUse(c)
		if t.Logf("after pass %d the disks hold %s", pass, humanize.IBytes(used)); pass >= passesToLevelOff && used > bound+recentGarbage {
			t.Errorf("that is more than %s", humanize.IBytes(bound+recentGarbage))
		}
	}
	ended := time.Now()
	c.Await("the recent garbage to go", func() error { return expect(diskUse(c) <= bound, true) })
	t.Logf("%s later they held less than %s", time.Since(ended), humanize.IBytes(bound))
	inParallel(t, blobs, func(ctx context.Context, i int) error {
		got := make([]byte, blobBytes)
		if _, err := clients.Blobs.DownloadBuffer(ctx, "parcels", fmt.Sprint(i), got, nil); err != nil {
			return err
		}
		return expect(string(got) == string(bytes[i+version[i]:][:blobBytes]), true)
	})
}
