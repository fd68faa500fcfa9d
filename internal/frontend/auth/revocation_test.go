package auth

import (
	"cmp"
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/rpc"
	"strake/test/must"
)

const byPolicy, byKey, byNothing = "policy", "key", "nothing"

// underWay returns a request that has been allowed to write by its key or by a policy, or to read what is public.
func (w *world) underWay(credential string) *rest.Request {
	w.rules = access.Rules{Public: access.PublicBlobs, Policies: []access.Policy{{ID: "p", Permissions: "rw", Expiry: time.Now().Add(time.Hour)}}}
	r, need := w.requestBy(credential), Need{Level: OnObject, Service: "w", Public: access.PublicBlobs}
	must.Succeed(w.t, w.allow(r, need, "box"))
	return r
}

func (w *world) requestBy(credential string) *rest.Request {
	return map[string]*rest.Request{
		byPolicy:  sas(w.t, rest.Blob, "box/b?sv=2015-02-21&sr=c&si=p", "|||/blob/devstoreaccount1/box|p|2015-02-21|||||"),
		byKey:     signed(w.t, development.Name, development.Keys[0], time.Now()),
		byNothing: request(w.t, rest.Blob, "/devstoreaccount1/box/b"),
	}[credential]
}

// recheck does what a download's guards do, and returns the code with which they stop it, or "".
func (w *world) recheck(r *rest.Request) string {
	for _, c := range r.Credentials().All() {
		if err := c.Recheck(request(w.t, rest.Blob, "/").Context()); err != nil {
			return codeOf(err)
		}
	}
	return codeOf(w.checker.ConfirmAgain(r.Credentials()))
}

// Each change comes just after a request was let in, and the request is looked at again two hours later.
func TestWhatStopsARequestThatIsUnderWay(t *testing.T) {
	policy := func(w *world) *access.Policy { return &w.rules.Policies[0] }
	rotate := func(slot int) func(*world) {
		return func(w *world) { must.Get(w.registry.Rotate(w.t.Context(), development.Name, slot)) }
	}
	for name, tc := range map[string]struct {
		credential string
		change     func(*world)
		want       string
	}{
		"its date has passed":                    {byKey, func(*world) {}, ""},
		"its key is replaced":                    {byKey, rotate(0), denied},
		"the other key is replaced":              {byKey, rotate(1), ""},
		"the keys cannot be read":                {byKey, func(w *world) { w.cutOff.Store(true); w.leaderless.Store(true) }, ""},
		"no range can be asked":                  {byKey, func(w *world) { w.isolated.Store(true) }, "ServerBusy"},
		"its policy has expired":                 {byPolicy, func(*world) {}, ""},
		"its policy's key goes":                  {byPolicy, rotate(0), denied},
		"its policy is removed":                  {byPolicy, func(w *world) { w.rules.Policies = nil }, denied},
		"its policy is narrowed":                 {byPolicy, func(w *world) { policy(w).Permissions = "r" }, "AuthorizationPermissionMismatch"},
		"its policy loses what it does not need": {byPolicy, func(w *world) { policy(w).Permissions = "w" }, ""},
		"its policy is widened":                  {byPolicy, func(w *world) { policy(w).Permissions = "rwd" }, ""},
		"its policy is cut short":                {byPolicy, func(w *world) { policy(w).Expiry = time.Now() }, denied},
		"its policy is put off":                  {byPolicy, func(w *world) { policy(w).Start = time.Now().AddDate(1, 0, 0) }, denied},
		"its container stays public":             {byNothing, rotate(0), ""},
		"its container goes private":             {byNothing, func(w *world) { w.rules.Public = access.Private }, denied},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			r := w.underWay(tc.credential)
			tc.change(w)
			time.Sleep(2 * time.Hour)
			if got := w.recheck(r); got != tc.want {
				t.Errorf("%s: got %q, want %q", name, got, tc.want)
			}
		})
	}
}

// The front-end's clocks stand still throughout, and so do those of whoever answers it.
func TestAFrontEndThatMeetsNoClockThatRanTrustsNoOldKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		rotated := must.Get(w.registry.Rotate(t.Context(), development.Name, 0))
		w.expect("the old key", signed(t, development.Name, development.Keys[0], time.Now()), denied)
		w.expect("the new key", signed(t, development.Name, rotated.Keys[0], time.Now()), "")
	})
}

// The rules change as the pause begins, and the front-end's clocks do not show it.
func TestAFrontEndThatWasPausedForASecondTrustsNoOldRules(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := w.underWay(byNothing)
		w.rules.Public = access.Private
		if got := w.outcome(r, read, "box"); got != denied {
			t.Errorf("got %q", got)
		}
	})
}

// The key is replaced early in a long pause, which comes between two pieces of a download.
func TestADownloadThatWasPausedStopsWithItsKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := w.underWay(byKey)
		must.Succeed(t, w.command(r))
		must.Get(w.registry.Rotate(t.Context(), development.Name, 0))
		w.store.Advance(time.Hour)
		if got := w.recheck(r); got != denied {
			t.Errorf("got %q", got)
		}
	})
}

