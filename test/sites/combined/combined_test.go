// Package combined_test runs a second site together with backups, events, expiry, tags, an import and versions, on real processes.
// A client writes throughout, and after each change of primary both sites are compared with a model.
package combined_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

var seed = flag.Uint64("seed", 1, "chooses the writes, and the order of the operator's acts")

// shortLife is the age at which rules delete what is in fleeting and Fleeting.
const shortLife = 4 * time.Second

type site struct {
	*cluster.Cluster
	name              string
	once, own, mirror cluster.Clients // The first does not retry, and the last uses the secondary name.
}

func (s *site) connect() {
	var shown struct {
		Keys []struct {
			Connection string `json:"connection_string"`
		}
	}
	s.JSON(&shown, "account", "keys", "acme")
	connection := shown.Keys[0].Connection
	s.once, s.own = s.Connect(connection, cluster.NoRetries), s.Connect(connection, cluster.QuickRetries)
	s.mirror = s.Connect(strings.ReplaceAll(connection, "/acme", "/acme-secondary"), cluster.QuickRetries)
}

func (s *site) order(command string, more ...string) {
	s.JSON(nil, append(strings.Fields(command), more...)...)
}

func (s *site) locate(blob string) admin.Location {
	s.Await("the seed to bring the container", func() error {
		_, err := s.Run("locate", "--account", "acme", "blob", "scans", blob)
		return err
	})
	return s.Locate("--account", "acme", "blob", "scans", blob)
}

type world struct {
	*testing.T
	random             *rand.Rand
	primary, secondary *site
	client             *client
	source             cluster.Clients // Of the import.

	place    string
	backedUp model
	restores int

	heard     facts
	heardOnce map[string]bool // By an event's ID.
}

func TestBothSitesMatchAModelAfterEachChangeOfPrimary(t *testing.T) {
	w := newWorld(t)
	w.whileWriting(w.importMore, w.backUp, w.split)
	w.whileWriting(func() { w.primary.order("site link acme --to", w.secondary.Dir) })
	w.secondary.connect()
	w.client.sites = append(w.client.sites, w.secondary)
	for _, changePrimary := range []func(){w.failOver, w.promote} {
		w.whileWriting(w.importMore, w.backUp, w.restore, w.split, w.collect)
		changePrimary()
		w.check()
	}
	t.Logf("seed %d: %d writes, and %d of unknown outcome", *seed, w.client.writes, len(w.client.doubtful))
	if len(w.client.doubtful) > 5 || len(w.heard) == 0 {
		t.Error("too little has been compared")
	}
}

func newWorld(t *testing.T) *world {
	options, ctx := cluster.Options{Racks: 3}, t.Context()
	east, west := &site{Cluster: cluster.Start(t, options), name: "east"}, &site{Cluster: cluster.Start(t, options), name: "west"}
	w := &world{T: t, random: rand.New(rand.NewPCG(*seed, 0)), primary: east, secondary: west, place: t.TempDir(), heard: facts{}, heardOnce: map[string]bool{}}
	w.client = &client{
		sites: []*site{east}, random: rand.New(rand.NewPCG(*seed, 1)), containers: []string{"scans"}, tables: []string{"Parcels"},
		model: model{map[string][]version{}, facts{}, facts{}, map[string]bool{}},
	}
	source := west.NewAccount("old")
	t.Setenv("STRAKE_IMPORT_FROM", source)
	w.source = west.Connect(source, cluster.QuickRetries)
	must.Get(w.source.Blobs.CreateContainer(ctx, "imported", nil))
	must.Get(w.source.Tables.CreateTable(ctx, "Imported", nil))
	east.NewAccount("acme")
	east.connect()
	for _, names := range [][3]string{{"scans", "Parcels", "jobs"}, {"fleeting", "Fleeting", "audit"}} {
		must.Get(east.own.Blobs.CreateContainer(ctx, names[0], nil))
		must.Get(east.own.Tables.CreateTable(ctx, names[1], nil))
		must.Get(east.own.Queues.CreateQueue(ctx, names[2], nil))
	}
	east.order("account protect acme --versioning")
	east.order("account subscribe acme audit --from scans --queue audit")
	east.order("account change-feed acme on")
	east.order("account expire acme scans --blobs-after 1h --versions-after 1h")
	east.order("account expire acme Parcels --rows-after 1h")
	east.order("account expire acme fleeting --blobs-after", shortLife.String(), "--versions-after", shortLife.String())
	east.order("account expire acme Fleeting --rows-after", shortLife.String())
	for range 100 {
		must.Succeed(t, w.client.step(ctx))
	}
	return w
}

// whileWriting does the acts in a random order.
func (w *world) whileWriting(acts ...func()) {
	ctx, stop := context.WithCancel(w.Context())
	stopped := make(chan error)
	go func() { stopped <- w.client.run(ctx) }()
	defer func() {
		stop()
		must.Succeed(w, <-stopped)
	}()
	for _, i := range w.random.Perm(len(acts)) {
		acts[i]()
	}
}

