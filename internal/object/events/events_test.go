package events

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/linkedin/goavro/v2"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/test/must"
)

const owner, endpoint = "acct", "https://blobs.example/acct"

// world is an account with the container scans and the queue jobs. The test plays the pumps.
type world struct {
	*testing.T
	*Service
	store    *objecttest.Store
	registry account.Registry
	scans    blob.Container
}

func newWorld(t *testing.T) *world {
	store := objecttest.NewStore()
	w := &world{T: t, store: store, Service: New(Config{Executor: store, Log: slog.New(slog.DiscardHandler)})}
	w.registry = account.Registry{Executor: store, Configured: []account.Account{{Name: owner}}}
	w.scans = blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: owner, Name: "scans", Protections: w}
	must.Get(w.scans.Create(t.Context(), nil, access.Private))
	_, _, err := queue.Client{Executor: store}.Create(t.Context(), queue.Name{Account: owner, Queue: "jobs"}, nil)
	must.Succeed(t, err)
	return w
}

func (w *world) SettingsSince(ctx context.Context, name string, version uint64) (blob.Settings, error) {
	return must.Get(account.Load(ctx, w.store, account.Snapshot{})).SettingsSince(ctx, name, version)
}

func (w *world) subscribe(s account.Subscription) {
	s.Name, s.Container = "rule", "scans"
	must.Get(w.registry.Subscribe(w.Context(), owner, endpoint, s))
}

func (w *world) setFeed(on bool) {
	must.Get(w.registry.SetChangeFeed(w.Context(), owner, endpoint, on, 0))
}

func (w *world) put(names ...string) {
	for _, name := range names {
		must.Get(blob.Ref{Container: w.scans, Name: name}.Put(w.Context(), &blob.Creation{Type: blob.BlockBlob}))
	}
}

// spooled forwards what has been announced, and takes the entries that this makes on a channel.
func (w *world) spooled(channel partition.Channel) []partition.Entry {
	w.drain(w.forward, w.store.TakeEntries(blob.ChangeChannel))
	return w.store.TakeEntries(channel)
}

func (w *world) drain(deliver func(context.Context, []partition.Entry) (int, error), entries []partition.Entry) {
	for len(entries) > 0 {
		entries = entries[must.Get(deliver(w.Context(), entries)):]
	}
}

func (w *world) messages(name string) (texts [][]byte) {
	for _, m := range must.Get(queue.Client{Executor: w.store}.Receive(w.Context(), nil, queue.Name{Account: owner, Queue: name}, 32, 1000*time.Hour)) {
		texts = append(texts, must.Get(base64.StdEncoding.AppendDecode(nil, m.Text)))
	}
	return texts
}

func summarize(encoded ...[]byte) (summaries []string) {
	for _, one := range encoded {
		var e struct {
			Subject, EventType string
			Data               struct{ API string }
		}
		must.Get(0, json.Unmarshal(one, &e))
		_, name, _ := strings.Cut(e.Subject, "/blobs/")
		summaries = append(summaries, fmt.Sprint(strings.TrimPrefix(e.EventType, "Microsoft.Storage."), " ", e.Data.API, " ", name))
	}
	return summaries
}

func (w *world) feedContainer() blob.Container {
	return blob.Container{Catalog: w.scans.Catalog, Account: owner, Name: blob.FeedContainer, Protections: w}
}

func (w *world) download(name string) []byte {
	return must.Get(blob.Ref{Container: w.feedContainer(), Name: name}.Read(w.Context(), 0, blob.Range{To: 1 << 20}, blob.Conditions{})).Data
}

func (w *world) listFeed(prefix string) (names []string) {
	must.Get(w.feedContainer().List(w.Context(), &blob.Listing{Prefix: prefix, Limit: 1000}, func(e *blob.Entry) { names = append(names, string(e.Name)) }))
	return names
}

// readFeed goes through the segments, as Azure's clients do.
func (w *world) readFeed() (summaries []string) {
	for _, name := range w.listFeed("idx/segments/") {
		var manifest struct{ ChunkFilePaths []string }
		must.Succeed(w, json.Unmarshal(w.download(name), &manifest))
		for _, name := range w.listFeed(strings.TrimPrefix(manifest.ChunkFilePaths[0], blob.FeedContainer+"/")) {
			for file := must.Get(goavro.NewOCFReader(bytes.NewReader(w.download(name)))); file.Scan(); {
				summaries = append(summaries, summarize(must.Get(json.Marshal(must.Get(file.Read()))))...)
			}
		}
	}
	return summaries
}