func TestADownloadOutlastsAFailoverOfEveryRange(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := w.underWay(byPolicy)
		must.Succeed(t, w.command(r))
		w.isolated.Store(true)
		time.AfterFunc(10*time.Second, func() { w.isolated.Store(false) })
		if got := w.recheck(r); got != "" {
			t.Errorf("got %q", got)
		}
	})
}

// Each signature's period ends or begins two seconds into a pause, which only the reply to the request shows.
func TestASignatureThatExpiredDuringAShortPauseIsNotLetIn(t *testing.T) {
	at := func(d time.Duration) time.Time { return time.Now().Add(d).UTC().Truncate(time.Second) }
	own := func(w *world, start, expiry time.Time) *rest.Request {
		st, se := start.Format(time.RFC3339), expiry.Format(time.RFC3339)
		return sas(w.t, rest.Queue, "box?sv=2020-01-01&sp=r&st="+st+"&se="+se, "r|"+st+"|"+se+"|/queue/devstoreaccount1/box||||2020-01-01")
	}
	stored := func(w *world, start, expiry time.Time) *rest.Request {
		w.rules.Policies = []access.Policy{{ID: "p", Permissions: "r", Start: start, Expiry: expiry}}
		return w.requestBy(byPolicy)
	}
	for name, tc := range map[string]struct {
		start, expiry, pause time.Duration
		want                 string
	}{
		"it expired":                {-time.Hour, 2 * time.Second, 6 * time.Second, denied},
		"it expired long ago":       {-time.Hour, 30 * time.Minute, time.Hour, denied},
		"it has not expired":        {-time.Hour, 2 * time.Hour, time.Hour, ""},
		"it began during the pause": {2 * time.Second, time.Hour, 6 * time.Second, ""},
	} {
		for _, sign := range []func(*world, time.Time, time.Time) *rest.Request{own, stored} {
			for _, sendsCommand := range []bool{false, true} {
				inWorld(t, func(t *testing.T, w *world) {
					r := sign(w, at(tc.start), at(tc.expiry))
					if tc.start < 0 { // So that any policy is in the cache.
						must.Succeed(t, w.allow(r, read, "box"))
					}
					w.pause(tc.pause)
					err := w.allow(r, read, "box")
					if err == nil && sendsCommand {
						err = w.command(r)
					}
					if got := codeOf(cmp.Or(err, w.Confirm(r))); got != tc.want {
						t.Errorf("%s, with a command %t: got %q", name, sendsCommand, got)
					}
				})
			}
		}
	}
}

// Another machine's monotonic clock has leapt, and the cluster's time has not.
func TestAJumpOfTheDeadlineClockEndsNoSignature(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r := w.underWay(byPolicy)
		w.unheard.Store(int64(24 * time.Hour))
		must.Succeed(t, w.command(r))
		w.clock.Observe(w.clock.Now() + 24*time.Hour)
		for _, credential := range []string{byKey, byPolicy} {
			if got := w.outcome(w.requestBy(credential), read, "box"); got != "" {
				t.Errorf("by %s: got %q", credential, got)
			}
		}
	})
}

// The front-end has just cached the old rules, and no time passes.
func TestNoOldCopyOfTheRulesRefusesARequest(t *testing.T) {
	for name, tc := range map[string]struct {
		credential string
		need       Need
		widen      func(*access.Rules)
	}{
		"the container has become public": {byNothing, read, func(r *access.Rules) { r.Public = access.PublicBlobs }},
		"the policy is new": {byPolicy, read, func(r *access.Rules) {
			r.Policies = []access.Policy{{ID: "p", Permissions: "r", Expiry: time.Now().Add(time.Hour)}}
		}},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			if got := w.outcome(w.requestBy(tc.credential), tc.need, "box"); got != denied {
				t.Fatalf("%s: before, got %q", name, got)
			}
			tc.widen(&w.rules)
			if got := w.outcome(w.requestBy(tc.credential), tc.need, "box"); got != "" {
				t.Errorf("%s: got %q", name, got)
			}
		})
	}
	inWorld(t, func(t *testing.T, w *world) {
		w.underWay(byPolicy)
		w.underWay(byNothing)
		w.rules.Public, w.rules.Policies[0].Permissions = access.PublicContainer, "rwl"
		for _, credential := range []string{byNothing, byPolicy} {
			if got := w.outcome(w.requestBy(credential), Need{Level: OnContainer, Service: "l", Public: access.PublicContainer}, "box"); got != "" {
				t.Errorf("a listing by %s: got %q", credential, got)
			}
		}
	})
}

// A write without the permission w may only create its blob. It must not be refused, or overwrite, by the old policy.
func TestARequestThatWentByAPermissionStartsAgainIfThatChanges(t *testing.T) {
	for before, after := range map[string]string{"c": "cw", "cw": "c"} {
		inWorld(t, func(t *testing.T, w *world) {
			w.rules.Policies = []access.Policy{{ID: "p", Permissions: before, Expiry: time.Now().Add(time.Hour)}}
			r := w.requestBy(byPolicy)
			must.Get(w.Authenticate(r)).Has('w')
			w.rules.Policies[0].Permissions = after
			if err := w.command(r); codeOf(err) != "ServerBusy" || !rpc.NotApplied(err) {
				t.Errorf("from %s to %s: got %v", before, after, err)
			}
		})
	}
}
