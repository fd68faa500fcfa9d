package blob

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// fixture is a blob in a container of its own.
type fixture struct {
	*testing.T
	store *objecttest.Store
	ref   Ref
}

func newFixture(t *testing.T) *fixture {
	store := objecttest.NewStore()
	f := &fixture{t, store, Ref{Container: Container{Catalog: catalog.New(catalog.Containers, store), Account: "account", Name: "scans"}, Name: "blob"}}
	f.ok(f.ref.Container.Create(t.Context(), nil, access.Private))
	return f
}

func (f *fixture) ok(_ any, err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) put(creation Creation) (Receipt, error) { return f.ref.Put(f.Context(), &creation) }

func (f *fixture) upload(offset int64, chunk string) error {
	return f.ref.Upload(f.Context, "id", offset, []byte(chunk))
}

func (f *fixture) expectRows(want int) {
	f.Helper()
	if got := f.store.Count("account/blob/scans/"); got != want {
		f.Fatalf("the container has %d rows, want %d", got, want)
	}
}

func (f *fixture) expectContent(want string) {
	f.Helper()
	content, err := f.ref.Read(f.Context(), 0, Range{}, Conditions{})
	f.ok(content, err)
	if string(content.Data) != want {
		f.Fatalf("the blob holds %q, want %q", content.Data, want)
	}
}

func (f *fixture) collectAfter(d time.Duration) {
	f.Helper()
	f.store.Advance(d)
	f.ok(nil, f.store.Collect(Expire, func() bool { return false }))
}

func TestAnUploadCountsOnlyIfEveryChunkIsThere(t *testing.T) {
	f := newFixture(t)
	f.ok(f.put(Creation{Type: BlockBlob, Body: Body{Last: []byte("old")}}))
	whole := Creation{Type: BlockBlob, Body: Body{UploadID: "id", Uploaded: 4, Last: []byte("ef")}}

	f.ok(nil, f.upload(0, "ab"))
	f.collectAfter(uploadLife)
	f.expectRows(1)
	f.ok(nil, f.upload(2, "cd"))
	if _, err := f.put(whole); codeOf(err) != codeOf(errUploadLost) {
		t.Fatalf("committing without the first chunk gave %v", err)
	}
	f.expectContent("old")

	f.collectAfter(uploadLife / 2)
	f.ok(nil, f.upload(0, "ab"))
	f.collectAfter(uploadLife / 2) // Each chunk gives them all a new life.
	f.ok(f.put(whole))
	f.expectContent("abcdef")
	f.expectRows(1)
}

func TestOnlyChunksAreSentAgainAfterAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.ok(f.put(Creation{Type: AppendBlob}))
	runs := map[*partition.Command]int{}
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		runs[command]++
		if runs[command] == 1 && command.Effect == partition.Writes {
			return nil, rpc.Errorf(rpc.Unknown, "the answer was lost")
		}
		return reply, err
	}
	f.ok(nil, f.upload(0, "ab"))
	if _, err := f.ref.Append(f.Context(), &Appendix{Body: Body{"id", 2, []byte("c")}}); rpc.CodeOf(err) != rpc.Unknown {
		t.Errorf("an append whose answer was lost gave %v", err)
	}
	f.expectContent("abc")
}

func TestUncommittedBlocksExpireTogether(t *testing.T) {
	f := newFixture(t)
	f.ok(nil, f.ref.PutBlock(f.Context(), []byte("a"), Body{Last: []byte("1")}, Conditions{}))
	f.collectAfter(stageLife - time.Hour)
	f.ok(nil, f.ref.PutBlock(f.Context(), []byte("b"), Body{Last: []byte("2")}, Conditions{}))
	f.collectAfter(stageLife - time.Hour)
	f.expectRows(3)
	f.collectAfter(time.Hour)
	f.expectRows(0)
}

