package importer

import (
	"cmp"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/limits"
	"strake/test/must"
)

func (m *move) leavesAnUnfinishedCopyThatAClientHasWritten() {
	const only = "--prefix=blob/scans/halfway"
	var refuses atomic.Bool
	m.interpose(func(answer *http.Response, body []byte) []byte {
		if refuses.Load() && answer.Request.Header.Get("x-ms-range") != "" {
			answer.StatusCode = http.StatusBadRequest
		}
		return body
	})
	ctx, theirs, ours := m.Context(), m.from.scans().NewAppendBlobClient("halfway"), m.to.scans().NewAppendBlobClient("halfway")
	must.Get(theirs.Create(ctx, nil))
	must.Get(theirs.AppendBlock(ctx, noise(1, 100), nil))
	refuses.Store(true)
	m.fails("1 skipped", only)
	refuses.Store(false)
	must.Get(ours.AppendBlock(ctx, noise(2, 7), nil))
	m.fails("a client has written it", only, "--overwrite")
	if kept := must.Get(io.ReadAll(must.Get(ours.DownloadStream(ctx, nil)).Body)); len(kept) != 7 {
		m.Errorf("the client's 7 bytes have become %d", len(kept))
	}
}

func (m *move) undoesAClientsTier() {
	const only = "--prefix=blob/scans/tiered"
	m.from.put("tiered", 1, 10)
	m.succeeds("0 skipped", only)
	must.Get(m.to.scans().NewBlobClient("tiered").SetTier(m.Context(), blob.AccessTierArchive, nil))
	m.fails("a client has changed it", only)
	m.succeeds(finished, only, "--overwrite", "--final")
	must.Get(m.to.scans().NewBlobClient("tiered").DownloadBuffer(m.Context(), make([]byte, 10), nil))
}

func (m *move) undoesTheArchivingOfASnapshot() {
	const only = "--prefix=blob/scans/tiered"
	ctx, theirs := m.Context(), m.from.put("tiered", 1, 10)
	for seed := range 2 {
		must.Get(theirs.CreateSnapshot(ctx, nil))
		m.from.put("tiered", 2+seed, 10)
	}
	m.succeeds("0 skipped", only)
	states := func() (all []*blob.Client) {
		listing := &container.ListBlobsFlatOptions{Prefix: new("tiered"), Include: container.ListBlobsInclude{Snapshots: true}}
		for _, item := range must.Get(m.to.scans().NewListBlobsFlatPager(listing).NextPage(ctx)).Segment.BlobItems {
			all = append(all, must.Get(m.to.scans().NewBlobClient("tiered").WithSnapshot(*cmp.Or(item.Snapshot, new("")))))
		}
		return all
	}
	must.Get(states()[0].SetTier(ctx, blob.AccessTierArchive, nil))
	m.fails("a client has changed it", only)
	m.succeeds(finished, only, "--overwrite", "--final")
	for i, state := range states()[:3] {
		if got := must.Get(io.ReadAll(must.Get(state.DownloadStream(ctx, nil)).Body)); !slices.Equal(got, must.Get(io.ReadAll(noise(1+i, 10)))) {
			m.Errorf("state %d has other bytes", i)
		}
	}
}

func (m *move) asksForTheReleaseOfWhatHasGone() {
	const only = "--prefix=blob/scans/held"
	ctx := m.Context()
	for name, takeAway := range map[string]func(name string){
		"held-deleted":  func(name string) { must.Get(m.from.scans().NewBlobClient(name).Delete(ctx, nil)) },
		"held-replaced": func(name string) { m.from.put(name, 2, 10) },
	} {
		theirs, ours := m.from.put(name, 1, 10), m.to.scans().NewBlobClient(name)
		must.Get(theirs.SetLegalHold(ctx, true, nil))
		must.Get(theirs.SetImmutabilityPolicy(ctx, time.Now().Add(time.Hour), nil))
		m.succeeds("0 skipped", only)
		must.Get(theirs.SetLegalHold(ctx, false, nil))
		must.Get(theirs.DeleteImmutabilityPolicy(ctx, nil))
		takeAway(name)
		m.fails("release it here", only)
		must.Get(ours.SetLegalHold(ctx, false, nil))
		m.fails("delete that policy here", only)
		must.Get(ours.DeleteImmutabilityPolicy(ctx, nil))
		m.succeeds("0 skipped", only)
	}
}

