package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"log/slog"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/clock"
	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

var development = account.Development()

// world is a running Authorizer and the rows behind it.
type world struct {
	*Authorizer
	t          *testing.T
	store      *objecttest.Store
	registry   account.Registry
	clock      *clock.Deadline
	unheard    atomic.Int64 // How far the front-end's deadline clock is behind.
	cutOff     atomic.Bool  // The accounts' range is out of reach.
	isolated   atomic.Bool  // So is every other.
	leaderless atomic.Bool
	rules      access.Rules // Of everything named "box".
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, store: objecttest.NewStore(), clock: clock.NewDeadline(clock.Source{})}
		time.Sleep(time.Until(w.store.Now()))
		w.registry = account.Registry{Executor: w.store, Configured: []account.Account{development}, Random: rand.Reader}
		w.Authorizer = New(Config{
			Executor: w, Accounts: w.registry.Configured, Rules: w.lookUp, Clock: w.clock, Log: slog.New(slog.DiscardHandler),
		})
		go w.Run(t.Context())
		synctest.Wait()
		test(t, w)
	})
}

// pause lets time pass everywhere but on the front-end's machine, whose deadline clock catches up with the next reply.
func (w *world) pause(length time.Duration) {
	w.store.Advance(max(0, time.Since(w.store.Now())) + length)
	w.unheard.Add(int64(length))
}

// Boundaries says that the accounts have the first range to themselves.
func (w *world) Boundaries(keys.Interval) [][]byte { return [][]byte{[]byte("a")} }

func (w *world) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if w.isolated.Load() || w.cutOff.Load() && request.Key[0] == '$' {
		return nil, rpc.Errorf(rpc.Unreachable, "cut off")
	}
	w.clock.Observe(w.clock.Now() + time.Duration(w.unheard.Swap(0)))
	if request.Expiry.Ends() && request.Expiry.Slack(w.clock) <= 0 { // As a router has it.
		return nil, partition.ErrCredentialLapsed
	}
	w.store.Advance(max(0, time.Since(w.store.Now())))
	return w.store.Execute(ctx, command, request)
}

// lookUp versions the rules as a queue does, so that a test need only assign to them.
func (w *world) lookUp(ctx context.Context, r Resource, _ bool) (Rules, error) {
	if _, err := w.Execute(ctx, access.EmptyRead, partition.Request{Key: []byte(r.Account)}); err != nil || r.Name != "box" {
		return Rules{}, err
	}
	scope := &access.Scope{Name: "box", Within: access.AccountKeys(r.Account), Home: []byte(r.Account), EmptyRead: w.emptyRead()}
	return Rules{Rules: access.Rules{Public: w.rules.Public, Policies: slices.Clone(w.rules.Policies)}, Scope: scope, Version: queue.RulesVersion(w.rules)}, nil
}

func (w *world) emptyRead() *partition.Command {
	return &partition.Command{Run: func(_ partition.Tx, request partition.Request) ([]byte, error) {
		for _, c := range request.Credentials {
			if c.Scope == "box" && c.Version != queue.RulesVersion(w.rules) {
				return nil, partition.StaleCredential(c.Scope)
			}
		}
		return nil, nil
	}}
}

// command sends one for a request that has been authenticated.
func (w *world) command(r *rest.Request) (err error) {
	ctx, command, request := r.Context(), w.emptyRead(), partition.Request{Key: []byte(r.Account + "/box")}
	sent := credential.Carried{From: r.Credentials()}
	for again := true; again; {
		if err = w.Checker().Attach(ctx, &sent, &request); err != nil {
			break
		}
		_, err = w.Execute(ctx, command, request)
		again, err = sent.Review(ctx, command, &request, err)
	}
	return err
}

// request makes a GET of target, from loopback.
func request(t *testing.T, service rest.Kind, target string, headers ...rest.Field) *rest.Request {
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
	t.Cleanup(cancel)
	r, err := rest.NewRequest(ctx, service, "GET", target, headers...)
	if err != nil {
		t.Fatal(err)
	}
	r.Peer = netip.MustParseAddr("127.0.0.1")
	return r
}

