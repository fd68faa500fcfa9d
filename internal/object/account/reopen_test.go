package account

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/oidc"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

const loss = 1 << 40 // What objecttest adds to the least version.

var (
	reader = access.Assignment{Issuer: "corp", Subject: "reader"}
	policy = access.Rules{Policies: []access.Policy{{ID: "p"}}}
)

// lossy is a cluster with the configured account and acme, which has every kind of access.
type lossy struct {
	*testing.T
	Registry
	rows   *objecttest.Store
	before Account
}

func newLossy(t *testing.T, v format.Version) *lossy {
	c, ctx := &lossy{T: t}, t.Context()
	c.rows, c.Registry = newRegistry()
	c.rows.Format = format.NewGate(v)
	must.Get(c.Create(ctx, "acme"))
	must.Succeed(t, c.Trust(ctx, corp))
	must.Get(c.Grant(ctx, "acme", reader))
	c.before = must.Get(c.amend(ctx, "acme", func(r *record, _ time.Time) error {
		r.CopySources, r.Events.Subscriptions = []string{"https://source.example"}, []Subscription{{Name: "hook", Webhook: "https://hook.example"}}
		return nil
	}))
	containers, queues, jobs := catalog.New(catalog.Containers, c.rows), queue.Client{Executor: c.rows}, queue.Name{Account: "acme", Queue: "jobs"}
	public := access.Rules{Public: access.PublicBlobs}
	must.Get(containers.Create(ctx, "acme", catalog.Entry{Name: "live", Access: public}))
	generation := must.Get(containers.Stage(ctx, "acme", "deleted"))
	must.Succeed(t, containers.Publish(ctx, "acme", catalog.Entry{Name: "deleted", Generation: generation, Access: public, Retained: true, DeletedAt: c.rows.RunTime(), Keep: time.Hour}))
	must.Get(catalog.New(catalog.Tables, c.rows).Create(ctx, "acme", catalog.Entry{Name: "Rows", Access: policy}))
	_, _, err := queues.Create(ctx, jobs, nil)
	must.Succeed(t, errors.Join(err, queues.SetAccess(ctx, jobs, policy)))
	return c
}

func (c *lossy) snapshot() Snapshot { return must.Get(Load(c.Context(), c.rows, Snapshot{})) }

// lose accepts a loss that takes nothing, which the cluster cannot know.
func (c *lossy) lose(choice Choice) Decision {
	least := c.rows.LeastVersion.Add(loss)
	return Decision{least, least, choice}
}

func (c *lossy) expectClosed(want ...string) {
	c.Helper()
	s := c.snapshot()
	if got := s.Closed(c.Configured); !slices.Equal(got, want) || s.IsClosed("acme") != slices.Contains(want, "acme") {
		c.Fatalf("%q are closed, and %q should be", got, want)
	}
}

const everyKind = 10

// left names the kinds of acme's first access that it still has.
func (c *lossy) left() (kinds []string) {
	s := c.snapshot()
	a, _ := s.Find("acme", nil)
	for kind, has := range map[string]bool{
		"keys": hasKey(a.Keys, c.before.Keys[0]) || hasKey(a.Keys, c.before.Keys[1]), "delegation": bytes.Equal(a.DelegationSecret, c.before.DelegationSecret),
		"grant": len(a.Assignments) > 0, "source": len(a.CopySources) > 0, "webhook": a.Events.Subscriptions[0].Webhook != "", "issuer": len(s.TrustedIssuers()) > 0,
		"queue": must.Get(queue.Client{Executor: c.rows}.Inspect(c.Context(), queue.Name{Account: "acme", Queue: "jobs"})).Access.Grants(),
	} {
		if has {
			kinds = append(kinds, kind)
		}
	}
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} {
		entries, _, err := catalog.New(service, c.rows).ListAll(c.Context(), "acme", "", "", 10)
		must.Succeed(c, err)
		for _, e := range entries {
			if e.Access.Grants() {
				kinds = append(kinds, e.Name)
			}
		}
	}
	return kinds
}

var own = Development().Name

