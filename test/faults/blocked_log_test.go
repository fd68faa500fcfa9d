package faults

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/tools/chaos/check"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

// blockLog puts a full pipe, which nobody reads, in the file's place.
func blockLog(t *testing.T, path string) {
	must.Succeed(t, os.Remove(path))
	must.Succeed(t, syscall.Mkfifo(path, 0o600))
	pipe := must.Get(syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
	t.Cleanup(func() {
		os.Remove(path)
		syscall.Close(pipe)
	})
	for page := make([]byte, 4096); ; {
		if _, err := syscall.Write(pipe, page); err == syscall.EAGAIN {
			return
		}
	}
}

func TestNodesWhoseLogsAreBlockedServeFailOverAndStop(t *testing.T) {
	c := startCluster(t, 4)
	createParcels(t, c.Clients())
	c.Kill(c.IDs("")...)
	for _, id := range c.IDs("") {
		blockLog(t, c.LogFile(id))
	}
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()

	owner := c.Locate("table", "parcels", "depot").Owner
	other := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner })[0]
	c.Kill(owner)
	killedAt, clients := time.Now(), c.ClientsVia(other, cluster.NoRetries)
	c.Await("writes to succeed", func() error { return expect(writeToEach(t.Context(), clients), allOK) })
	took := time.Since(killedAt)
	if margin.Note(t, "the time until the range was served", took, check.MaxGap); took > check.MaxGap {
		t.Errorf("the range was served again only after %s", took)
	}
	c.Terminate(other)
}
