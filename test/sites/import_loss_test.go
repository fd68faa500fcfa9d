package sites_test

import (
	"net/http"
	"testing"
	"time"

	"strake/internal/admin"
	streams "strake/internal/stream/client"
	"strake/internal/tools/importer"
	"strake/internal/tools/importer/source"
	"strake/test/must"
)

// The two clusters have no link here. The first is the source of an import.
func TestAnImportDoesNotFinishAcrossALoss(t *testing.T) {
	for _, name := range []string{"a forced seal of bytes", "a lost sealed extent"} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				ctx, to := p.Context(), p.secondary
				must.Succeed(p, p.put(own(p.primary), "a", scan))
				usual := http.DefaultTransport
				http.DefaultTransport = &http.Transport{DialContext: p.primary.Dial, IdleConnTimeout: time.Second}
				from := must.Get(source.Open(p.primary.ConnectionStringVia(p.primary.With(admin.Frontend)[0])))
				http.DefaultTransport = usual
				config := importer.Config{
					Source: from, Account: to.Account, Executor: p.To.Accounts.Executor, Leader: to.Admin.Leader, Tell: func(importer.Event) {},
					Streams: streams.New(streams.Config{Endpoint: to.Admin.Endpoint, Leader: to.Admin.Leader, Log: to.Log}),
				}
				check := func(copies int64) *importer.Pass {
					pass := &importer.Pass{Config: config, Verify: true}
					if err := pass.Run(ctx); err != nil || pass.Counts.Differences() != copies || pass.Counts.Copied.Load() != copies {
						p.Fatalf("a check found %d differences, and copied %d, not %d: %v", pass.Counts.Differences(), pass.Counts.Copied.Load(), copies, err)
					}
					return pass
				}
				first := &importer.Pass{Config: config}
				must.Succeed(p, first.Run(ctx))
				passed := check(0)
				losses[name](to)()
				p.expectError(passed.Finish(ctx), "keep the source")

				check(1)
				if name == "a forced seal of bytes" {
					following := &importer.Pass{Config: config, Verify: true, Follows: first}
					must.Succeed(p, following.Run(ctx))
					p.expectError(following.Finish(ctx), "messages that were moved")
				}
				must.Succeed(p, check(0).Finish(ctx))
				p.expectBlob(to.Clients(), "a", scan)
			})
		})
	}
}
