package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
	"strake/internal/object/table"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/must"
)

// ruled is an account with two old blobs, rows and files of the feed, and a rule for each kind. Nothing has applied those yet.
type ruled struct {
	*testing.T
	account.Registry
	store       *objecttest.Store
	scans, feed blob.Container
	report      atomic.Pointer[Report]
}

const everything, lastOfTheFeed = 6, 1

var insertion = table.Change{Action: table.Replace, Condition: table.IfAbsent}

func newRuled(t *testing.T) *ruled {
	w, ctx := &ruled{T: t}, t.Context()
	w.store, w.Registry = newRegistry()
	settleCalendar(t, w.store)
	w.scans = blob.Container{Catalog: catalog.New(catalog.Containers, w.store), Account: "acme", Name: "scans"}
	w.feed = blob.Container{Catalog: w.scans.Catalog, Account: "acme", Name: blob.FeedContainer}
	must.Get(w.Create(ctx, "acme"))
	must.Get(w.scans.Create(ctx, nil, access.Private))
	must.Get(catalog.New(catalog.Tables, w.store).Create(ctx, "acme", catalog.Entry{Name: "Rows"}))
	must.Get(w.SetChangeFeed(ctx, "acme", "https://blobs.example", true, time.Hour))
	must.Get(w.SetRule(ctx, "acme", blob.Rule{Container: "scans", BlobAge: time.Hour}))
	must.Get(w.SetRowRule(ctx, "acme", "Rows", time.Hour))
	for _, name := range []string{"a", "b"} {
		must.Get(blob.Ref{Container: w.scans, Name: name}.Put(ctx, &blob.Creation{}))
		must.Get(blob.Ref{Container: w.feed, Name: "log/" + name}.Put(ctx, &blob.Creation{}))
		must.Get(w.rows().Write(ctx, []byte(name), insertion))
	}
	w.store.Advance(2 * time.Hour)
	return w
}

func (w *ruled) rows() table.Table {
	return table.At(must.Get(catalog.New(catalog.Tables, w.store).Resolve(w.Context(), "acme", "Rows")))
}

func (w *ruled) lead(executor partition.Executor) {
	go Runner{Executor: executor, Publish: func(r Report) { w.report.Store(&r) }, Log: slog.New(slog.DiscardHandler)}.Run(w.Context())
}

// expectLeft gives each rule time for another pass.
func (w *ruled) expectLeft(when string, want int) {
	w.Helper()
	w.store.Advance(time.Hour / passesPerAge)
	time.Sleep(4 * reviewInterval)
	rows := must.Get(w.rows().Query(w.Context(), table.Query{Filter: must.Get(filter.Parse(nil)), Limit: 10})).Entities
	if left := count(w.T, w.scans, &blob.Listing{}) + count(w.T, w.feed, &blob.Listing{}) + len(rows); left != want {
		w.Fatalf("%s, %d blobs and rows are left, want %d", when, left, want)
	}
}

func (w *ruled) lose(choice account.Choice) account.Decision {
	least := w.store.LeastVersion.Add(partition.LossStride)
	return account.Decision{LeastVersion: least, Since: least, Choice: choice}
}

func TestARuleThatALossMayHaveBroughtBackWaitsForAnOperator(t *testing.T) {
	setRole := func(w *ruled, role partition.SiteRole) {
		must.Get(w.ChangeLink(w.Context(), "acme", func(l *replication.Link) error { l.Site = role; return nil }))
	}
	for name, begin := range map[string]func(*ruled) (end func() error){
		"all keep their access": func(w *ruled) func() error {
			d := w.lose(account.Keep)
			return func() error { return w.CarryOut(w.Context(), d) }
		},
		"all renew it": func(w *ruled) func() error {
			d := w.lose(account.Renew)
			return func() error { return w.CarryOut(w.Context(), d) }
		},
		"one is reopened": func(w *ruled) func() error {
			w.lose(account.Keep)
			return func() error { return w.Reopen(w.Context(), "acme", account.Keep) }
		},
		"a site is promoted": func(w *ruled) func() error {
			setRole(w, partition.SiteRole{Term: 1, Role: partition.Frozen})
			return func() error {
				defer setRole(w, partition.SiteRole{Term: 1, Step: 1, Role: partition.Alone})
				return w.ConfirmForPromotion(w.Context(), "acme", account.Keep, func(replication.Link) error { return nil })
			}
		},
		"a backup is restored": func(w *ruled) func() error {
			backedUp := must.Get(w.List(w.Context()))[0].WithoutKeys()
			must.Succeed(w, w.Import(w.Context(), backedUp, nil, "restore"))
			return func() error { return nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newRuled(t)
				end := begin(w)
				w.lead(w.store)
				w.expectLeft("before the account is open", everything)
				must.Succeed(t, end())
				w.expectLeft("once it is open", everything)
				if held := w.report.Load().Held; !slices.Equal(held, []string{"acme"}) {
					t.Errorf("the rules of %q are reported as held", held)
				}
				must.Get(w.SetRule(t.Context(), "acme", blob.Rule{Container: "scans", BlobAge: time.Hour}))
				w.expectLeft("once one rule has been set again", everything-2)
				must.Get(account.ResumeRules(t.Context(), w.Registry, "acme"))
				w.expectLeft("once all are resumed", lastOfTheFeed)
				if held := w.report.Load().Held; len(held) > 0 {
					t.Errorf("the rules of %q are still reported as held", held)
				}
			})
		})
	}
}