func TestTheLongestBlockListCommitsUnderTheLongestName(t *testing.T) {
	f := newFixture(t)
	f.ref.Name = strings.Repeat("語", 1024)
	choices := make([]BlockChoice, MaxBlocks)
	for i := range choices {
		choices[i] = BlockChoice{fmt.Appendf(nil, "%064d", i%3000), Latest}
		if i < 3000 { // Enough that deleting them one by one would be too much.
			f.ok(nil, f.ref.PutBlock(f.Context(), choices[i].ID, Body{Last: []byte("x")}, Conditions{}))
		}
	}
	f.ok(f.ref.PutBlockList(f.Context(), choices, Attributes{}, Conditions{}))
	f.ok(f.ref.Snapshot(f.Context(), nil, Conditions{}))
	f.ok(nil, f.ref.Delete(f.Context(), &Deletion{Sweep: WithSnapshots}))
	f.expectRows(0)
}

func TestWritesToALongBlobStaySmall(t *testing.T) {
	const writes, limitBytes = 3000, 16 << 10
	page := make([]byte, PageBytes)
	for kind, write := range map[Type]func(context.Context, Ref, int64) (Receipt, error){
		AppendBlob: func(ctx context.Context, r Ref, _ int64) (Receipt, error) {
			return r.Append(ctx, &Appendix{Body: Body{Last: page}})
		},
		PageBlob: func(ctx context.Context, r Ref, i int64) (Receipt, error) {
			from := i * 1237 % writes * PageBytes
			return r.PutPages(ctx, &PageWrite{Range: Range{from, from + PageBytes}, Data: page})
		},
	} {
		f := newFixture(t)
		f.ok(f.put(Creation{Type: kind, Size: map[Type]int64{PageBlob: writes * PageBytes}[kind]}))
		for i := range int64(writes) {
			f.ok(write(t.Context(), f.ref, i))
			if work := f.store.TakeWork(); work.BytesWritten > limitBytes {
				t.Fatalf("write %d to a %s cost %+v", i, kind, work)
			}
		}
		f.ok(f.put(Creation{Type: kind}))
		f.expectRows(1)
	}
}

func TestListingSkipsWhatItDoesNotShow(t *testing.T) {
	f := newFixture(t)
	for i := range 100 {
		f.ref.Name = fmt.Sprint("folder/", i)
		f.ok(f.put(Creation{Type: BlockBlob}))
		f.ref.Name = "plain"
		f.ok(f.put(Creation{Type: BlockBlob}))
		f.ok(f.ref.Snapshot(f.Context(), nil, Conditions{}))
	}
	f.store.TakeWork()
	var names []string
	progress, err := f.ref.Container.List(f.Context(), &Listing{Delimiter: "/", Limit: 10}, func(e *Entry) { names = append(names, string(e.Name)) })
	if work := f.store.TakeWork(); err != nil || progress != Done || fmt.Sprint(names) != "[folder/ plain]" || work.Walked > 4 {
		t.Errorf("listed %q (%v, %v) at a cost of %+v", names, progress, err, work)
	}
}

func TestAWriteEndsALapsedLease(t *testing.T) {
	f := newFixture(t)
	f.ok(f.put(Creation{Type: BlockBlob}))
	f.ok(f.ref.Lease(f.Context(), LeaseRequest{Action: Acquire, Proposed: "a", Seconds: 15}, Conditions{}))
	f.ok(f.put(Creation{Type: BlockBlob, Conditions: Conditions{LeaseID: "a"}}))
	if _, err := f.put(Creation{Type: BlockBlob}); codeOf(err) != codeOf(errLeaseMissing) {
		t.Fatalf("the lease did not outlive an overwrite by its holder: %v", err)
	}
	f.store.Advance(15 * time.Second)
	f.ok(f.put(Creation{Type: BlockBlob}))
	if _, err := f.ref.Lease(f.Context(), LeaseRequest{Action: Renew, ID: "a"}, Conditions{}); codeOf(err) != codeOf(errLeaseMismatch) {
		t.Errorf("renewing after another's write gave %v", err)
	}
}

