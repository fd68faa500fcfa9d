package blob_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestProtectionIsInForceEverywhereOnceItIsConfirmed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	f, ctx, ids := newFixture(t, c), t.Context(), c.IDs(admin.Frontend)
	via := func(i int) *service.Client { return c.ClientsVia(ids[i], cluster.QuickRetries).Blobs.ServiceClient() }
	for i := range ids { // Each front-end then has the container cached.
		f.put(fmt.Sprint(i), []byte("precious"))
		f.ok(via(i).NewContainerClient(f.name).NewBlobClient(fmt.Sprint(i)).GetProperties(ctx, nil))
	}
	policy := &service.RetentionPolicy{Enabled: new(true), Days: new(int32(3))}
	f.ok(via(0).SetProperties(ctx, &service.SetPropertiesOptions{DeleteRetentionPolicy: policy}))
	for i := range ids {
		client := via(i).NewContainerClient(f.name).NewBlobClient(fmt.Sprint(i))
		f.ok(client.Delete(ctx, nil))
		f.ok(client.Undelete(ctx, nil))
	}

	c.JSON(nil, "account", "protect", c.Account, "--keep-containers", "7d")
	f.ok(via(1).DeleteContainer(ctx, f.name, nil))
	if kept := len(f.deletedContainers()); kept != 1 {
		t.Errorf("%d containers were kept", kept)
	}
}

// pausingBody calls pause when its last MiB is asked for.
type pausingBody struct {
	*bytes.Reader
	pause func()
}

func (b pausingBody) Read(p []byte) (int, error) {
	if b.Len() <= mib {
		b.pause()
	}
	return b.Reader.Read(p)
}

func TestAnUploadThatIsUnderWayHeedsANewProtection(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	f, paused, resumed, uploaded := newFixture(t, c), make(chan struct{}), make(chan struct{}), make(chan error, 1)
	// The body is larger than sockets can hold, so the front-end has begun by the pause.
	var body io.ReadSeeker = pausingBody{bytes.NewReader(random(48 * mib)), sync.OnceFunc(func() { close(paused); <-resumed })}
	go func() {
		_, err := f.container.NewBlockBlobClient("doc").Upload(t.Context(), streaming.NopCloser(struct{ io.ReadSeeker }{body}), nil)
		uploaded <- err
	}()
	select {
	case <-paused:
	case err := <-uploaded:
		t.Fatal(err)
	}
	c.JSON(nil, "account", "protect", c.Account, "--keep-blobs", "7d")
	f.put("doc", []byte("written under protection"))
	close(resumed)
	must.Succeed(t, <-uploaded)
	if kept := len(f.listAll()) - 1; kept == 0 {
		t.Error("what the upload overwrote was not kept")
	}
}