func sign(key, text []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func signed(t *testing.T, name string, key []byte, date time.Time) *rest.Request {
	r := request(t, rest.Blob, "/"+name+"/box/b?comp=x", rest.Field{Name: "x-ms-date", Value: string(rest.AppendTime(nil, date))})
	signature := sign(key, new(canonicalText).build(r, name, 0))
	r.Headers = append(r.Headers, rest.Field{Name: "Authorization", Value: "SharedKey " + name + ":" + signature})
	return r
}

// outcome returns the code with which an operation that sends no command is refused, or "".
func (w *world) outcome(r *rest.Request, need Need, name string) string {
	return codeOf(cmp.Or(w.allow(r, need, name), w.Confirm(r)))
}

func (w *world) allow(r *rest.Request, need Need, name string) error {
	r.Credentials().Clear()
	grant, err := w.Authenticate(r)
	if err != nil {
		return err
	}
	return grant.Allow(need, name)
}

func codeOf(err error) string {
	if err == nil {
		return ""
	}
	return rest.Codes{}.Explain(err).Code
}

func (w *world) expect(what string, r *rest.Request, want string) {
	w.t.Helper()
	if got := w.outcome(r, Need{}, ""); got != want {
		w.t.Errorf("%s: got %q, want %q", what, got, want)
	}
}

const denied = "AuthenticationFailed"

func TestSharedKeyCoversTheRequest(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		other, _ := w.registry.Create(t.Context(), "other")
		for what, tamper := range map[string]func(*rest.Request){
			"method":  func(r *rest.Request) { r.Method = "DELETE" },
			"path":    func(r *rest.Request) { r.RawPath += "x" },
			"query":   func(r *rest.Request) { r.Params = append(r.Params, rest.Field{Name: "comp", Value: "y"}) },
			"header":  func(r *rest.Request) { r.Headers = append(r.Headers, rest.Field{Name: "X-Ms-Range", Value: "1"}) },
			"account": func(r *rest.Request) { r.Account = other.Name },
			"peer":    func(r *rest.Request) { r.Peer = netip.MustParseAddr("10.0.0.1") },
			"bearer":  func(r *rest.Request) { r.Headers[1].Value = "Bearer token" },
			"stale": func(r *rest.Request) {
				*r = *signed(t, r.Account, development.Keys[0], time.Now().Add(-16*time.Minute))
			},
			"early":  func(r *rest.Request) { *r = *signed(t, r.Account, development.Keys[0], time.Now().Add(16*time.Minute)) },
			"key":    func(r *rest.Request) { *r = *signed(t, r.Account, other.Keys[0], time.Now()) },
			"no key": func(r *rest.Request) { *r = *signed(t, r.Account, nil, time.Now()) },
		} {
			r := signed(t, development.Name, development.Keys[0], time.Now().Add(-14*time.Minute))
			w.expect("untouched", r, "")
			tamper(r)
			w.expect(what, r, denied)
		}
	})
}

func TestStrangersCannotFloodTheAccountsOwner(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.store.TakeWork()
		for range 1000 {
			go w.expect("a stranger", signed(t, strings.ToLower(rand.Text()), nil, time.Now()), denied)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if loads := w.store.TakeWork().Commands; loads > int(time.Second/loadPause)+2 {
			t.Errorf("%d loads", loads)
		}
	})
}

