package reference

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"strake/internal/stream"
	"strake/internal/tools/bench"
	"strake/test/must"
)

func TestEveryAnswerIsRightAndEveryPutIsInThreeJournals(t *testing.T) {
	const nodes, blobs, blobBytes = 4, 20, 1024
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer func() { stop(); serving.Wait() }()
	options := bench.Options{
		Workload: "blobs", Shape: bench.Shape{Objects: blobs, Bytes: blobBytes, Reads: 0.5},
		Rates: []int{1000}, Duration: 100 * time.Millisecond, AttemptTimeout: time.Minute,
	}
	configs, peers := make([]Config, nodes), make([]string, nodes)
	for i := range configs {
		c := Config{i, peers, must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(os.Create(filepath.Join(t.TempDir(), "journal")))}
		t.Cleanup(func() { c.Journal.Close() })
		url := "http://" + c.Clients.Addr().String()
		configs[i], peers[i], options.Frontends = c, c.Links.Addr().String(), append(options.Frontends, bench.Frontend{Blob: url, Queue: url, Table: url})
	}
	for _, c := range configs {
		serving.Go(func() {
			if err := Serve(ctx, c); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	stage := must.Get(bench.Run(ctx, options)).Stages[0]
	if stage.Wrong+stage.Failed > 0 || stage.Summary.All.Requests != 100 {
		t.Fatalf("%d requests had the errors %q", stage.Summary.All.Requests, stage.Examples)
	}
	var written int64
	for _, c := range configs {
		written += must.Get(c.Journal.Stat()).Size()
	}
	puts := blobs + stage.Summary.Classes[1].Requests
	if want := stream.Replicas * puts * blobBytes; written < want {
		t.Errorf("the journals have %d bytes, want %d", written, want)
	}
}