func TestARebuildThatLosesNothingHoldsNoRule(t *testing.T) {
	for _, choice := range []account.Choice{account.AsBefore, account.Keep} {
		synctest.Test(t, func(t *testing.T) {
			w := newRuled(t)
			d := w.lose(choice)
			d.Since = 0
			must.Succeed(t, w.CarryOut(t.Context(), d))
			w.lead(w.store)
			w.expectLeft("after the rebuild", lastOfTheFeed)
		})
	}
}

// The loss also takes the catalog's record of the removal, by which a range would otherwise refuse the deletes.
func TestAStepThatStallsThroughALossDeletesNothing(t *testing.T) {
	withOldBlobs(t, 1, 3, func(t *testing.T, store *objecttest.Store, scans blob.Container) {
		stalled, woken := make(chan struct{}), make(chan struct{})
		stall := sync.OnceFunc(func() { close(stalled) })
		store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if strings.HasPrefix(command.Name, "blob.delete-idle") {
				stall()
				<-woken
			}
			return run()
		}
		go Runner{Executor: store, Log: slog.New(slog.DiscardHandler)}.Run(t.Context())
		<-stalled
		goBack := store.Save()
		must.Get(account.Registry{Executor: store}.SetRule(t.Context(), "acme", blob.Rule{Container: "scans"}))
		goBack(keys.Interval{})
		close(woken)
		time.Sleep(time.Minute)
		if left := count(t, scans, &blob.Listing{}); left != 3 {
			t.Errorf("%d blobs of 3 are left", left)
		}
	})
}

func TestARuleLeavesToAnImportWhatThatHasNotFinished(t *testing.T) {
	for _, rule := range []blob.Rule{{Container: "imported", BlobAge: time.Hour}, {Container: "imported", CoolAge: time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			w, ctx := newRuled(t), t.Context()
			containers, tables := catalog.New(catalog.Containers, w.store).ForImport(1, 1), catalog.New(catalog.Tables, w.store).ForImport(1, 1)
			must.Get(containers.Create(ctx, "acme", catalog.Entry{Name: "imported", Claim: &catalog.ImportClaim{ID: 1}}))
			must.Get(tables.Create(ctx, "acme", catalog.Entry{Name: "Imported", Claim: &catalog.ImportClaim{ID: 1}}))
			file := blob.Ref{Container: blob.Container{Catalog: containers, Account: "acme", Name: "imported"}, Name: "file"}
			writeRow := func() error {
				return tables.With(ctx, "acme", "Imported", func(place *catalog.Place) error {
					_, err := table.At(place).Write(ctx, []byte("p"), insertion)
					return err
				})
			}
			must.Get(file.Put(ctx, &blob.Creation{Type: blob.BlockBlob}))
			must.Succeed(t, writeRow())
			must.Get(w.SetRule(ctx, "acme", rule))
			must.Get(w.SetRowRule(ctx, "acme", "Imported", time.Hour))
			w.store.Advance(2 * time.Hour)
			w.lead(w.store)
			w.expectLeft("beside the import", lastOfTheFeed)
			if stalled := w.report.Load().Stalled; len(stalled) != 2 || !strings.Contains(stalled[0], "an import") {
				t.Errorf("the report is %q", stalled)
			}
			must.Get(file.Put(ctx, &blob.Creation{Type: blob.BlockBlob}))
			expect(t, writeRow(), table.AlreadyExists)

			finish := func(e *catalog.Entry) error { e.Claim.Finish(""); return nil }
			must.Get(containers.Amend(ctx, "acme", "imported", finish))
			must.Get(tables.Amend(ctx, "acme", "Imported", finish))
			w.store.Advance(2 * time.Hour)
			w.expectLeft("after the import", lastOfTheFeed)
			if status, err := file.Stat(ctx, 0, blob.Conditions{}); err == nil && status.Tier != blob.Cool || len(w.report.Load().Stalled) > 0 {
				t.Errorf("after the import, the blob is as it was, or the report is %q", w.report.Load().Stalled)
			}
		})
	}
}