func TestAnAccountOpensOnlyWithAllOfTheChoiceCarriedOut(t *testing.T) {
	for _, v := range []format.Version{format.V8, format.V9} {
		for choice, want := range map[Choice]int{Keep: everyKind, Renew: 0} {
			for steps, interrupted := 0, true; interrupted; steps++ {
				c := newLossy(t, v)
				must.Succeed(t, PresumeConfirmed(t.Context(), c.rows))
				d := c.lose(choice)
				c.expectClosed("acme", own)
				left := steps
				interrupted = false
				var mu sync.Mutex // Rules are dropped side by side.
				c.rows.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
					mu.Lock()
					defer mu.Unlock()
					if command.Effect != partition.Reads && !interrupted {
						interrupted, left = left == 0, left-1
					}
					if interrupted {
						return nil, errors.New("the leader has died")
					}
					return run()
				}
				err := c.CarryOut(t.Context(), d)
				c.rows.Intercept = nil
				if kinds := c.left(); !c.snapshot().IsClosed("acme") && len(kinds) != want || err != nil && !interrupted {
					t.Fatalf("format %d, choice %d: after %d steps the account has %q: %v", v, choice, steps, kinds, err)
				}
				must.Succeed(t, c.CarryOut(t.Context(), d))
				c.expectClosed()
				s := c.snapshot()
				if a, _ := s.Find(own, c.Configured); len(c.left()) != want || a.HasEmulatorKey() != (choice == Keep) || s.Awaits(d, c.Configured) {
					t.Fatalf("format %d, choice %d: resumed after %d steps, it leaves %q", v, choice, steps, c.left())
				}
			}
		}
	}
}

func TestAChoiceIsCarriedOutOnceAndForOneLoss(t *testing.T) {
	c, ctx := newLossy(t, format.V9), t.Context()
	keep := c.lose(Keep)
	renew := c.lose(Renew)
	must.Succeed(t, c.CarryOut(ctx, keep))
	if s := c.snapshot(); !s.Given(keep).IsClosed("acme") || !s.Given(renew).IsClosed("acme") {
		t.Error("an old decision has opened the account, or one that has yet to be carried out")
	}
	c.expectClosed("acme", own)

	must.Succeed(t, c.CarryOut(ctx, renew))
	must.Succeed(t, c.Trust(ctx, corp))
	must.Get(c.Create(ctx, "later"))
	must.Succeed(t, c.Import(ctx, Account{Name: "restored"}, nil, "restore"))
	c.expectClosed()
	version := c.snapshot().Version
	must.Succeed(t, errors.Join(c.CarryOut(ctx, renew), c.Reopen(ctx, "acme", Renew)))
	if s := c.snapshot(); s.Version != version || len(s.TrustedIssuers()) != 1 {
		t.Errorf("open accounts have been changed, or the issuers are %v", s.TrustedIssuers())
	}
}

func TestNoOtherChangeOpensAnAccount(t *testing.T) {
	c, ctx := newLossy(t, format.V9), t.Context()
	c.lose(Keep)
	must.Get(c.Rotate(ctx, own, 0))
	must.Get(c.SetQuota(ctx, "acme", 1<<30))
	must.Succeed(t, errors.Join(c.Import(ctx, Account{Name: "acme"}, nil, "restore"), PresumeConfirmed(ctx, c.rows)))
	expect(t, c.Trust(ctx, corp), "reopen the accounts first")
	c.expectClosed("acme", own)
}

func TestAFileBringsBackNoKeyOfARowThatWasLost(t *testing.T) {
	rows, g := newRegistry()
	ctx, goBack := t.Context(), rows.Save()
	start := func(file Account) (err error) {
		front := NewConfiguration(rows, []Account{file}, nil, slog.New(slog.DiscardHandler))
		for err = ErrSeeded; err == ErrSeeded; {
			err = front.Check(ctx, must.Get(Load(ctx, rows, Snapshot{})))
		}
		return errors.Join(err, front.storeOwed(ctx))
	}
	must.Succeed(t, start(Development()))
	rotated := must.Get(g.Rotate(ctx, own, 0))
	goBack(keys.Interval{})
	must.Succeed(t, errors.Join(start(Development()), start(rotated))) // Neither file may stop its node.
	if !must.Get(Load(ctx, rows, Snapshot{})).IsClosed(own) {
		t.Error("the account that the old file has seeded is open")
	}
	must.Succeed(t, errors.Join(g.Reopen(ctx, own, Keep), start(rotated)))
}