// A restore parks a span for each chunk of a blob. Under the longest name, a few thousand outweigh one command.
func TestMoreParkedSpansThanOneCommandCanDeleteStillGo(t *testing.T) {
	f := newFixture(t)
	boundary, err := Locate(f.Context(), f.store, "account", "scans", strings.Repeat("n", 1024))
	f.ok(boundary, err)
	run := func(step func(partition.Tx, *Parking) error) {
		command := &partition.Command{Effect: partition.Writes, Bulk: true, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
			tx.Lock(boundary)
			return nil, step(tx, ParkingOf(tx, boundary, "id"))
		}}
		f.ok(f.store.Execute(f.Context(), command, partition.Request{Key: boundary}))
	}
	for place := range uint64(3 * partition.MaxWriteBytes / len(boundary)) {
		run(func(_ partition.Tx, p *Parking) error {
			p.Put(stream.Span{Extent: 1, Length: 1}, place)
			return nil
		})
	}
	run(func(_ partition.Tx, p *Parking) error { return p.Clear() })
	for range 3 {
		f.collectAfter(uploadLife)
	}
	f.expectRows(0)
}

func TestALinkedAccountCanClearOrExpireAnyNumberOfParkedSpans(t *testing.T) {
	for name, letGo := range map[string]func(partition.Tx, *Parking) error{
		"clear":  func(tx partition.Tx, p *Parking) error { tx.Lock(); return p.Clear() },
		"expire": func(tx partition.Tx, p *Parking) error { return Expire(tx, p.upload) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			boundary, err := Locate(f.Context(), f.store, "account", "scans", strings.Repeat("\u20ac", 1000))
			f.ok(boundary, err)
			run := func(step func(partition.Tx, *Parking) error) {
				f.ok(f.store.Execute(f.Context(), &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
					return nil, step(tx, ParkingOf(tx, boundary, "id"))
				}}, partition.Request{Key: boundary}))
			}
			for place := range uint64(2700) {
				run(func(tx partition.Tx, p *Parking) error {
					tx.Lock()
					tx.RaiseMinVersion(partition.SiteRoles.Guard("account", partition.SiteRole{Term: 1, Role: partition.Primary}))
					p.Put(stream.Span{Extent: 1, Length: 1}, place)
					return nil
				})
			}
			f.store.Advance(uploadLife)
			for range 3 {
				run(letGo)
			}
			f.expectRows(0)
		})
	}
}

func TestEveryReadThatShowsALeaseDependsOnItsEnd(t *testing.T) {
	f := newFixture(t)
	ctx, container, request := f.Context(), f.ref.Container, LeaseRequest{Action: Acquire, Proposed: "a", Seconds: 15}
	f.ok(f.put(Creation{Type: BlockBlob}))
	ofBlob, err := f.ref.Lease(ctx, request, Conditions{})
	f.ok(ofBlob, err)
	ofContainer, err := container.Lease(ctx, request, Conditions{})
	f.ok(ofContainer, err)
	for name, tc := range map[string]struct {
		read  func()
		lease Lease
	}{
		"a blob":      {func() { f.expectContent("") }, ofBlob.Lease},
		"blobs":       {func() { f.ok(container.List(ctx, &Listing{Limit: 10}, func(*Entry) {})) }, ofBlob.Lease},
		"a container": {func() { f.ok(container.Stat(ctx, "")) }, ofContainer.Lease},
		"containers": {func() {
			entries, _, err := container.Catalog.List(ctx, container.Account, "", "", 10)
			f.ok(entries, err)
		}, ofContainer.Lease},
	} {
		f.store.DependedOn.Store(0)
		if tc.read(); f.store.DependedOn.Load() != tc.lease.Until.Time().UnixNano() {
			t.Errorf("reading %s does not depend on the end of the lease", name)
		}
	}
}

func TestNoAppendIsAcknowledgedThatNoFlushCouldTake(t *testing.T) {
	f := newFixture(t)
	f.ok(f.ref.Copy(f.Context(), Properties{Type: BlockBlob, Blocks: MaxBlocks - 2}, nil, Conditions{}))
	appendAt := func(position int64) (Receipt, error) {
		return f.ref.AppendToFile(f.Context(), &FileAppend{Position: position, Body: Body{Last: []byte("x")}, Sum: 1})
	}
	f.ok(appendAt(0))
	f.ok(appendAt(1))
	if _, err := appendAt(2); refusalCode(err) != "BlockCountExceedsLimit" {
		t.Errorf("one append too many gave %v", err)
	}
	f.ok(appendAt(1))
	f.ok(f.ref.Flush(f.Context(), &Flush{Length: 2}))
	f.expectContent("xx")
}
