package frontend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/known"
)

func TestAnAnonymousRefusalTakesAsLongWhetherOrNotTheAccountExists(t *testing.T) {
	origin := []string{"Origin", "http://localhost", "Access-Control-Request-Method", "GET"}
	for _, p := range []probe{
		{line: "GET http://blob/NAME/box/a"},
		{line: "GET http://blob/NAME/box/a", headers: origin},
		{line: "GET http://queue/NAME/jobs/messages", headers: origin},
		{line: "OPTIONS http://table/NAME/rows?sig=a", headers: origin},
		{line: "PUT http://blob/NAME/box/a", headers: []string{"x-ms-rename-source", "/other/box/z"}},
	} {
		atSite(t, func(s *site) {
			s.beforeStaleSends.Store(new(func(partition.Request) { time.Sleep(3 * time.Millisecond) }))
			took := map[string]time.Duration{}
			for _, name := range []string{"acme", "acme", "none", "none"} {
				began := time.Now()
				s.expect(http.StatusForbidden, strings.Replace(p.line, "NAME", name, 1), "", p.headers...)
				took[name] += time.Since(began)
			}
			if took["acme"] != took["none"] {
				s.Errorf("%s %v took %v", p.line, p.headers, took)
			}
		})
	}
}

func TestASlowRangeShowsNoAnonymousCallerThatItsAccountExists(t *testing.T) {
	atSite(t, func(s *site) {
		s.beforeStaleSends.Store(new(func(request partition.Request) {
			if strings.HasPrefix(string(request.Key), "acme/") {
				time.Sleep(2 * refusalStep)
			}
		}))
		timeOf := func(name string) time.Duration {
			began := time.Now()
			s.expect(http.StatusForbidden, "GET http://blob/"+name+"/box/a", "")
			return time.Since(began)
		}
		var symptom error
		if ofAccount, ofNone := timeOf("acme"), timeOf("none"); ofAccount != ofNone {
			symptom = fmt.Errorf("the refusals took %v and %v", ofAccount, ofNone)
		}
		known.Bug(s.T, "account-probe", symptom)
	})
}