func TestIssuersWaitForTheAccountsThatHaveTheirGrants(t *testing.T) {
	for last, want := range map[Choice]int{Keep: 1, Renew: 0} {
		c := newLossy(t, format.V9)
		c.lose(AsBefore)
		must.Succeed(t, c.Reopen(t.Context(), own, Renew))
		if s := c.snapshot(); len(s.Issuers()) != 1 || len(s.TrustedIssuers()) != 0 {
			t.Errorf("while acme is closed, %v are listed and %v are trusted", s.Issuers(), s.TrustedIssuers())
		}
		must.Succeed(t, c.Reopen(t.Context(), "acme", last))
		if s := c.snapshot(); len(s.Issuers()) != want || len(s.TrustedIssuers()) != want {
			t.Errorf("after choice %d, %v are listed and %v are trusted", last, s.Issuers(), s.TrustedIssuers())
		}
	}
}

func TestARebuildThatLosesNothingChangesNoAccess(t *testing.T) {
	for name, tc := range map[string]struct {
		earlier func(*lossy) Decision
		closed  []string
		kinds   int
	}{
		"no loss before":   {func(*lossy) Decision { return Decision{} }, nil, everyKind},
		"an undecided one": {func(c *lossy) Decision { c.lose(AsBefore); return Decision{} }, []string{"acme", own}, everyKind - 1},
		"one that is decided for one account": {func(c *lossy) Decision {
			c.lose(AsBefore)
			must.Succeed(c, c.Reopen(c.Context(), "acme", Keep))
			return Decision{}
		}, []string{own}, everyKind},
		"one that was to be kept":    {func(c *lossy) Decision { return c.lose(Keep) }, nil, everyKind},
		"one that was to be renewed": {func(c *lossy) Decision { return c.lose(Renew) }, nil, 0},
		"a renewal that has spared an account": {func(c *lossy) Decision {
			d := c.lose(Renew)
			must.Succeed(c, errors.Join(c.Reopen(c.Context(), "acme", Keep), c.CarryOut(c.Context(), d)))
			return d
		}, nil, everyKind},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLossy(t, format.V9)
			d := tc.earlier(c)
			for range 2 { // The first leader has no time to do anything.
				before := c.rows.LeastVersion.Load()
				d = d.AfterRebuild(before, c.rows.LeastVersion.Add(loss), AsBefore)
			}
			if got := c.snapshot().Given(d).Closed(c.Configured); d.Choice != Renew && !slices.Equal(got, tc.closed) || tc.kinds == 0 && len(got) != 2 {
				t.Errorf("before any write, the decision leaves %q closed", got)
			}
			must.Succeed(t, c.CarryOut(t.Context(), d))
			c.expectClosed(tc.closed...)
			if len(c.left()) != tc.kinds || c.snapshot().Awaits(d, c.Configured) {
				t.Errorf("the account has %q, or the decision is not done with", c.left())
			}
		})
	}
}

func TestAnUpgradeClosesNoAccountAndTheNextLossDoes(t *testing.T) {
	for _, losesAt := range []format.Version{format.V8, format.V9} {
		c := newLossy(t, format.V8)
		c.lose(AsBefore) // Under 0.8.0.
		c.expectClosed()
		must.Succeed(t, PresumeConfirmed(t.Context(), c.rows))
		c.rows.Format.Hear(losesAt)
		c.expectClosed()
		c.lose(AsBefore)
		must.Succeed(t, PresumeConfirmed(t.Context(), c.rows))
		c.expectClosed("acme", own)
	}
}

func TestARenewalIsCarriedOutThoughTheLossGoesBackToBeforeTheUpgrade(t *testing.T) {
	for _, presumedAgain := range []bool{false, true} {
		c := newLossy(t, format.V8)
		d := c.lose(Renew)
		if presumedAgain {
			must.Succeed(t, PresumeConfirmed(t.Context(), c.rows))
			c.rows.Format.Hear(format.V9)
		}
		if !c.snapshot().Awaits(d, c.Configured) || c.CarryOut(t.Context(), d) != nil || len(c.left()) > 0 {
			t.Errorf("the account has %q", c.left())
		}
		c.expectClosed()
	}
}

