package account

import (
	"testing"

	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/test/must"
)

func TestAnAccountThatIsFilledWhileItIsBeingDeletedStays(t *testing.T) {
	for _, before := range []string{"catalog.evict", "account.store"} {
		store, g := newRegistry()
		ctx := t.Context()
		must.Get(g.Create(ctx, "acme"))
		known := must.Get(Load(ctx, store, Snapshot{}))
		store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command.Name == before {
				store.Intercept = nil
				if before == "account.store" { // The minimum version has been raised, so a front-end must do this first.
					must.Succeed(t, known.Overtake(ctx, store))
				}
				_, _, err := queue.Client{Executor: store}.Create(ctx, queue.Name{Account: "acme", Queue: "jobs"}, nil)
				expect(t, err, "")
			}
			return run()
		}
		expect(t, g.Delete(ctx, "acme"), "not empty")
	}
}

func TestOfAGuardedCommandAndADeleteOfItsAccountOneSucceeds(t *testing.T) {
	for _, before := range []string{"catalog.evict", "account.store", "nothing"} {
		store, g := newRegistry()
		ctx := t.Context()
		must.Get(g.Create(ctx, "acme"))
		tables := catalog.New(catalog.Tables, must.Get(g.Guarded(ctx)))
		create := func() error { _, err := tables.Create(ctx, "acme", catalog.Entry{Name: "parcels"}); return err }
		store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command.Name == before {
				store.Intercept = nil
				expect(t, create(), "")
			}
			return run()
		}
		if err := g.Delete(ctx, "acme"); before == "nothing" {
			expect(t, err, "")
			expect(t, create(), "no account acme")
		} else {
			expect(t, err, "not empty")
		}
	}
}

func TestWhatARestoreHasLeftHiddenDoesNotKeepAnAccount(t *testing.T) {
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} {
		store, g := newRegistry()
		ctx, names := t.Context(), catalog.New(service, store)
		must.Get(g.Create(ctx, "acme"))
		for _, name := range []string{"aaa", "bbb", "ddd"} {
			must.Get(names.Stage(ctx, "acme", name))
		}
		must.Get(names.Create(ctx, "acme", catalog.Entry{Name: "ccc"}))
		expect(t, g.Delete(ctx, "acme"), "not empty")
		must.Succeed(t, names.Delete(ctx, "acme", "ccc"))
		expect(t, g.Delete(ctx, "acme"), "")
	}
}