func (m *move) keepsAPolicyThatHasEnded() {
	const only = "--prefix=blob/scans/ended"
	ctx, theirs := m.Context(), m.from.put("ended", 1, 10)
	until := time.Now().Add(limits.AnswerTime).Truncate(time.Second)
	must.Get(theirs.SetImmutabilityPolicy(ctx, until, nil))
	deleted := m.from.put("ended-deleted", 1, 10)
	must.Get(deleted.SetImmutabilityPolicy(ctx, until, nil))
	time.Sleep(time.Until(until) + time.Second)
	m.succeeds("0 skipped", only)
	must.Get(deleted.DeleteImmutabilityPolicy(ctx, nil))
	m.fails("delete that policy here", only, "--final")
	must.Get(m.to.scans().NewBlobClient("ended-deleted").DeleteImmutabilityPolicy(ctx, nil))
	m.succeeds(finished, only, "--final")
	if _, err := m.to.scans().NewBlobClient("ended").SetMetadata(ctx, nil, nil); err == nil || !strings.Contains(err.Error(), "BlobImmutableDueToPolicy") {
		m.Errorf("a change of its metadata gives %v", err)
	}
}

func (m *move) locksNoPolicyBeyondTheSources() {
	const only = "--prefix=blob/scans/policy"
	ctx, renewed, shortened := m.Context(), m.from.put("policy-renewed", 1, 10), m.from.put("policy-shortened", 1, 10)
	soon, locked := time.Now().Add(limits.AnswerTime).Truncate(time.Second), &blob.SetImmutabilityPolicyOptions{Mode: new(blob.ImmutabilityPolicySettingLocked)}
	must.Get(renewed.SetImmutabilityPolicy(ctx, soon, locked))
	must.Get(shortened.SetImmutabilityPolicy(ctx, soon.Add(2*time.Hour), nil))
	m.succeeds("0 skipped", only)
	time.Sleep(time.Until(soon) + time.Second)
	must.Get(renewed.SetImmutabilityPolicy(ctx, soon.Add(time.Hour), nil))
	must.Get(shortened.SetImmutabilityPolicy(ctx, soon.Add(time.Hour), locked))
	m.fails("delete that policy here", only)
	for _, name := range []string{"policy-renewed", "policy-shortened"} {
		if _, err := m.to.scans().NewBlobClient(name).DeleteImmutabilityPolicy(ctx, nil); err != nil {
			m.Errorf("deleting the policy of %s gives %v", name, err)
		}
	}
}

// status sends a request for a path in "scans", which is taken as it is written.
func (a account) status(method, path, query, body string) int {
	at := must.Get(url.Parse(must.Get(a.scans().GetSASURL(sas.ContainerPermissions{Read: true, Write: true}, time.Now().Add(time.Hour), nil))))
	at.Path, at.RawQuery = at.Path+"/"+path, at.RawQuery+query
	answer := must.Get(http.DefaultClient.Do(must.Get(http.NewRequestWithContext(a.t.Context(), method, at.String(), strings.NewReader(body)))))
	answer.Body.Close()
	return answer.StatusCode
}