func TestAFileOfTheLastReleaseClosesTheAccountsOnlyIfItKnowsOfAWithdrawalThatWasUndone(t *testing.T) {
	for name, tc := range map[string]struct {
		ahead, rank uint64
		closed      []string
	}{
		"it has run since the loss":        {0, loss, nil},
		"it knows of a later key":          {1, loss, []string{"acme", own}},
		"it has not told of its own notes": {0, 0, []string{"acme", own}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLossy(t, format.V8)
			d := c.lose(Keep)
			r, _ := c.snapshot().find("acme")
			const file = `{"accounts":{"acme":{"version":%d},"devstoreaccount1":{"version":0}},"withdrawals":{"$front-ends":[{"name":"an1","rank":%d},{"name":"removed","rank":0}]}}`
			var m Remembered
			must.Succeed(t, json.Unmarshal(fmt.Appendf(nil, file, r.AccessVersion+tc.ahead, tc.rank), &m))
			must.Succeed(t, errors.Join(PresumeConfirmed(t.Context(), c.rows), m.Adopt(t.Context(), c.rows, "an1")))
			c.expectClosed(tc.closed...)
			must.Succeed(t, errors.Join(c.CarryOut(t.Context(), d), m.Adopt(t.Context(), c.rows, "an1")))
			c.expectClosed()
		})
	}
}

func TestARenewalSparesWhatTheLastReleaseAddsAfterIt(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		c, ctx := newLossy(t, format.V8), t.Context()
		must.Succeed(t, PresumeConfirmed(ctx, c.rows))
		d := c.lose(Renew)
		lead := func() {
			must.Succeed(t, review(ctx, new(Snapshot), c.Registry, d, func(context.Context) []Account { return nil }, func([]string) {}))
		}
		lead()
		later := record{Name: "later", Keys: [KeyCount][]byte{freshKey(), freshKey()}}
		for _, r := range []record{later, recordOfIssuers([]oidc.Issuer{corp})} { // As 0.8.0 stores them.
			must.Succeed(t, c.snapshot().store(ctx, c.rows, r))
		}
		if isFinalized {
			must.Succeed(t, PresumeConfirmed(ctx, c.rows))
			c.rows.Format.Hear(format.V9)
		}
		c.expectClosed()
		lead()
		d = d.AfterRebuild(d.LeastVersion, c.rows.LeastVersion.Add(loss), AsBefore)
		lead()
		s := c.snapshot()
		if a, _ := s.Find("later", nil); !hasKey(a.Keys, later.Keys[0]) || len(s.TrustedIssuers()) != 1 || s.IsClosed("later") {
			t.Errorf("finalized: %t: the account has lost its key or is closed, or the issuers are %v", isFinalized, s.TrustedIssuers())
		}
		if !s.IsClosed("filed") {
			t.Error("an account that only a file names is open, though the loss may have taken its row")
		}
		c.lose(AsBefore)
		c.expectClosed("acme", own, "later")
	}
}

func TestAConfirmationWithNoMarkIsARenewalOnlyIfNothingElseCouldHaveMadeIt(t *testing.T) {
	c := newLossy(t, format.V9)
	isRenewed := func(d Decision, dropMarks bool) bool {
		must.Succeed(t, c.CarryOut(t.Context(), d))
		if r, _ := c.snapshot().find("acme"); dropMarks { // As 0.9.0 stores it.
			r.KeptAt, r.RenewedAt = 0, 0
			must.Succeed(t, c.snapshot().store(t.Context(), c.rows, r))
		}
		renewed, _ := c.snapshot().SortByReopening([]string{"acme"}, d)
		return len(renewed) == 1
	}
	rebuild := func(d Decision) Decision {
		return d.AfterRebuild(d.LeastVersion, c.rows.LeastVersion.Add(loss), AsBefore)
	}
	d := c.lose(Renew)
	if !isRenewed(d, true) {
		t.Error("a renewal by 0.9.0 is not reported")
	}
	if isRenewed(rebuild(d), true) {
		t.Error("a rebuild that has lost nothing is reported as a renewal")
	}
	if !isRenewed(rebuild(c.lose(Renew)), false) {
		t.Error("a renewal that has been finished after a rebuild is not reported")
	}
}