func TestStringsToSign(t *testing.T) {
	headers := []rest.Field{
		{Name: "X-Ms-Meta-i0", Value: "1"}, {Name: "x-ms-meta-i_", Value: "2"}, {Name: "x-ms-date", Value: "D"},
		{Name: "Content-Length", Value: "0"}, {Name: "content-type", Value: "T"}, {Name: "Date", Value: "ignored"},
	}
	const resource = "/acct/acct/a%20b"
	for name, tc := range map[string]struct {
		service rest.Kind
		form    form
		want    string
	}{
		"blob":       {rest.Blob, 0, "GET\n\n\n\n\nT\n\n\n\n\n\n\nx-ms-date:D\nx-ms-meta-i_:2\nx-ms-meta-i0:1\n" + resource + "\ncomp:acl\nz:1,a b"},
		"old client": {rest.Queue, lite | byteOrder, "GET\n\nT\n\nx-ms-date:D\nx-ms-meta-i0:1\nx-ms-meta-i_:2\n" + resource + "?comp=acl"},
		"table":      {rest.Table, 0, "GET\n\nT\nD\n" + resource + "?comp=acl"},
		"table lite": {rest.Table, lite, "D\n" + resource + "?comp=acl"},
	} {
		r := request(t, tc.service, "/acct/a%20b?Z=a%20b&comp=acl&z=1", headers...)
		if got := string(new(canonicalText).build(r, "acct", tc.form)); got != tc.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestHeadersSortAsAzureSortsThem(t *testing.T) {
	want := []string{"test", "test-", "test--", "test_", "test_-", "test-_", "test__", "test_a", "test_a-", "test-_a", "test0", "testa", "test-a"}
	for i, a := range want {
		for _, b := range want[i+1:] {
			if x, y := (rest.Field{Name: a}), (rest.Field{Name: b}); compareAsAzure(x, y) >= 0 || compareAsAzure(y, x) <= 0 {
				t.Errorf("%s does not come before %s", a, b)
			}
		}
	}
}

// sas signs text with the development key, and returns a request that carries the signature.
func sas(t *testing.T, service rest.Kind, target, text string) *rest.Request {
	signature := sign(development.Keys[0], []byte(strings.ReplaceAll(text, "|", "\n")))
	return request(t, service, "/devstoreaccount1/"+target+"&sig="+url.QueryEscape(signature))
}

var read = Need{Level: OnObject, Account: "r", Service: "r", Public: access.PublicBlobs}

func TestSignaturesOfEveryVersion(t *testing.T) {
	const terms, path = "sp=r&se=2100-01-01", "/devstoreaccount1/box"
	inWorld(t, func(t *testing.T, w *world) {
		for _, tc := range []struct {
			service      rest.Kind
			target, text string
		}{
			{rest.Blob, "box/a%20b?sr=b&sv=2015-02-21&" + terms, "r||2100-01-01|/blob" + path + "/a b||2015-02-21|||||"},
			{rest.Blob, "box/b?sr=c&sv=2015-02-21&rsct=T&" + terms, "r||2100-01-01|/blob" + path + "||2015-02-21|||||T"},
			{rest.Blob, "box/b?sr=c&sv=2015-02-21&" + terms, "r||2100-01-01|/blob" + path + "||2015-02-21|||||"},
			{rest.Blob, "box/b?sr=c&sv=2015-04-05&sip=127.0.0.1&" + terms, "r||2100-01-01|/blob" + path + "||127.0.0.1||2015-04-05|||||"},
			{rest.Blob, "box/b?sr=bs&snapshot=S&sv=2018-11-09&" + terms, "r||2100-01-01|/blob" + path + "/b||||2018-11-09|bs|S|||||"},
			{rest.Blob, "box/b?sr=b&sv=2099-01-01&" + terms, "r||2100-01-01|/blob" + path + "/b||||2099-01-01|b|||||||"},
			{rest.Queue, "box/messages?sv=2020-12-06&" + terms, "r||2100-01-01|/queue" + path + "||||2020-12-06"},
			{rest.Table, "Box()?tn=Box&spk=a&erk=z&sv=2019-02-02&" + terms, "r||2100-01-01|/table" + path + "||||2019-02-02|a|||z"},
			{rest.Table, "Box()?ss=bt&srt=o&sv=2019-02-02&" + terms, "devstoreaccount1|r|bt|o||2100-01-01|||2019-02-02|"},
			{rest.Queue, "box?ss=q&srt=o&sv=2020-12-06&" + terms, "devstoreaccount1|r|q|o||2100-01-01|||2020-12-06||"},
		} {
			r := sas(t, tc.service, tc.target, tc.text)
			if got := w.outcome(r, read, "box"); got != "" {
				t.Errorf("%s: %s", tc.target, got)
			}
			if w.outcome(r, Need{}, "box") == "" || w.outcome(r, Need{Level: OnObject, Account: "w", Service: "w"}, "box") == "" {
				t.Errorf("%s allows more than reading", tc.target)
			}
			params := r.Params
			for i, p := range params {
				r.Params = slices.Clone(params)
				r.Params[i].Value += "0"
				if w.outcome(r, read, "box") == "" {
					t.Errorf("%s: %s is not covered", tc.target, p.Name)
				}
			}
		}
	})
}

func TestTermsOfASignature(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.rules.Policies = []access.Policy{
			{ID: "reader", Permissions: "r", Expiry: time.Now().Add(time.Hour)},
			{ID: "adder", Permissions: "a"},
			{ID: "over", Expiry: time.Now().Add(-time.Hour)},
		}
		const valid = "sp=r&se=2100-01-01"
		outcome := func(terms, name string) string {
			q, _ := url.ParseQuery(terms)
			text := []string{q.Get("sp"), q.Get("st"), q.Get("se"), "/queue/devstoreaccount1/box", q.Get("si"), q.Get("sip"), q.Get("spr"), "2020-01-01"}
			return w.outcome(sas(t, rest.Queue, "box?sv=2020-01-01&"+terms, strings.Join(text, "|")), read, name)
		}
		for terms, want := range map[string]string{
			"sp=r":                             denied,
			"sp=r&se=1999-01-01T00:00Z":        denied,
			valid + "&st=2099-01-01":           denied,
			valid + "&spr=https":               "AuthorizationProtocolMismatch",
			valid + "&spr=https,http":          "",
			valid + "&sip=127.0.0.0-127.0.0.9": "",
			valid + "&sip=127.0.0.2-128.0.0.0": "AuthorizationSourceIPMismatch",
			"se=2100-01-01":                    "AuthorizationPermissionMismatch",
			"si=reader":                        "",
			"si=gone&" + valid:                 denied,
			"si=over&" + valid:                 denied,
			"si=adder&" + valid:                "AuthorizationPermissionMismatch",
		} {
			if got := outcome(terms, "box"); got != want {
				t.Errorf("%s: got %q, want %q", terms, got, want)
			}
		}
		if outcome(valid, "another") == "" {
			t.Error("it is good for another queue")
		}
		w.rules.Policies = nil
		time.Sleep(30 * time.Second)
		if outcome("si=reader", "box") != denied {
			t.Error("it outlives its policy")
		}
	})
}