func (w *world) expect(got []string, want ...string) {
	w.Helper()
	if !slices.Equal(got, want) {
		w.Errorf("got %q, want %q", got, want)
	}
}

func TestAnEventIsInEventGridsSchema(t *testing.T) {
	change := blob.ChangeRecord{
		Container: "scans", Name: "in/ä ?#%.pdf", Stamp: 17672256000000001, Kind: blob.Created, Type: blob.BlockBlob, Size: 7, Modified: 17672256000000000,
		Cause: blob.Cause{Operation: "PutBlob", ClientRequestID: "mine"},
	}
	const stored = "02057363616e730d696e2fc3a4203f23252e70646681808aeaab9ab21f0107507574426c6f6200046d696e6501000780808aeaab9ab21f0000"
	const want = `{"topic":"/subscriptions/00000000-0000-0000-0000-000000000000/resourceGroups/strake/providers/Microsoft.Storage/storageAccounts/acct",` +
		`"subject":"/blobServices/default/containers/scans/blobs/in/ä ?#%.pdf","eventType":"Microsoft.Storage.BlobCreated",` +
		`"eventTime":"2026-01-01T00:00:00.0000001Z","id":"8107bfd2-35e6-521e-b4d1-7fba2a34d805","data":{"api":"PutBlob","clientRequestId":"mine",` +
		`"requestId":"00000000-0000-0000-0000-000000000000","eTag":"0x8DE48C8B4F80000","contentType":"application/octet-stream","contentLength":7,` +
		`"blobType":"BlockBlob","url":"https://blobs.example/acct/scans/in/%C3%A4%20%3F%23%25.pdf","sequencer":"0000000000000000003EC8D2BD428001"},` +
		`"dataVersion":"","metadataVersion":"1"}`
	if got := fmt.Sprintf("%x", must.Get(change.MarshalBinary())); got != stored {
		t.Errorf("it is stored as %s", got)
	}
	if got := string(describe(owner, endpoint, &change).forEventGrid()); got != want {
		t.Errorf("it is sent as %s", got)
	}
}

func TestEachDestinationHearsOfTheChangesThatItAskedFor(t *testing.T) {
	w, ctx, none := newWorld(t), t.Context(), blob.Conditions{}
	w.put("in/before")
	w.subscribe(account.Subscription{Prefix: "in/", Queue: "jobs"})
	w.setFeed(true)
	must.Get(w.registry.Protect(ctx, owner, func(p *blob.Protection) { p.KeepBlobs = time.Hour }))
	w.put("in/a", "out/b")
	a := blob.Ref{Container: w.scans, Name: "in/a"}
	if _, err := a.Put(ctx, &blob.Creation{Type: blob.BlockBlob, Conditions: blob.Conditions{IfNoneMatch: "*"}}); err == nil {
		t.Fatal("the blob was created twice")
	}
	must.Get(a.SetMetadata(ctx, nil, none))
	must.Get(a.SetTier(ctx, 0, "Cool", none))
	snapshot := must.Get(a.Snapshot(ctx, nil, none)).Snapshot
	if a.Delete(ctx, &blob.Deletion{}) == nil {
		t.Fatal("a blob with a snapshot was deleted")
	}
	must.Succeed(t, errors.Join(a.Delete(ctx, &blob.Deletion{Snapshot: snapshot}), a.Delete(ctx, &blob.Deletion{}), a.Undelete(ctx), a.Undelete(ctx)))
	must.Get(a.Flush(ctx, &blob.Flush{}))
	must.Get(a.Copy(ctx, blob.Properties{Type: blob.BlockBlob}, nil, none))
	w.store.Advance(time.Hour)
	_, _, err := w.scans.Sweep(ctx, blob.Rule{Prefix: "in/b", BlobAge: time.Second}, nil)
	must.Succeed(t, err)
	w.scans.Name = "other"
	must.Get(w.scans.Create(ctx, nil, access.Private))
	w.put("in/elsewhere")

	w.drain(w.notify, w.spooled(subscriptionChannel))
	w.drain(w.publish, w.spooled(FeedChannel))
	both := []string{"BlobDeleted DeleteBlob in/a", "BlobCreated UndeleteBlob in/a", "BlobCreated Flush in/a", "BlobCreated CopyBlob in/a", "BlobDeleted DeleteBlob in/before"}
	w.expect(summarize(w.messages("jobs")...), slices.Concat([]string{"BlobCreated PutBlob in/a"}, both)...)
	w.expect(w.readFeed(), slices.Concat([]string{
		"BlobCreated PutBlob in/a", "BlobCreated PutBlob out/b", "BlobPropertiesUpdated SetBlobMetadata in/a", "BlobTierChanged SetBlobTier in/a",
		"BlobSnapshotCreated SnapshotBlob in/a", "BlobDeleted DeleteBlob in/a",
	}, both, []string{"BlobCreated PutBlob in/elsewhere"})...)
}

