package frontend

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/test/must"
)

// gatedRouter has each long write wait until it is let through.
type gatedRouter struct {
	*site
	gate chan struct{}
}

func (r gatedRouter) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if len(request.Body) > 32<<10 {
		<-r.gate
	}
	return r.site.Execute(ctx, command, request)
}

func liveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // This one empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// As each write ends another arrives, and waits for memory. It must not take over the buffers of the one that has ended.
func TestWritesThatWaitForMemoryHoldNoBuffers(t *testing.T) {
	const clients, rowBytes = 700, 62_000
	atSite(t, func(s *site) {
		router := gatedRouter{s, make(chan struct{})}
		s.memoryBytes = 128 << 20
		client, signature := s.serve(router), s.accountSignature(0)
		row := fmt.Appendf(nil, `{"a":"%s","b":"%[1]s"}`, strings.Repeat("x", rowBytes/2))
		var writes sync.WaitGroup
		write := func() {
			request := must.Get(http.NewRequest(http.MethodPut, tableURL+"rows(PartitionKey='p',RowKey='r')?"+signature, bytes.NewReader(row)))
			request.Header.Set("Content-Type", "application/json")
			response := must.Get(client.Do(request))
			if response.Body.Close(); response.StatusCode != http.StatusNoContent {
				s.Errorf("a write got %s", response.Status)
			}
		}
		for range clients {
			writes.Go(write)
		}
		time.Sleep(time.Millisecond)
		before := liveHeapBytes()
		for range clients {
			router.gate <- struct{}{}
			synctest.Wait()
			writes.Go(write)
			synctest.Wait()
		}
		if grown := liveHeapBytes() - before; grown > clients*rowBytes/4 {
			s.Errorf("the same number of writes hold %d MiB more than at first", grown>>20)
		}
		close(router.gate)
		writes.Wait()
	})
}
