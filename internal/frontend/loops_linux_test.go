package frontend

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/test/must"
)

// placeRecorder notes, by name, whether each command was last sent from a loop.
type placeRecorder struct {
	partition.Executor
	onLoop sync.Map
}

func (p *placeRecorder) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	p.onLoop.Store(command.Name, loop.HandleOf(ctx).OnLoop())
	return p.Executor.Execute(ctx, command, request)
}

// A handler that derives a context, or asks for its Done, still answers rightly. Only this test shows that it has become slow.
func TestCommonRequestsReachTheRouterOnALoopAndOthersOnAGoroutine(t *testing.T) {
	store, owner := objecttest.NewStore(), account.Development()
	store.Advance(time.Since(store.Now()))
	router, ctx := &placeRecorder{Executor: store}, t.Context()
	f := New(Config{Executor: router, Accounts: []account.Account{owner}, Admission: admission.New(), Log: slog.New(slog.DiscardHandler)})
	listen := func() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }
	l := Listeners{listen(), listen(), listen()}
	go f.Serve(ctx, l)
	connection := fmt.Sprintf("DefaultEndpointsProtocol=http;AccountName=%s;AccountKey=%s;BlobEndpoint=http://%s/%[1]s;QueueEndpoint=http://%[4]s/%[1]s;TableEndpoint=http://%[5]s/%[1]s",
		owner.Name, base64.StdEncoding.EncodeToString(owner.Keys[0]), l.Blob.Addr(), l.Queue.Addr(), l.Table.Addr())

	rows := must.Get(aztables.NewServiceClientFromConnectionString(connection, nil)).NewClient("rows")
	must.Get(rows.CreateTable(ctx, nil))
	must.Get(rows.AddEntity(ctx, []byte(`{"PartitionKey":"p","RowKey":"r"}`), nil))
	must.Get(rows.GetEntity(ctx, "p", "r", nil))
	must.Get(rows.NewListEntitiesPager(nil).NextPage(ctx))

	jobs := must.Get(azqueue.NewQueueClientFromConnectionString(connection, "jobs", nil))
	must.Get(jobs.Create(ctx, nil))
	must.Get(jobs.EnqueueMessage(ctx, "text", nil))
	must.Get(jobs.DequeueMessage(ctx, nil))

	blobs := must.Get(azblob.NewClientFromConnectionString(connection, nil))
	must.Get(blobs.CreateContainer(ctx, "papers", nil))
	must.Get(blobs.UploadBuffer(ctx, "papers", "one", []byte("text"), nil))
	must.Get(blobs.DownloadStream(ctx, "papers", "one", nil)).Body.Close()
	must.Get(blobs.NewListBlobsFlatPager("papers", nil).NextPage(ctx))

	for name, want := range map[string]bool{
		"table.write": true, "table.get": true, "table.query-large": true, "queue.put": true, "queue.receive": true, "blob.read": true, "blob.list": true,
		"catalog.create": false, "queue.create": false, "blob.put": false,
	} {
		if got, _ := router.onLoop.Load(name); got != want {
			t.Errorf("%s was sent from a loop: %v", name, got)
		}
	}
}
