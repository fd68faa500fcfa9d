package backup_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/known"
	"strake/test/must"
)

const imageBytes, sharers = 4 << 20, 12

// restoreShared fails the test unless the blobs come back, and returns an error if they take much more room.
func restoreShared(t *testing.T, share func(*container.Client)) error {
	source, target, place := start(t), start(t), t.TempDir()
	must.Get(source.Clients().Blobs.CreateContainer(t.Context(), "images", nil))
	share(source.Clients().Blobs.ServiceClient().NewContainerClient("images"))
	before := create(source, place).Bytes
	target.JSON(nil, "backup", "restore", "--from", place)
	expectContents(t, target.Clients(), contents(t, source.Clients()))
	if after := create(target, t.TempDir()).Bytes; after > 2*before {
		return fmt.Errorf("%d bytes were restored as %d", before, after)
	}
	return nil
}

func TestTheSnapshotsOfAPageBlobShareItsBytesAfterARestore(t *testing.T) {
	t.Parallel()
	must.Succeed(t, restoreShared(t, func(in *container.Client) {
		disk := in.NewPageBlobClient("disk")
		must.Get(disk.Create(t.Context(), 2*imageBytes, nil))
		write := func(offset, count int64) {
			must.Get(disk.UploadPages(t.Context(), streaming.NopCloser(bytes.NewReader(noise(int(count)))), blob.HTTPRange{Offset: offset, Count: count}, nil))
		}
		write(0, imageBytes)
		write(imageBytes, imageBytes) // With this the blob takes several batches.
		for i := range int64(sharers) {
			write(i*40<<10, 16<<10)
			write(imageBytes+i*40<<10+512, 16<<10)
			must.Get(disk.CreateSnapshot(t.Context(), nil))
		}
	}))
}

func TestCopiesOfABlobShareItsBytesAfterARestore(t *testing.T) {
	t.Parallel()
	known.Bug(t, "restore-size", restoreShared(t, func(in *container.Client) {
		must.Get(in.NewBlockBlobClient("image").UploadBuffer(t.Context(), noise(imageBytes), nil))
		for i := range sharers {
			must.Get(in.NewBlobClient(fmt.Sprint("copy", i)).StartCopyFromURL(t.Context(), in.NewBlobClient("image").URL(), nil))
		}
	}))
}

func TestARestoreThatWillNotFitChangesNothing(t *testing.T) {
	t.Parallel()
	const copies, capacity = 200, 512 << 20
	source, target, place, ctx := start(t), start(t, "--allow-faults"), t.TempDir(), t.Context()
	for _, name := range []string{"images", "other"} {
		must.Get(source.Clients().Blobs.CreateContainer(ctx, name, nil))
		must.Get(source.Clients().Blobs.UploadBuffer(ctx, name, "image", noise(imageBytes), nil))
	}
	in := source.Clients().Blobs.ServiceClient().NewContainerClient("images")
	for i := range copies {
		must.Get(in.NewBlobClient(fmt.Sprint("copy", i)).StartCopyFromURL(ctx, in.NewBlobClient("image").URL(), nil))
	}
	create(source, place)
	for _, id := range target.IDs(admin.Extent) {
		config := must.Get(node.LoadConfig(filepath.Join(target.Dir, id, local.ConfigFile)))
		must.Succeed(t, fault.Set(config.FaultFile, fault.State{Capacity: capacity}))
	}
	target.Await("the disks to shrink", func() error {
		status, err := stream.Status.Call(ctx, target.Admin.Leader, rpc.None{})
		if err == nil && (!status.RoomKnown || status.RoomBytes > capacity) {
			return fmt.Errorf("there is room for %d bytes", status.RoomBytes)
		}
		return err
	})
	expectRefusal(t, "the blobs need 808 MiB")(target.Run("backup", "restore", "--from", place))
	target.JSON(nil, "backup", "restore", "--from", place, "--container", "other") // Nothing is left to be resumed, and this fits.
}
