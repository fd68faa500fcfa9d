package auth_test

import (
	"net/http"
	"strings"
	"time"

	"strake/test/must"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
)

// account runs strake account, and returns the connection string for each key that it prints.
func (f *fixture) account(args ...string) (connections []string) {
	var report struct {
		Keys []struct {
			ConnectionString string `json:"connection_string"`
		}
	}
	f.cluster.JSON(&report, append([]string{"account"}, args...)...)
	for _, key := range report.Keys {
		connections = append(connections, key.ConnectionString)
	}
	return connections
}

func queues(connection string) *azqueue.ServiceClient {
	return must.Get(azqueue.NewServiceClientFromConnectionString(connection, nil))
}

func testAccountsAreApart(f *fixture) {
	ctx := f.Context()
	// One name starts with the other, so their keys are neighbours.
	owner, stranger := f.account("create", "acme")[0], f.account("create", "acme2")[0]
	blobs := func(connection string) *azblob.Client {
		return must.Get(azblob.NewClientFromConnectionString(connection, nil))
	}
	tables := func(connection string) *aztables.ServiceClient {
		return must.Get(aztables.NewServiceClientFromConnectionString(connection, nil))
	}
	must.Get(queues(owner).CreateQueue(ctx, "secrets", nil))
	must.Get(tables(owner).CreateTable(ctx, "secrets", nil))
	must.Get(blobs(owner).CreateContainer(ctx, "secrets", nil))
	must.Get(blobs(owner).UploadBuffer(ctx, "secrets", "plan", []byte("plan"), nil))

	if n := len(must.Get(queues(stranger).NewListQueuesPager(nil).NextPage(ctx)).Queues) +
		len(must.Get(tables(stranger).NewListTablesPager(nil).NextPage(ctx)).Tables) +
		len(must.Get(blobs(stranger).NewListContainersPager(nil).NextPage(ctx)).ContainerItems); n > 0 {
		f.Errorf("a new account lists %d things", n)
	}
	for _, intruder := range []string{strings.ReplaceAll(stranger, "/acme2", "/acme"), strings.ReplaceAll(stranger, "acme2", "acme")} {
		if got := statusOf(blobs(intruder).DownloadStream(ctx, "secrets", "plan", nil)); got != http.StatusForbidden {
			f.Errorf("another's key reads a blob: %d", got)
		}
	}
	source := blobs(owner).ServiceClient().NewContainerClient("secrets").NewBlobClient("plan").URL()
	must.Get(blobs(stranger).CreateContainer(ctx, "loot", nil))
	if statusOf(blobs(stranger).ServiceClient().NewContainerClient("loot").NewBlobClient("plan").StartCopyFromURL(ctx, source, nil)) == 0 {
		f.Error("another account copies a blob")
	}

	if _, err := f.cluster.Run("account", "delete", "acme2"); err == nil || !strings.Contains(err.Error(), "not empty") {
		f.Errorf("deleting an account with a container: %v", err)
	}
	must.Get(blobs(stranger).DeleteContainer(ctx, "loot", nil))
	f.account("delete", "acme2")
	f.awaitRevocation(stranger)
	if listed := must.Get(f.cluster.Run("account", "list")); !strings.Contains(listed, "acme ") || strings.Contains(listed, "acme2") {
		f.Errorf("the accounts are %q", listed)
	}
}

func (f *fixture) awaitRevocation(connection string) {
	start := time.Now()
	f.awaitStatus("the key to stop working", http.StatusForbidden, func() int {
		return statusOf(queues(connection).GetServiceProperties(f.Context(), nil))
	})
	if took := time.Since(start); took > 30*time.Second {
		f.Errorf("the key worked for another %s", took)
	}
}

func testRotatingAKeyRevokesOnlyThatKey(f *fixture) {
	before := f.account("create", "rotating")
	must.Get(queues(before[0]).CreateQueue(f.Context(), "jobs", nil))
	after := f.account("rotate", "rotating", "key1")
	f.awaitRevocation(before[0])
	for _, connection := range []string{before[1], after[0], f.account("keys", "rotating")[0], f.account("rotate", f.cluster.Account, "key2")[1]} {
		must.Get(queues(connection).GetServiceProperties(f.Context(), nil))
	}
}