func (w *world) importMore() {
	blobs, rows := map[string]version{}, facts{}
	for _, n := range w.random.Perm(6)[:3] {
		name, content, label, value := fmt.Sprint("i", n), fmt.Append(noise(w.random), w.random.Uint64()), pick(w.random, labels), w.random.IntN(1000)
		must.Get(w.source.Blobs.UploadBuffer(w.Context(), "imported", name, content, &azblob.UploadBufferOptions{Tags: tagged(label)}))
		must.Get(w.source.Tables.NewClient("Imported").UpsertEntity(w.Context(), entity("p", name, value), nil))
		blobs["imported/"+name], rows["Imported/p/"+name] = version{content: summary(content), label: label, current: true}, fmt.Sprint(value, " ")
	}
	w.primary.order("import acme")
	w.client.Lock()
	defer w.client.Unlock()
	for path, v := range blobs {
		w.client.retire(path)
		w.client.blobs[path] = append(w.client.blobs[path], v)
	}
	copyAs(w.client.others, rows, "Imported", "Imported")
}

// backUp holds the client back, so that the model knows what the backup has.
func (w *world) backUp() {
	w.client.Lock()
	defer w.client.Unlock()
	w.primary.order("backup create --to", w.place)
	w.backedUp = w.client.clone()
}

// restore takes the latest backup, which may be the other site's. The client then writes to the new names too.
func (w *world) restore() {
	w.restores++
	container, table := fmt.Sprint("restored", w.restores), fmt.Sprint("Restored", w.restores)
	w.primary.order("backup restore --account acme --container scans --as", container, "--from", w.place)
	w.primary.order("backup restore --account acme --table Parcels --as", table, "--from", w.place)
	w.client.Lock()
	defer w.client.Unlock()
	w.client.restore(w.backedUp, "scans", container)
	w.client.restore(w.backedUp, "Parcels", table)
	w.client.containers, w.client.tables = append(w.client.containers, container), append(w.client.tables, table)
}

func (w *world) split() {
	for _, s := range w.client.sites {
		at := s.locate(fmt.Sprint("b", w.random.Uint32()))
		s.order("range split", at.Range, "--at", at.Key)
	}
}

func (w *world) collect() {
	for _, s := range w.client.sites {
		s.order("range collect", s.locate(fmt.Sprint("b", w.random.IntN(10))).Range)
	}
}

// addFleeting writes what the next primary's rules have to delete.
func (w *world) addFleeting() {
	must.Get(w.primary.own.Blobs.UploadBuffer(w.Context(), "fleeting", "a", noise(w.random), &azblob.UploadBufferOptions{Tags: tagged(labels[0])}))
	must.Get(w.primary.own.Tables.NewClient("Fleeting").UpsertEntity(w.Context(), entity("p", "r", 0), nil))
}

func (w *world) failOver() {
	w.whileWriting(func() {
		w.primary.Await("the seed, and then the failover", func() error {
			w.addFleeting()
			_, err := w.primary.Run("site", "failover", "acme", "--to", w.secondary.Dir)
			if err != nil && !regexp.MustCompile("being seeded|s behind|called off").MatchString(err.Error()) {
				w.Fatal(err)
			}
			return err
		})
	})
	w.primary, w.secondary = w.secondary, w.primary
}

// promote comes as soon as the Last Sync Time has passed the client's last write, so nothing may be lost. The old primary is then filled again.
func (w *world) promote() {
	w.addFleeting()
	w.awaitSync()
	w.primary.KillAll()
	w.primary, w.secondary = w.secondary, w.primary
	w.primary.order("site promote acme --primary-is-lost --keep-access")
	w.primary.order("account resume acme")
	w.secondary.Up()
	w.primary.order("site link acme --discard --to", w.secondary.Dir)
	w.whileWriting(w.awaitSync)
}

func (w *world) awaitSync() {
	since := time.Now().Add(time.Second) // A cluster's calendar may be ahead of the machine's.
	w.secondary.Await("the Last Sync Time", func() error {
		var shown struct {
			State    string
			LastSync time.Time `json:"last_sync_time"`
		}
		if w.secondary.JSON(&shown, "site", "status", "acme"); shown.State != "secondary" || shown.LastSync.Before(since) {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("the status is %+v", shown)
		}
		return nil
	})
}

// check waits only for expiry, and for the Last Sync Time.
func (w *world) check() {
	primary := observer{w.T, w.primary.own}
	w.primary.Await("the rules to delete what has aged", func() error {
		left := facts{}
		primary.addBlobs(left, "fleeting")
		primary.addRows(left, "Fleeting")
		return w.client.compare(left, nil)
	})
	w.awaitSync()
	expect := func(what string, got, want facts) {
		if err := w.client.compare(got, want); err != nil {
			w.Fatalf("seed %d, with %s as the primary, %s:\n%v", *seed, w.primary.name, what, err)
		}
	}
	creations := facts{}
	for path, events := range w.client.events {
		creations[path] = strings.ReplaceAll(events, "BlobDeleted; ", "")
	}
	for name, o := range map[string]observer{w.primary.name: primary, w.secondary.name: {w.T, w.secondary.mirror}} {
		expect("the account at "+name, o.facts(), w.client.facts())
		expect("the change feed at "+name, o.creationsInFeed(), creations)
	}
	for _, e := range primary.receiveEvents() {
		if !w.heardOnce[e.ID] {
			w.heardOnce[e.ID] = true
			w.heard[e.path()] += e.String()
		}
	}
	expect("the subscription's events", w.heard, w.client.events)
}