func TestASpoolThatIsDownDoesNotFloodTheOthers(t *testing.T) {
	w := newWorld(t)
	w.subscribe(account.Subscription{Queue: "jobs"})
	w.setFeed(true)
	w.put("a")
	announced := w.store.TakeEntries(blob.ChangeChannel)
	w.config.Executor = without{w.store, Spool{owner, must.Get(w.settingsOf(t.Context(), owner)).Subscriptions[0].Destination()}}
	for range 3 {
		if n, err := w.forward(t.Context(), announced); n > 0 || err == nil {
			t.Fatalf("%d changes were forwarded: %v", n, err)
		}
		w.store.Advance(2 * time.Hour)
	}
	if got := w.store.TakeEntries(FeedChannel); len(got) != 1 {
		t.Errorf("the feed has got the change %d times", len(got))
	}
}

// without is an executor that cannot reach one spool.
type without struct {
	partition.Executor
	down Spool
}

func (e without) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if bytes.Equal(request.Key, e.down.Boundary()) {
		return nil, errors.New("it is down")
	}
	return e.Executor.Execute(ctx, command, request)
}

func TestADeletedContainerKeepsItsEventsUntilTheyAreForwarded(t *testing.T) {
	w := newWorld(t)
	w.subscribe(account.Subscription{Queue: "jobs"})
	w.put("a")
	must.Succeed(t, w.scans.Delete(t.Context(), blob.Conditions{}))
	if entries, _, err := w.scans.Catalog.ListAll(t.Context(), owner, "", "", 10); len(entries) > 0 || err != nil {
		t.Errorf("the containers are %v: %v", entries, err)
	}
	if w.scans.Catalog.FinishDeletes(t.Context(), owner) == nil {
		t.Error("the delete counts as finished")
	}
	must.Get(w.scans.Create(t.Context(), nil, access.Private))
	w.drain(w.notify, w.spooled(subscriptionChannel))
	w.expect(summarize(w.messages("jobs")...), "BlobCreated PutBlob a")
	must.Succeed(t, w.scans.Catalog.ResumeDeletes(t.Context(), owner))
	if rows := w.store.Count("acct/blob/scans/"); rows > 0 {
		t.Errorf("the container still has %d rows", rows)
	}
}

func TestEventsWaitForAQueueUntilTheyAreUnsubscribed(t *testing.T) {
	w := newWorld(t)
	w.subscribe(account.Subscription{Queue: "missing"})
	w.put("a")
	entries := w.spooled(subscriptionChannel)
	if n, err := w.notify(t.Context(), entries); n != 0 || err == nil {
		t.Errorf("%d events went to a missing queue: %v", n, err)
	}
	must.Get(w.registry.Unsubscribe(t.Context(), owner, "rule"))
	w.drain(w.notify, entries)
	if got := w.Stats(); got != (Stats{Dropped: 1}) {
		t.Errorf("the counts are %+v", got)
	}
}

