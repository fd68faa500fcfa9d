package account

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"

	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/test/must"
)

func newRegistry() (*objecttest.Store, Registry) {
	store := objecttest.NewStore()
	return store, Registry{Executor: store, Configured: []Account{Development()}, Random: rand.Reader}
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Fatalf("got %v, want %q", err, want)
	}
}

func TestRotatingOneKeyKeepsTheOther(t *testing.T) {
	_, g := newRegistry()
	created, err := g.Create(t.Context(), "acme")
	expect(t, err, "")
	for i, before := range []Account{created, Development()} {
		_, err := g.Rotate(t.Context(), before.Name, 1)
		expect(t, err, "")
		all, err := g.List(t.Context())
		expect(t, err, "")
		if after := all[i]; !bytes.Equal(after.Keys[0], before.Keys[0]) || len(after.Keys[1]) != keyBytes || bytes.Equal(after.Keys[1], created.Keys[1]) {
			t.Errorf("%s: wrong keys after rotating the second", before.Name)
		}
	}
	rotated, err := g.Rotate(t.Context(), Development().Name, 0)
	expect(t, err, "")
	if bytes.Equal(rotated.Keys[0], Development().Keys[0]) {
		t.Error("the configured key outlived its rotation")
	}
	g.Configured = nil
	if all, _ := g.List(t.Context()); len(all) != 1 {
		t.Errorf("%d accounts are left after one of two was taken out of the configuration", len(all))
	}
}

func TestRefusals(t *testing.T) {
	_, g := newRegistry()
	_, err := g.Create(t.Context(), "a/queue")
	expect(t, err, "lower-case letters")
	_, err = g.Create(t.Context(), Development().Name)
	expect(t, err, "exists already")
	_, err = g.Rotate(t.Context(), "nobody", 0)
	expect(t, err, "no account")
	expect(t, g.Delete(t.Context(), "nobody"), "no account")
	expect(t, g.Delete(t.Context(), Development().Name), "configuration")
}

func TestANewAccountSeesNothingOfAnEarlierOne(t *testing.T) {
	store, g := newRegistry()
	ctx, tables, queues, jobs := t.Context(), catalog.New(catalog.Tables, store), queue.Client{Executor: store}, queue.Name{Account: "acme", Queue: "jobs"}
	_, err := g.Create(ctx, "acme")
	expect(t, err, "")
	expect(t, settings.Set(ctx, store, "acme", "blob", settings.Sections{"Cors": []byte("old")}), "")
	_, err = tables.Create(ctx, "acme", catalog.Entry{Name: "rows"})
	expect(t, err, "")
	expect(t, g.Delete(ctx, "acme"), "not empty")
	expect(t, tables.Delete(ctx, "acme", "rows"), "")
	expect(t, g.Delete(ctx, "acme"), "")

	_, _, err = queues.Create(ctx, jobs, nil) // Through a front-end that has yet to hear.
	expect(t, err, "")
	_, err = g.Create(ctx, "acme")
	expect(t, err, "just been deleted")
	store.Advance(quarantine)
	_, err = g.Create(ctx, "acme")
	expect(t, err, "left data")

	expect(t, queues.Delete(ctx, jobs), "")
	_, err = g.Create(ctx, "acme")
	expect(t, err, "")
	if sections, err := settings.Get(ctx, store, "acme", "blob"); err != nil || len(sections) != 0 {
		t.Errorf("got %v, %v", sections, err)
	}
}

func TestTheWellKnownKeyIsAlwaysForLoopback(t *testing.T) {
	if accounts := (Snapshot{}).Accounts([]Account{{Name: "mine", Keys: Development().Keys}}); !accounts[0].LoopbackOnly {
		t.Error("it is good from anywhere")
	}
}

func TestTheWellKnownKeyCanBeExposedOnPurpose(t *testing.T) {
	if accounts := (Snapshot{}).Accounts([]Account{{Name: "mine", Keys: Development().Keys, ExposeEmulatorKey: true}}); accounts[0].LoopbackOnly {
		t.Error("it is good on loopback only")
	}
}

func TestAnAccountThatIsAddedToTheConfigurationKeepsItsKeysAndSettings(t *testing.T) {
	_, g := newRegistry()
	ctx := t.Context()
	created := must.Get(g.Create(ctx, "acme"))
	must.Get(g.RefuseKeys(ctx, "acme", true))
	rotated := must.Get(g.Rotate(ctx, "acme", 0))
	g.Configured = []Account{{Name: "acme", Keys: created.Keys}}
	for _, a := range []Account{must.Get(g.List(ctx))[0], must.Get(g.SetQuota(ctx, "acme", 1))} {
		if !a.RefusesKeys || !bytes.Equal(a.Keys[0], rotated.Keys[0]) {
			t.Error("its row has been ignored")
		}
	}
}
