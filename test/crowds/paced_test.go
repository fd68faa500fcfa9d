//go:build !race

package crowds

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/known"
	"strake/test/must"
)

// pacedBody is read at 1 MB/s.
type pacedBody struct{ data *bytes.Reader }

func (b pacedBody) Read(p []byte) (int, error) {
	n, err := b.data.Read(p)
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

func (b pacedBody) Seek(offset int64, whence int) (int64, error) { return b.data.Seek(offset, whence) }

// Smaller crowds have shown no late refusals, and this one needs too much memory with the race detector.
func TestACrowdOfPacedUploadsIsRefusedEarlyOrNotAtAll(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3, NoEncryption: true}, func(t *testing.T, c *harness.Cluster) {
		// The gate refuses after 7 s, and an owner refuses a first chunk within as long again.
		const clients, size, enough, early = 200, 8 << 20, 12, 20 * time.Second
		id := c.IDs(admin.Frontend)[0]
		must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
		container, body := c.ClientsVia(id, cluster.NoRetries).Blobs.ServiceClient().NewContainerClient("scans"), noise(size)
		slowDownDisks(c)
		before := c.Disk(id).UsedBytes()
		var late atomic.Int64
		succeeded, took := untilEnough(clients, enough, 40*time.Second, func(ctx context.Context, client, done int) error {
			began := time.Now()
			_, err := container.NewBlockBlobClient(fmt.Sprint(client, "-", done)).Upload(ctx, streaming.NopCloser(pacedBody{bytes.NewReader(body)}), nil)
			var answer *azcore.ResponseError
			switch {
			case !errors.As(err, &answer): // A refusal may close the connection before it is read.
			case answer.StatusCode != http.StatusServiceUnavailable:
				t.Errorf("an upload failed: %v", err)
			case time.Since(began) > early:
				late.Add(1)
			}
			return err
		})
		stored := (c.Disk(id).UsedBytes() - before) / size
		var symptom error
		if succeeded < enough || stored > 2*enough || late.Load() > 0 {
			symptom = fmt.Errorf("%d uploads succeeded in %v, a disk took %d uploads' worth, and %d got 503 after over %v", succeeded, took, stored, late.Load(), early)
		}
		known.Bug(t, "paced-crowd-passes-gate", symptom)
		time.Sleep(time.Minute) // The chunks of the others are given up.
	})
}