// refusing fails the commands for which refuse returns an error.
type refusing struct {
	objecttest.Mapped
	refuse func(*partition.Command, partition.Request) error
}

func (r refusing) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := r.refuse(command, request); err != nil {
		return nil, err
	}
	return r.Mapped.Execute(ctx, command, request)
}

func TestAFullClusterStopsARulesCoolingAndNotItsDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRuled(t)
		const young = 1
		must.Get(blob.Ref{Container: w.scans, Name: "0"}.Put(t.Context(), &blob.Creation{Type: blob.BlockBlob}))
		w.store.Split(must.Get(blob.Locate(t.Context(), w.store, "acme", "scans", "a")))
		must.Get(w.SetRule(t.Context(), "acme", blob.Rule{Container: "scans", BlobAge: time.Hour, CoolAge: time.Second}))
		w.lead(refusing{objecttest.Mapped{Store: w.store}, func(command *partition.Command, _ partition.Request) error {
			if command.Effect == partition.Writes {
				return rpc.Errorf(rpc.Full, "the cluster is full")
			}
			return nil
		}})
		w.expectLeft("in a full cluster", young+lastOfTheFeed)
		if stalled := fmt.Sprint(w.report.Load().Stalled); !strings.Contains(stalled, "the cluster is full") {
			t.Errorf("the report is %s", stalled)
		}
	})
}

func TestARangeThatKeepsFailingHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRuled(t)
		second := must.Get(blob.Locate(t.Context(), w.store, "acme", "scans", "b"))
		w.store.Split(second)
		w.lead(refusing{objecttest.Mapped{Store: w.store}, func(command *partition.Command, request partition.Request) error {
			if command.Name == "blob.list-due" && strings.Contains(string(request.Key), "/scans/") && string(request.Key) < string(second) {
				return rpc.Errorf(rpc.Unavailable, "the range is lost")
			}
			return nil
		}})
		time.Sleep(rangeTimeout)
		w.expectLeft("beside a lost range", 1+lastOfTheFeed)
		if stalled := fmt.Sprint(w.report.Load().Stalled); !strings.Contains(stalled, "the range is lost") {
			t.Errorf("the report is %s", stalled)
		}
	})
}

// Such a release knows the fields that the rules had in 0.9.0, and applies whatever it finds.
func TestAHeldRuleIsSafeWithAReleaseThatKnowsNoHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRuled(t)
		must.Succeed(t, w.CarryOut(t.Context(), w.lose(account.Keep)))
		s := sweeper{executor: w.store, known: must.Get(account.Load(t.Context(), w.store, account.Snapshot{})), account: "acme"}
		stored, _ := s.known.Find("acme", nil)
		for _, r := range []rule{
			blobRule{Container: "scans", BlobAge: stored.Rules[0].BlobAge}, rowRule{Table: "Rows", Age: stored.RowRules[0].Age},
			blobRule{Container: blob.FeedContainer, BlobAge: stored.Events.KeepFeed},
		} {
			if _, deleted, err := r.sweep(t.Context(), s, nil); deleted > 0 || err != nil {
				t.Errorf("%+v has deleted %d: %v", r, deleted, err)
			}
		}
	})
}

func TestARuleWhoseContainerHasGoneIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRuled(t)
		var isLost atomic.Bool
		isLost.Store(true)
		w.lead(refusing{objecttest.Mapped{Store: w.store}, func(command *partition.Command, _ partition.Request) error {
			if isLost.Load() && strings.HasPrefix(command.Name, "blob.list") {
				return rpc.Errorf(rpc.Unavailable, "the range is lost")
			}
			return nil
		}})
		expectStalled := func(want int) {
			w.store.Advance(time.Hour)
			time.Sleep(4 * rangeTimeout)
			if stalled := w.report.Load().Stalled; len(stalled) != want {
				t.Fatalf("the report is %q, and should name %d rules", stalled, want)
			}
		}
		expectStalled(2)
		must.Succeed(t, errors.Join(w.scans.Delete(t.Context(), blob.Conditions{}), w.feed.Delete(t.Context(), blob.Conditions{})))
		isLost.Store(false)
		expectStalled(0)
	})
}
