package frontend

import (
	"net/http"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func TestWithdrawnAccessAdmitsNobodyAfterALoss(t *testing.T) {
	jobs := func(s *site) *azqueue.QueueClient {
		key := must.Get(azqueue.NewSharedKeyCredential("acme", s.secret(1)))
		return must.Get(azqueue.NewQueueClientWithSharedKeyCredential(queueURL+"jobs", key, &azqueue.ClientOptions{ClientOptions: once(s.changer)}))
	}
	rows := func(s *site) *aztables.Client {
		key := must.Get(aztables.NewSharedKeyCredential("acme", s.secret(1)))
		return must.Get(aztables.NewClientWithSharedKey(tableURL+"Rows", key, &aztables.ClientOptions{ClientOptions: once(s.changer)}))
	}
	grantPublic := func(s *site) string {
		must.Succeed(s, s.setBoxRules(true, ""))
		return blobURL + "box/a"
	}
	grantBox := func(s *site) string {
		must.Succeed(s, s.setBoxRules(false, "r"))
		return blobURL + "box/a?" + s.policySignature()
	}
	grantJobs := func(s *site) string {
		p := &azqueue.SignedIdentifier{ID: new("p"), AccessPolicy: &azqueue.AccessPolicy{Expiry: new(time.Now().Add(time.Hour)), Permission: new("r")}}
		must.Get(jobs(s).SetAccessPolicy(s.Context(), &azqueue.SetAccessPolicyOptions{QueueACL: []*azqueue.SignedIdentifier{p}}))
		return queueURL + "jobs/messages?peekonly=true&" + signatureBy(s.acme.Keys[1], "\n\n\n/queue/acme/jobs\np\n\n\n2020-01-01", "si=p&sv=2020-01-01")
	}
	grantRows := func(s *site) string {
		p := &aztables.SignedIdentifier{ID: new("p"), AccessPolicy: &aztables.AccessPolicy{Start: new(time.Now().Add(-time.Hour)), Expiry: new(time.Now().Add(time.Hour)), Permission: new("r")}}
		must.Get(rows(s).SetAccessPolicy(s.Context(), &aztables.SetAccessPolicyOptions{TableACL: []*aztables.SignedIdentifier{p}}))
		return tableURL + "rows()?" + signatureBy(s.acme.Keys[1], "\n\n\n/table/acme/rows\np\n\n\n2020-01-01\n\n\n\n", "si=p&tn=rows&sv=2020-01-01")
	}
	closeBox := func(s *site) { must.Succeed(s, s.setBoxRules(false, "")) }
	grantKey := func(s *site) string { return blobURL + "box/a?" + s.accountSignature(0) }
	for name, tc := range map[string]struct {
		grant    func(*site) (url string)
		withdraw func(*site)
	}{
		"public access":        {grantPublic, closeBox},
		"a container's policy": {grantBox, closeBox},
		"a deleted container":  {grantPublic, func(s *site) { must.Get(s.box(s.changer).Delete(s.Context(), nil)) }},
		"a key":                {grantKey, func(s *site) { must.Get(s.registry.Rotate(s.Context(), "acme", 0)) }},
		"a queue's policy":     {grantJobs, func(s *site) { must.Get(jobs(s).SetAccessPolicy(s.Context(), nil)) }},
		"a deleted queue":      {grantJobs, func(s *site) { must.Get(jobs(s).Delete(s.Context(), nil)) }},
		"a table's policy":     {grantRows, func(s *site) { must.Get(rows(s).SetAccessPolicy(s.Context(), nil)) }},
		"a deleted table":      {grantRows, func(s *site) { must.Get(rows(s).Delete(s.Context(), nil)) }},
	} {
		for _, loss := range []struct {
			lost   keys.Interval
			choice account.Choice
		}{{choice: account.Keep}, {choice: account.Renew}, {access.AccountKeys("acme"), account.Renew}} {
			t.Run(name, func(t *testing.T) {
				atSite(t, func(s *site) {
					request := "GET " + tc.grant(s)
					s.expect(http.StatusOK, request, "")
					goBack := s.store.Save()
					tc.withdraw(s)
					goBack(loss.lost)
					s.expect(http.StatusServiceUnavailable, request, "") // This front-end still has its copies.
					s.stale = s.serve(s)
					s.expect(http.StatusServiceUnavailable, request, "")
					s.expect(http.StatusServiceUnavailable, "PUT "+queueURL+"more?"+s.accountSignature(1), "")

					must.Succeed(s, s.registry.Reopen(s.Context(), "acme", loss.choice))
					want := http.StatusOK
					if loss.choice == account.Renew {
						want = refusalOf(request)
					}
					s.expect(want, request, "", versioned...)
					s.acme = must.Get(s.registry.List(s.Context()))[0]
					s.expect(http.StatusOK, "GET "+tc.grant(s), "")
				})
			})
		}
	}
}