func (m *move) keepsTheOtherNamesOfFiles() {
	m.from.status(http.MethodPut, "lake/empty", "&resource=file", "")
	m.from.status(http.MethodPut, "lake/full", "&resource=file", "")
	m.from.status(http.MethodPatch, "lake/full", "&action=append&position=0&flush=true", "x")
	m.from.status(http.MethodPut, "lake/no-blocks", "&comp=blocklist", "<BlockList></BlockList>")
	m.from.status(http.MethodPut, "lake/blocks", "&comp=block&blockid=AAAAAAAAAAA%3D", "x")
	m.from.status(http.MethodPut, "lake/blocks", "&comp=blocklist", "<BlockList><Latest>AAAAAAAAAAA=</Latest></BlockList>")
	m.from.put("lake/grown", 1, 10)
	m.from.status(http.MethodPatch, "lake/grown", "&action=append&position=10&flush=true", "x")
	m.from.status(http.MethodPut, "/lake/full", "&comp=blocklist", "<BlockList></BlockList>")
	m.succeeds("0 changing, 0 skipped", "--prefix=blob/scans/")
	must.Get(m.from.scans().NewBlobClient("/lake/full").Delete(m.Context(), &blob.DeleteOptions{DeleteSnapshots: new(blob.DeleteSnapshotsOptionTypeInclude)}))
	m.succeeds(finished, "--prefix=blob/scans/", "--final")
	for name, want := range map[string]int{
		"/lake": http.StatusOK, "/lake/empty": http.StatusOK, "/lake/full": http.StatusOK, "/lake/grown": http.StatusOK,
		"lake/no-blocks": http.StatusOK, "/lake/no-blocks": http.StatusNotFound, "lake/blocks": http.StatusOK, "/lake/blocks": http.StatusNotFound,
	} {
		if theirs, ours := m.from.status(http.MethodGet, name, "", ""), m.to.status(http.MethodGet, name, "", ""); theirs != want || ours != want {
			m.Errorf("%s gets %d at the source and %d here, want %d", name, theirs, ours, want)
		}
	}
}

func (m *move) protectSource(flags ...string) {
	m.cluster.JSON(nil, append([]string{"account", "protect", "from" + strings.TrimPrefix(m.name, "to")}, flags...)...)
}

func (m *move) keepsUndeletedSnapshotsInOrder() {
	const only = "--prefix=blob/scans/growing"
	ctx, theirs := m.Context(), m.from.scans().NewBlobClient("growing")
	var taken []string
	for size := 1; size <= 4; size++ {
		taken = append(taken, *must.Get(m.from.put("growing", size, size).CreateSnapshot(ctx, nil)).Snapshot)
	}
	m.protectSource("--keep-blobs", "7d")
	must.Get(must.Get(theirs.WithSnapshot(taken[1])).Delete(ctx, nil))
	m.succeeds("0 skipped", only)
	must.Get(theirs.Undelete(ctx, nil))
	m.succeeds(finished, only, "--final")
	var sizes []int64
	options := &container.ListBlobsFlatOptions{Prefix: new("growing"), Include: container.ListBlobsInclude{Snapshots: true}}
	for _, item := range must.Get(m.to.scans().NewListBlobsFlatPager(options).NextPage(ctx)).Segment.BlobItems {
		sizes = append(sizes, *item.Properties.ContentLength)
	}
	if !slices.Equal(sizes, []int64{1, 2, 3, 4, 4}) {
		m.Errorf("the snapshots and the blob have the sizes %v", sizes)
	}
}

func (m *move) namesASnapshotWithoutABlob() {
	m.protectSource("--versioning", "--keep-blobs", "7d")
	ctx, theirs := m.Context(), m.from.put("lone", 1, 10)
	must.Get(theirs.CreateSnapshot(ctx, nil))
	must.Get(theirs.Delete(ctx, &blob.DeleteOptions{DeleteSnapshots: new(blob.DeleteSnapshotsOptionTypeInclude)}))
	must.Get(theirs.Undelete(ctx, nil))
	m.fails("snapshots of it, but no blob", "--prefix=blob/scans/lone")
	m.from.put("lone", 2, 10)
	m.succeeds(finished, "--prefix=blob/scans/lone", "--final")
}

func (m *move) leavesAContainerWithAClientsBlocks() {
	ctx, ours := m.Context(), m.to.scans().NewBlockBlobClient("whole")
	must.Get(m.to.scans().Create(ctx, nil))
	must.Get(ours.StageBlock(ctx, "AAAA", noise(1, 10), nil))
	m.fails("it is not empty here", "--prefix=blob/scans")
	must.Get(ours.CommitBlockList(ctx, []string{"AAAA"}, nil))
}
