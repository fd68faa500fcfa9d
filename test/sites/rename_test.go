package sites_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

// interruptRename leaves what a front-end does that dies as it begins to rename "old" to "new".
func (p *pair) interruptRename(suspended bool) {
	scans := blob.Container{Catalog: catalog.New(catalog.Containers, p.From.Accounts.Executor), Account: p.Account, Name: "scans"}
	record := blob.Rename{
		ID: "id", Account: p.Account, Kind: blob.DirectoryRename, Suspended: suspended,
		Source: blob.Path{Container: "scans", Name: "old"}, Destination: blob.Path{Container: "scans", Name: "new"},
	}
	must.Succeed(p, blob.RenameLog{Executor: p.From.Accounts.Executor}.Put(p.Context(), &record))
	directory := blob.Attributes{Metadata: must.Get(rest.NewMetadata([]rest.Field{{Name: "hdi_isfolder", Value: "true"}}))}
	mark := &blob.Creation{Type: blob.BlockBlob, Attributes: directory}
	must.Get(blob.Ref{Container: scans, Name: "new"}.Delivering(record.ID).Put(p.Context(), mark))
}

func (p *pair) awaitNames(via cluster.Clients, container string, want ...string) {
	p.Helper()
	time.Sleep(3 * blob.RenameGrace) // The time is virtual.
	p.primary.Await("the rename", func() error {
		var names []string
		for _, b := range must.Get(via.Blobs.NewListBlobsFlatPager(container, nil).NextPage(p.Context())).Segment.BlobItems {
			names = append(names, *b.Name)
		}
		if !slices.Equal(names, want) {
			return fmt.Errorf("there are %q, want %q", names, want)
		}
		return nil
	})
}

func TestASuspendedRenameOutlastsALinkAndAFailover(t *testing.T) {
	withPair(t, func(p *pair) {
		leased := func() *lease.BlobClient {
			return must.Get(lease.NewBlobClient(p.primary.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("old/a"), nil))
		}
		must.Succeed(p, p.put(own(p.primary), "old/a", noise(10)))
		must.Get(leased().AcquireLease(p.Context(), -1, nil))
		p.interruptRename(true)
		p.link()
		p.awaitNames(own(p.primary), "scans", "new", "old/a")
		must.Succeed(p, p.FailOver(p.Context()))
		p.reverse()
		must.Get(leased().BreakLease(p.Context(), nil))
		p.awaitNames(secondaryName(p.secondary), "scans", "new", "new/a")
	})
}

func TestARestoredRenameDeletesNoFileWhoseCopyTheOtherSiteLacks(t *testing.T) {
	withPair(t, func(p *pair) {
		backups := p.primary.Backups(nil)
		must.Succeed(p, p.put(own(p.primary), "old/a", noise(10)))
		p.interruptRename(false)
		a := must.Get(backups.Create(p.T))
		p.link()
		must.Succeed(p, backups.Restore(p.Context(), a, p.scansAs("again")))
		p.cut()
		p.awaitNames(own(p.primary), "again", "new", "new/a", "old/a")
		p.primary.Heal()
		p.awaitNames(secondaryName(p.secondary), "again", "new", "new/a")
	})
}

func TestAPromotionFinishesASuspendedRename(t *testing.T) {
	withPair(t, func(p *pair) {
		leased := func(c *harness.Cluster) *lease.BlobClient {
			return must.Get(lease.NewBlobClient(c.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("old/a"), nil))
		}
		must.Succeed(p, p.put(own(p.primary), "old/a", noise(10)))
		must.Get(leased(p.primary).AcquireLease(p.Context(), -1, nil))
		p.interruptRename(true)
		p.link()
		p.cut()
		must.Succeed(p, p.To.Seize(p.Context(), p.Account))
		must.Succeed(p, p.put(own(p.secondary), "old/later", noise(10)))
		must.Get(leased(p.secondary).BreakLease(p.Context(), nil))
		p.awaitNames(own(p.secondary), "scans", "new", "new/a", "old/later")
	})
}

func TestAPromotionFinishesARestoredRenameOnlyIfThatHasNotEnded(t *testing.T) {
	for _, ended := range []bool{false, true} {
		withPair(t, func(p *pair) {
			backups := p.primary.Backups(nil)
			must.Succeed(p, p.put(own(p.primary), "old/a", noise(10)))
			p.interruptRename(false)
			a := must.Get(backups.Create(p.T))
			p.link()
			must.Succeed(p, backups.Restore(p.Context(), a, p.scansAs("again")))
			p.awaitSync()
			if ended {
				p.awaitNames(secondaryName(p.secondary), "again", "new", "new/a")
				time.Sleep(blob.RenameGrace) // The time is virtual.
				p.awaitSync()
			}
			p.cut()
			must.Succeed(p, p.To.Seize(p.Context(), p.Account))
			if records := must.Get(blob.RenameLog{Executor: p.To.Accounts.Executor}.All(p.Context())); ended != (len(records) == 0) {
				p.Errorf("the promoted site has the records %+v", records)
			}
			p.awaitNames(own(p.secondary), "again", "new", "new/a")
		})
	}
}

func TestALinkDoesNotRefuseTheRetryOfARenameThatHasBegun(t *testing.T) {
	withPair(t, func(p *pair) {
		scans := own(p.primary).Blobs.ServiceClient().NewContainerClient("scans")
		rename := func(to string) int {
			address, signature, _ := strings.Cut(must.Get(scans.GetSASURL(sas.ContainerPermissions{Read: true, Write: true, Delete: true}, time.Now().Add(time.Hour), nil)), "?")
			request := must.Get(http.NewRequestWithContext(p.Context(), http.MethodPut, address+"/"+to+"?"+signature, nil))
			request.Header.Set("x-ms-rename-source", "/scans/old")
			response := must.Get(p.primary.HTTP.Do(request))
			response.Body.Close()
			return response.StatusCode
		}
		must.Succeed(p, p.put(own(p.primary), "old/a", noise(10)))
		leased := must.Get(lease.NewBlobClient(scans.NewBlobClient("old/a"), nil))
		must.Get(leased.AcquireLease(p.Context(), -1, nil))
		p.interruptRename(true)
		p.link()
		if other, retry := rename("other"), rename("new"); other != http.StatusBadRequest || retry != http.StatusInternalServerError {
			p.Errorf("a new rename gets %d, and the retry %d", other, retry)
		}
		must.Get(leased.BreakLease(p.Context(), nil))
		p.cut()
		if retry := rename("new"); retry != http.StatusInternalServerError {
			p.Errorf("while the copy cannot cross, the retry gets %d", retry)
		}
		p.awaitNames(own(p.primary), "scans", "new", "new/a", "old/a")
		p.primary.Heal()
		p.awaitNames(secondaryName(p.secondary), "scans", "new", "new/a")
	})
}