// serveWebhook answers with a status if a request has the blob "poison", and otherwise takes its events.
func (w *world) serveWebhook(status int) (taken func() []string) {
	var mu sync.Mutex
	var got []string
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		var batch []json.RawMessage
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil || r.URL.Path != "/" || len(batch) > 4 || r.Header.Get("Aeg-Event-Type") != "Notification" {
			w.Errorf("%s got %d events: %v", r.URL, len(batch), err)
		}
		if slices.ContainsFunc(batch, func(e json.RawMessage) bool { return bytes.Contains(e, []byte("poison")) }) {
			http.Redirect(answer, r, "/elsewhere", status)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, e := range batch {
			got = append(got, summarize(e)...)
		}
	}))
	w.Cleanup(server.Close)
	w.subscribe(account.Subscription{Webhook: server.URL + "/?code=secret", Batch: 4})
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return got
	}
}

func TestOnlyTheEventThatAWebhookRejectsIsDeadLettered(t *testing.T) {
	w := newWorld(t)
	taken := w.serveWebhook(http.StatusBadRequest)
	w.put("a", "b", "poison", "c", "d")
	w.drain(w.notify, w.spooled(subscriptionChannel))
	w.expect(taken(), "BlobCreated PutBlob a", "BlobCreated PutBlob b", "BlobCreated PutBlob c", "BlobCreated PutBlob d")
	w.expect(summarize(w.messages("rule-deadletter")...), "BlobCreated PutBlob poison")
}

func TestAFailingWebhookIsTriedForADay(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusNotFound, http.StatusTemporaryRedirect} {
		w := newWorld(t)
		taken := w.serveWebhook(status)
		w.put("poison", "a")
		entries := w.spooled(subscriptionChannel)
		expectFailure := func(after time.Duration, failingFor time.Duration) {
			t.Helper()
			w.store.Advance(after)
			w.outages.known = map[Spool]outage{{owner, "rule"}: {time.Now().Add(-failingFor), time.Now()}}
			if n, err := w.notify(t.Context(), entries); n != 0 || err != statusError(status) {
				t.Fatalf("%d events were delivered: %v", n, err)
			}
		}
		expectFailure(maxWait-time.Minute, minOutage)
		expectFailure(2*time.Minute, 0)
		w.outages.known[Spool{owner, "rule"}] = outage{time.Now().Add(-minOutage), time.Now()}
		w.drain(w.notify, entries)
		w.expect(taken(), "BlobCreated PutBlob a")
		w.expect(summarize(w.messages("rule-deadletter")...), "BlobCreated PutBlob poison")
	}
}

// Each publisher has a batch of its own length, and either may stop for the other, or fail, at any command.
func TestRivalPublishersWriteEachEventOnce(t *testing.T) {
	for seed := range uint64(40) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.setFeed(true)
		var want []string
		for i := range 30 {
			w.put(fmt.Sprint(i))
			want = append(want, fmt.Sprint("BlobCreated PutBlob ", i))
			w.store.Advance(time.Duration(random.IntN(20)) * time.Minute)
		}
		entries, done, depth := w.spooled(FeedChannel), 0, 0
		publishSome := func() {
			from := random.IntN(done + 1) // An earlier owner has not seen the later deletes.
			if random.IntN(2) == 0 {
				from = done
			}
			if to := min(len(entries), from+1+random.IntN(8)); from < to {
				n, _ := w.publish(t.Context(), entries[from:to])
				done = max(done, from+n)
			}
		}
		w.store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			for depth == 0 && random.IntN(4) == 0 {
				depth++
				publishSome()
				depth--
			}
			if reply, err := run(); random.IntN(25) > 0 {
				return reply, err
			}
			return nil, errors.New("the answer was lost")
		}
		for attempts := 0; done < len(entries) && attempts < 1000; attempts++ {
			publishSome()
		}
		w.store.Intercept = nil
		w.expect(w.readFeed(), want...)
		manifests := w.listFeed("idx/")
		var last, consumable struct{ Begin, LastConsumable string }
		must.Succeed(t, errors.Join(json.Unmarshal(w.download(manifests[len(manifests)-1]), &last), json.Unmarshal(w.download(segmentsName), &consumable)))
		if consumable.LastConsumable != last.Begin {
			t.Errorf("seed %d: readers may go up to %s, and the last segment is %s", seed, consumable.LastConsumable, last.Begin)
		}
	}
}