func TestAnybodyMayReadOnlyWhatIsPublic(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.rules.Public = access.PublicBlobs
		r := request(t, rest.Blob, "/devstoreaccount1/box/b")
		if w.outcome(r, read, "box") != "" {
			t.Error("a public blob is refused")
		}
		for what, got := range map[string]string{
			"listing":           w.outcome(r, Need{Public: access.PublicContainer}, "box"),
			"writing":           w.outcome(r, Need{Level: OnObject, Account: "w", Service: "w"}, "box"),
			"another container": w.outcome(request(t, rest.Blob, "/devstoreaccount1/safe/b"), read, "safe"),
			"another service":   w.outcome(request(t, rest.Queue, "/devstoreaccount1/box"), read, "box"),
			"another account":   w.outcome(request(t, rest.Blob, "/nobody/box/b"), read, "box"),
		} {
			if got != denied {
				t.Errorf("%s: %q", what, got)
			}
		}
	})
}

func FuzzForgedCredentials(f *testing.F) {
	f.Add("box/b?sv=2020-12-06&sr=bs&sp=r&se=2100-01-01&sip=1-2&sig=AAAA", "")
	f.Add("?ss=b&srt=sco&sv=2015-04-05&sig=", "")
	f.Add("box", "SharedKeyLite devstoreaccount1:AAAA")
	f.Fuzz(func(t *testing.T, target, authorization string) {
		inWorld(t, func(t *testing.T, w *world) {
			for _, service := range []rest.Kind{rest.Blob, rest.Queue, rest.Table} {
				r, err := rest.NewRequest(t.Context(), service, "GET", "/devstoreaccount1/"+target,
					rest.Field{Name: "Authorization", Value: authorization}, rest.Field{Name: "Date", Value: string(rest.AppendTime(nil, time.Now()))})
				if err != nil {
					return
				}
				r.Peer = netip.IPv6Loopback()
				if _, err := w.Authenticate(r); rest.CodeOf(err) != denied {
					t.Fatalf("got %v", err)
				}
			}
		})
	})
}

func FuzzPoliciesReadBack(f *testing.F) {
	f.Add([]byte("<SignedIdentifiers><SignedIdentifier><Id>a</Id><AccessPolicy><Start>2020-01-01</Start>" +
		"<Expiry>9999-12-31T23:59:59Z</Expiry><Permission>ra</Permission></AccessPolicy></SignedIdentifier></SignedIdentifiers>"))
	f.Fuzz(func(t *testing.T, body []byte) {
		policies, err := ParsePolicies(body, rest.Queue)
		if err != nil {
			return
		}
		var w rest.Response
		WritePolicies(&w, policies)
		if again, err := ParsePolicies(w.Body, rest.Queue); err != nil || len(again) != len(policies) {
			t.Fatalf("%s reads back as %v, %v", w.Body, again, err)
		}
	})
}

func TestAPolicyIsNeverStoredWithoutOneOfItsLimits(t *testing.T) {
	for _, terms := range []string{
		"<AccessPolicy><Permissions>r</Permissions></AccessPolicy>",
		"<AccessPolicy><expiry>2020-01-01</expiry></AccessPolicy>",
		"<Expiry>2020-01-01</Expiry>",
	} {
		document := "<SignedIdentifiers><SignedIdentifier><Id>a</Id>" + terms + "</SignedIdentifier></SignedIdentifiers>"
		if policies, err := ParsePolicies([]byte(document), rest.Queue); err == nil {
			t.Errorf("%s became %+v", terms, policies)
		}
	}
}
