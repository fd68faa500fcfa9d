package sites_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/test/harness"
	"strake/test/must"
)

// See package site for each command, interrupted at each step, against a loss. These tests make the losses themselves.

var scan = noise(300_000)

// losses take the blob scans/a from a cluster. Each is readied before that is written.
var losses = map[string]func(*harness.Cluster) (strike func()){
	"a forced recovery":      (*harness.Cluster).FallBehind,
	"a forced seal of bytes": func(c *harness.Cluster) func() { return func() { c.LoseBlobBytes(); c.ForceSeals() } },
	"a lost sealed extent":   func(c *harness.Cluster) func() { return func() { c.RestartStorage(); c.LoseBlobBytes() } },
}

func (p *pair) expectError(err error, want string) {
	p.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		p.Fatalf("got %v, want %q", err, want)
	}
}

func TestASecondaryThatHasLostDataDoesNotTakeOver(t *testing.T) {
	for name, ready := range losses {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				ctx := p.Context()
				p.link()
				strike := ready(p.secondary)
				must.Succeed(p, p.put(own(p.primary), "a", scan))
				p.awaitSync()
				must.Get(p.From.Accounts.ChangeLink(ctx, p.Account, stop)) // It makes no more changes, which would not get through.
				strike()

				p.expectError(p.FailOver(ctx), "called off")
				p.expectError(p.To.Seize(ctx, p.Account), "--accept-data-loss")
				p.expectBlob(p.primary.Clients(), "a", scan)
				must.Succeed(p, p.put(p.primary.Clients(), "b", nil))

				must.Succeed(p, p.From.Unlink(ctx, p.Account))
				p.link()
				must.Succeed(p, p.FailOver(ctx))
				p.expectBlob(p.secondary.Clients(), "a", scan)
			})
		})
	}
}

func TestAForcedSealOfBytesEndsTheLastSyncTimeAndClosesNoAccount(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx := p.Context()
		p.link()
		must.Succeed(p, p.put(own(p.primary), "a", scan))
		p.awaitSync()
		p.secondary.LoseBlobBytes()
		p.secondary.ForceSeals()

		link := must.Get(account.Load(ctx, p.To.Accounts.Executor, account.Snapshot{})).LinkOf(p.Account)
		if lastSync := must.Get(site.LastSync(ctx, p.To.Accounts.Executor, p.Account, link)); lastSync != 0 {
			p.Errorf("the Last Sync Time is %s", lastSync.Time())
		}
		p.awaitDiverged(p.secondary)
		p.expectStatus("a blob that was never written", http.StatusNotFound)(p.get(secondaryName(p.secondary), "none"))
	})
}

func TestAPrimaryThatHasGivenUpUnsentBytesSaysThatItHasDiverged(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		// The blob gets a range of its own, so no change from after the loss follows it.
		must.Succeed(p, p.primary.Admin.ScatterAt(p.Context(), must.Get(p.primary.Admin.Resolve(p.Context(), p.Account, admin.BlobKey("scans", "a"), admin.BlobKey("scans", "b")))))
		p.cut()
		must.Succeed(p, p.put(p.primary.Clients(), "a", scan))
		p.primary.LoseBlobBytes()
		p.primary.ForceSeals()
		p.primary.Heal()
		p.awaitDiverged(p.primary)
		p.expectError(p.FailOver(p.Context()), "the primary has had")
	})
}

// awaitDiverged wants that error for ten readings running, since the status shows that of one range.
func (p *pair) awaitDiverged(c *harness.Cluster) {
	p.Helper()
	running := 0
	c.Await("the link's error", func() error {
		sites := must.Get(c.Admin.Status(p.Context())).Sites
		if running++; len(sites) != 1 || !strings.Contains(sites[0].Error, "Diverged") {
			running = 0
		}
		if running < 10 {
			return fmt.Errorf("the sites are %+v", sites)
		}
		return nil
	})
}

func stop(l *replication.Link) error {
	l.Site = l.Site.Then(partition.Frozen)
	return nil
}

// asIfLinkedByAnEarlierRelease leaves the secondary's link as 0.9.0 does, whose leader raises no least version for a forced seal of bytes.
func (p *pair) asIfLinkedByAnEarlierRelease() {
	must.Get(p.To.Accounts.ChangeLinkAt(p.Context(), p.Account, func(least uint64, l *replication.Link) error {
		l.LeastVersion, l.SealsRecorded = least, false
		return nil
	}))
	p.secondary.AwaitHealthy()
	p.awaitSync()
}

func TestNoFailoverGoesToBytesThatAnEarlierReleaseHasGivenUp(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx := p.Context()
		p.link()
		must.Succeed(p, p.put(own(p.primary), "a", scan))
		p.awaitSync()
		p.secondary.LoseBlobBytes()
		p.secondary.ForceSeals()
		p.asIfLinkedByAnEarlierRelease()

		p.expectError(p.FailOver(ctx), "given up by a forced seal")
		p.expectError(p.To.Seize(ctx, p.Account), "--accept-data-loss")
		p.expectBlob(p.primary.Clients(), "a", scan)
		must.Succeed(p, p.put(p.primary.Clients(), "b", nil))

		must.Succeed(p, p.From.Unlink(ctx, p.Account))
		p.link()
		must.Succeed(p, p.FailOver(ctx))
		p.expectBlob(p.secondary.Clients(), "a", scan)
	})
}

func TestAnEarlierReleasesLinkFailsOverIfNoSealHasCutItsBytes(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		for _, s := range []site.Site{p.From, p.To} {
			if !must.Get(account.Load(p.Context(), s.Accounts.Executor, account.Snapshot{})).LinkOf(p.Account).SealsRecorded {
				p.Error("a failover would read all the rows of a new link")
			}
		}
		must.Succeed(p, p.put(own(p.primary), "sealed", scan))
		p.awaitSync()
		p.secondary.RestartStorage()
		must.Succeed(p, p.put(own(p.primary), "open", scan))
		p.asIfLinkedByAnEarlierRelease()
		must.Succeed(p, p.FailOver(p.Context()))
		p.expectBlob(p.secondary.Clients(), "sealed", scan)
	})
}

func TestNoFailoverAdvisesDiscardingASiteWhileTheOtherHasLostDataToo(t *testing.T) {
	for name, ready := range losses {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.link()
				strike := ready(p.primary)
				must.Succeed(p, p.put(own(p.primary), "a", scan))
				p.awaitSync()
				p.secondary.LoseBlobBytes()
				p.secondary.ForceSeals()
				p.expectError(p.FailOver(p.Context()), "--discard")
				strike()
				err := p.FailOver(p.Context())
				if p.expectError(err, "discard neither"); strings.Contains(err.Error(), "--discard") {
					p.Error(err)
				}
			})
		})
	}
}
