package auth

import (
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/test/must"
)

// Each change comes just after a request was let in, and the request is looked at again two hours later.
func TestWhatStopsARequestThatIsUnderWay(t *testing.T) {
	const byPolicy, byKey, byNothing = "policy", "key", "nothing"
	policy := func(w *world) *access.Policy { return &w.rules.Policies[0] }
	rotate := func(slot int) func(*world) {
		return func(w *world) { must.Get(w.registry.Rotate(w.t.Context(), development.Name, slot)) }
	}
	for name, tc := range map[string]struct {
		credential string
		change     func(*world)
		want       string
	}{
		"its date has passed":        {byKey, func(*world) {}, ""},
		"its key is replaced":        {byKey, rotate(0), denied},
		"the other key is replaced":  {byKey, rotate(1), ""},
		"the keys cannot be read":    {byKey, func(w *world) { w.cutOff.Store(true); w.leaderless.Store(true) }, "ServerBusy"},
		"its policy has expired":     {byPolicy, func(*world) {}, ""},
		"its policy's key goes":      {byPolicy, rotate(0), denied},
		"its policy is removed":      {byPolicy, func(w *world) { w.rules.Policies = nil }, denied},
		"its policy is narrowed":     {byPolicy, func(w *world) { policy(w).Permissions = "r" }, denied},
		"its policy is widened":      {byPolicy, func(w *world) { policy(w).Permissions = "rwd" }, ""},
		"its policy is cut short":    {byPolicy, func(w *world) { policy(w).Expiry = time.Now() }, denied},
		"its policy is put off":      {byPolicy, func(w *world) { policy(w).Start = time.Now().AddDate(1, 0, 0) }, denied},
		"its container stays public": {byNothing, rotate(0), ""},
		"its container goes private": {byNothing, func(w *world) { w.rules.Public = access.Private }, denied},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			w.rules = access.Rules{Public: access.PublicBlobs, Policies: []access.Policy{{ID: "p", Permissions: "rw", Expiry: time.Now().Add(time.Hour)}}}
			r := map[string]*rest.Request{
				byPolicy:  sas(t, rest.Blob, "box/b?sv=2015-02-21&sr=c&si=p", "|||/blob/devstoreaccount1/box|p|2015-02-21|||||"),
				byKey:     signed(t, development.Name, development.Keys[0], time.Now()),
				byNothing: request(t, rest.Blob, "/devstoreaccount1/box/b"),
			}[tc.credential]
			s := &standing{w.Authorizer, r.Account, must.Get(w.Authenticate(r)), time.Now()}
			tc.change(w)
			time.Sleep(2 * time.Hour)
			got := ""
			if err := s.check(request(t, rest.Blob, "/").Context(), rest.Blob); err != nil {
				got = rest.Codes{}.Explain(err).Code
			}
			if got != tc.want {
				t.Errorf("%s: got %q, want %q", name, got, tc.want)
			}
		})
	}
}