// resumeFeed returns the files that Python's reader finds after the one in its token. It passes over names until it meets the token's.
func (w *world) resumeFeed(manifest, file string) (later []string) {
	from := func(names []string, name string) []string {
		if n := slices.Index(names, name); n >= 0 {
			return names[n:]
		}
		return nil
	}
	for _, name := range from(w.listFeed("idx/segments/"), manifest) {
		var segment struct{ ChunkFilePaths []string }
		must.Succeed(w, json.Unmarshal(w.download(name), &segment))
		files := w.listFeed(strings.TrimPrefix(segment.ChunkFilePaths[0], blob.FeedContainer+"/"))
		if name == manifest {
			files = from(files, file)
		}
		later = append(later, files...)
	}
	return slices.DeleteFunc(later, func(name string) bool { return name == file })
}

func TestAReaderThatHasFallenBehindTheFeedGoesOn(t *testing.T) {
	for _, keep := range []time.Duration{20 * time.Second, 2 * time.Hour} {
		w, random := newWorld(t), rand.New(rand.NewPCG(1, uint64(keep)))
		must.Get(w.registry.SetChangeFeed(t.Context(), owner, endpoint, true, keep))
		rules := must.Get(must.Get(account.Load(t.Context(), w.store, account.Snapshot{})).JobsOf(owner)).BlobRules
		var manifests, files []string // A reader's token after each change.
		var written []time.Duration
		var now time.Duration
		for range 30 {
			w.put("a")
			w.drain(w.publish, w.spooled(FeedChannel))
			manifests, files, written = append(manifests, slices.Max(w.listFeed("idx/"))), append(files, slices.Max(w.listFeed("log/"))), append(written, now)
			pause := time.Duration(random.Int64N(int64(time.Hour))) >> (8 * random.IntN(2))
			w.store.Advance(pause)
			now += pause
			for _, rule := range rules {
				_, _, err := w.feedContainer().Sweep(t.Context(), rule, nil)
				must.Succeed(t, err)
			}
			for reader := range files {
				found := w.resumeFeed(manifests[reader], files[reader])
				for later := reader + 1; later < len(files); later++ {
					if now-written[later] < keep && !slices.Contains(found, files[later]) {
						t.Fatalf("with %s kept, a reader that has read %s finds %q, and not %s", keep, files[reader], found, files[later])
					}
				}
			}
		}
		if left := w.listFeed("log/"); len(left) > len(files)/2 {
			t.Errorf("with %s kept, %q are left", keep, left)
		}
	}
}

func TestTheFeedsContainerGoesOnlyWhileTheFeedIsOff(t *testing.T) {
	w := newWorld(t)
	w.setFeed(true)
	w.put("a")
	if err := w.feedContainer().Delete(t.Context(), blob.Conditions{}); !isRefusal(err, "InvalidOperation") {
		t.Errorf("deleting the container of a feed that is on: %v", err)
	}
	if _, err := w.feedContainer().Retain(t.Context(), blob.RetentionChange{Retention: blob.Optional{Set: true, Value: int64(time.Hour)}}); err == nil {
		t.Error("the feed has been given a retention period")
	}
	w.setFeed(false)
	must.Succeed(t, w.feedContainer().Delete(t.Context(), blob.Conditions{}))
	w.drain(w.publish, w.spooled(FeedChannel))
	w.setFeed(true)
	w.put("b")
	w.drain(w.publish, w.spooled(FeedChannel))
	w.expect(w.readFeed(), "BlobCreated PutBlob b")
}

func TestTheLongestEventFitsInAMessage(t *testing.T) {
	w := newWorld(t)
	w.subscribe(account.Subscription{Queue: "jobs"})
	w.setFeed(true)
	w.scans.Cause.ClientRequestID = strings.Repeat("\xff", 30_000)
	creation := &blob.Creation{Type: blob.BlockBlob}
	creation.Attributes.ContentType = strings.Repeat("<", 30_000)
	name := strings.Repeat("😀", 1024)
	must.Get(blob.Ref{Container: w.scans, Name: name}.Put(t.Context(), creation))
	w.drain(w.notify, w.spooled(subscriptionChannel))
	w.drain(w.publish, w.spooled(FeedChannel))
	if length := base64.StdEncoding.EncodedLen(len(w.messages("jobs")[0])); length > 64<<10 {
		t.Errorf("the message has %d bytes", length)
	}
	w.expect(w.readFeed(), "BlobCreated PutBlob "+name)
}
