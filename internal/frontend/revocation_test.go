package frontend

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admission"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/must"
)

// site is two front-ends in virtual time, over rows in memory that lie in many ranges. Time passes only where a test
// sleeps, so to the second front-end a change through the first is like one that was made while all its clocks stood still.
type site struct {
	*testing.T
	store    *objecttest.Store
	registry account.Registry
	acme     account.Account
	changer  *http.Client
	stale    *http.Client

	memoryBytes int64             // Of the front-ends that start from now on.
	outside     http.RoundTripper // Likewise.

	// Their ranges are out of everybody's reach, and out of the stale front-end's.
	lost, lostToStale atomic.Pointer[keys.Interval]

	beforeStaleSends atomic.Pointer[func(partition.Request)]
	extentsHang      atomic.Bool
	cachedReads      atomic.Int64  // So many more reads find their bytes in the page cache.
	blobsMovedBy     atomic.Uint64 // See moveBlobs.
}

const blobURL, queueURL, tableURL = "http://blob/acme/", "http://queue/acme/", "http://table/acme/"

func atSite(t *testing.T, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{T: t, store: objecttest.NewStore()}
		time.Sleep(time.Until(s.store.Now()))
		for _, boundary := range []string{
			"a", "acme/", "acme/blob/", "acme/blob/box/1/m", "acme/blob/box/2", "acme/blob/c", "acme/queue/", "acme/table", "acme/table/", "b",
		} {
			s.store.Split([]byte(boundary))
		}
		s.registry = account.Registry{Executor: s, Random: rand.Reader}
		s.acme = must.Get(s.registry.Create(t.Context(), "acme"))
		s.changer, s.stale = s.serve(s), s.serve(staleRouter{s})
		defer time.Sleep(time.Minute) // For whatever the requests have left running.

		must.Get(s.box(s.changer).Create(t.Context(), nil))
		for _, name := range []string{"a", "z"} {
			s.expect(http.StatusCreated, "PUT "+blobURL+"box/"+name+"?"+s.accountSignature(0), "text", "x-ms-blob-type", "BlockBlob")
		}
		s.expect(http.StatusCreated, "PUT "+queueURL+"jobs?"+s.accountSignature(0), "")
		s.expect(http.StatusCreated, "POST "+tableURL+"Tables?"+s.accountSignature(0), `{"TableName":"rows"}`, "Content-Type", "application/json")
		test(s)
	})
}

func (s *site) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if lost := s.lost.Load(); lost != nil && lost.Contains(request.Key) {
		return nil, rpc.Errorf(rpc.Unavailable, "the range is not being served")
	}
	s.store.Advance(max(0, time.Since(s.store.Now())))
	return s.store.Execute(ctx, command, request)
}

func (s *site) Boundaries(within keys.Interval) [][]byte {
	return objecttest.Mapped{Store: s.store}.Boundaries(within)
}

func (s *site) lose(start, end string) {
	s.lost.Store(&keys.Interval{Start: []byte(start), End: []byte(end)})
}

func (s *site) staleLoses(start, end string) {
	s.lostToStale.Store(&keys.Interval{Start: []byte(start), End: []byte(end)})
}

type staleRouter struct{ *site }

func (r staleRouter) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if lost := r.lostToStale.Load(); lost != nil && lost.Contains(request.Key) {
		return nil, rpc.Errorf(rpc.Unavailable, "the range is out of reach")
	}
	if before := r.beforeStaleSends.Load(); before != nil {
		(*before)(request)
	}
	if ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the request has had its time")
	}
	return r.site.Execute(ctx, command, request)
}

func (*site) Learn([]stream.Extent)                                   {}
func (*site) PinForReading(context.Context, []stream.ExtentID) func() { return func() {} }

func (s *site) ReadIfCached(dst []byte, span stream.Span, offset, length int64) ([]byte, bool) {
	if s.cachedReads.Add(-1) < 0 {
		return dst, false
	}
	return must.Get(s.store.ReadBlob(dst, span, offset, length)), true
}

func (s *site) Read(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	if s.extentsHang.Load() {
		<-ctx.Done()
		return nil, rpc.Errorf(rpc.Unavailable, "no replica has answered")
	}
	moved := stream.ExtentID(s.blobsMovedBy.Load())
	if span.Extent < moved {
		return nil, rpc.Errorf(rpc.NotFound, "extent %d does not exist", span.Extent)
	}
	span.Extent -= moved
	return s.store.ReadBlob(dst, span, offset, length)
}

// pipes is a listener for connections in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

type fromLoopback struct{ net.Conn }

func (fromLoopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

// serve starts a front-end, and returns a client that reaches its services by their names.
func (s *site) serve(router partition.Executor) *http.Client {
	ports := map[string]pipes{"blob:80": make(pipes), "queue:80": make(pipes), "table:80": make(pipes)}
	ports["acme:80"] = ports["blob:80"]
	f := New(Config{Executor: router, Streams: s, MemoryBytes: s.memoryBytes, Outside: s.outside, Admission: admission.New(), Log: slog.New(slog.DiscardHandler)})
	go f.Serve(s.Context(), Listeners{ports["blob:80"], ports["queue:80"], ports["table:80"]})
	must.Succeed(s.T, f.ReloadAccounts(s.Context()))
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		ports[address] <- fromLoopback{far}
		return near, nil
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

func (s *site) secret(slot int) string { return base64.StdEncoding.EncodeToString(s.acme.Keys[slot]) }

func once(client *http.Client) azcore.ClientOptions {
	return azcore.ClientOptions{Transport: client, Retry: policy.RetryOptions{MaxRetries: -1}}
}

func (s *site) blobKey() *azblob.SharedKeyCredential {
	return must.Get(azblob.NewSharedKeyCredential("acme", s.secret(1)))
}

func (s *site) blobs(through *http.Client) *service.Client {
	return must.Get(service.NewClientWithSharedKeyCredential(blobURL, s.blobKey(), &service.ClientOptions{ClientOptions: once(through)}))
}

func (s *site) box(through *http.Client) *container.Client {
	return s.blobs(through).NewContainerClient("box")
}

func signatureBy(key []byte, text, query string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return query + "&sig=" + url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}

// accountSignature allows everything, by one of the account's keys.
func (s *site) accountSignature(slot int) string {
	return signatureBy(s.acme.Keys[slot], "acme\nrwdlacup\nbqt\nsco\n\n2100-01-01\n\n\n2020-01-01\n", "sp=rwdlacup&ss=bqt&srt=sco&se=2100-01-01&sv=2020-01-01")
}

// policySignature is for the container box, under its stored policy p.
func (s *site) policySignature() string {
	return signatureBy(s.acme.Keys[1], "\n\n\n/blob/acme/box\np\n\n\n2020-01-01\nc\n\n\n\n\n\n", "si=p&sr=c&sv=2020-01-01")
}

// setBoxRules makes the container public or not, and gives its policy p the permissions, or removes it.
func (s *site) setBoxRules(public bool, permissions string) error {
	options := new(container.SetAccessPolicyOptions)
	if public {
		options.Access = new(container.PublicAccessTypeContainer)
	}
	if permissions != "" {
		options.ContainerACL = []*container.SignedIdentifier{{ID: new("p"), AccessPolicy: &container.AccessPolicy{Expiry: new(time.Now().Add(time.Hour)), Permission: &permissions}}}
	}
	_, err := s.box(s.changer).SetAccessPolicy(s.Context(), options)
	return err
}

func (s *site) setCORS(allowed bool) error {
	rules := []*service.CORSRule{}
	if allowed {
		rules = append(rules, &service.CORSRule{AllowedOrigins: new("*"), AllowedMethods: new("GET"), AllowedHeaders: new(""), ExposedHeaders: new(""), MaxAgeInSeconds: new(int32(1))})
	}
	_, err := s.blobs(s.changer).SetProperties(s.Context(), &service.SetPropertiesOptions{CORS: rules})
	return err
}

// open sends "METHOD URL" to the stale front-end. Headers are names and values in turn.
func (s *site) open(line, body string, headers ...string) *http.Response {
	method, target, _ := strings.Cut(line, " ")
	request := must.Get(http.NewRequestWithContext(s.Context(), method, target, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return must.Get(s.stale.Do(request))
}

func (s *site) expect(status int, line, body string, headers ...string) (http.Header, string) {
	s.Helper()
	response := s.open(line, body, headers...)
	defer response.Body.Close()
	answer := string(must.Get(io.ReadAll(response.Body)))
	if response.StatusCode != status {
		s.Errorf("%s got %d, not %d: %s", line, response.StatusCode, status, answer)
	}
	return response.Header, answer
}

// probe is a request, and its status while it is allowed.
type probe struct {
	status     int
	line, body string
	headers    []string
}

// versioned has an anonymous request refused with 401, and not with a 404 that could mean that it was admitted.
var versioned = []string{"x-ms-version", "2020-12-06"}

func refusalOf(url string) int {
	if strings.Contains(url, "sig=") {
		return http.StatusForbidden
	}
	return http.StatusUnauthorized
}

// expectRevoked runs each probe at a site of its own: before revoke, and as the first request after it.
func expectRevoked(t *testing.T, grant func(*site) (query string), revoke func(*site), probes ...probe) {
	t.Helper()
	for _, p := range probes {
		atSite(t, func(s *site) {
			query := grant(s)
			s.expect(p.status, p.line+query, p.body, p.headers...)
			synctest.Wait() // Otherwise a front-end's first refresh might learn of the change.
			revoke(s)
			synctest.Wait() // A front-end stores notes in the background.
			s.store.TakeWork()
			s.expect(refusalOf(query), p.line+query, p.body, slices.Concat(p.headers, versioned)...)
			if writes := s.store.TakeWork().Writes; writes != 0 {
				s.Errorf("%s wrote %d rows", p.line, writes)
			}
		})
	}
}

var (
	asBlock = []string{"x-ms-blob-type", "BlockBlob"}
	asJSON  = []string{"Content-Type", "application/json"}

	boxReads = []probe{
		{200, "GET " + blobURL + "box/a?", "", nil},
		{200, "GET " + blobURL + "box/z?", "", nil},
		{404, "GET " + blobURL + "box/missing?", "", nil},
		{200, "GET " + blobURL + "box?restype=container&comp=list&", "", nil},
		{400, "GET " + blobURL + "box/a?comp=nonsense&", "", nil},
	}
	boxWrite      = probe{201, "PUT " + blobURL + "box/z?", "more", asBlock}
	boxProperties = probe{200, "GET " + blobURL + "box?restype=container&", "", nil}
	enqueue       = probe{201, "POST " + queueURL + "jobs/messages?", "<QueueMessage><MessageText>a</MessageText></QueueMessage>", nil}
	upsert        = probe{204, "PUT " + tableURL + "rows(PartitionKey='p',RowKey='r')?", "{}", asJSON}
)

func TestAReplacedKeyAdmitsNothingAtAFrontEndThatStillHasIt(t *testing.T) {
	const batch = "--b\r\n\r\nDELETE /box/b HTTP/1.1\r\n\r\n\r\n--b--\r\n"
	expectRevoked(t, func(s *site) string { return s.accountSignature(0) }, func(s *site) { must.Get(s.registry.Rotate(s.Context(), "acme", 0)) },
		append(boxReads, boxWrite, boxProperties, enqueue, upsert,
			probe{200, "GET " + blobURL + "?restype=account&comp=properties&", "", nil},
			probe{200, "GET " + queueURL + "?comp=list&prefix=a&marker=c&", "", nil},
			probe{202, "POST " + blobURL + "?comp=batch&", batch, []string{"Content-Type", "multipart/mixed; boundary=b"}},
			probe{202, "PUT " + blobURL + "?restype=service&comp=properties&", "<StorageServiceProperties><Cors/></StorageServiceProperties>", nil},
			probe{204, "PUT " + queueURL + "jobs?", "", nil},
		)...)
}

// Soft delete is stored with the accounts, outside the account's own ranges.
func TestAReplacedKeyCannotChangeSoftDelete(t *testing.T) {
	atSite(t, func(s *site) {
		const on = "<StorageServiceProperties><DeleteRetentionPolicy><Enabled>true</Enabled><Days>1</Days></DeleteRetentionPolicy></StorageServiceProperties>"
		must.Get(s.registry.Rotate(s.Context(), "acme", 0))
		s.expect(http.StatusForbidden, "PUT "+blobURL+"?restype=service&comp=properties&"+s.accountSignature(0), on)
		if kept := must.Get(s.registry.List(s.Context()))[0].Protection.KeepBlobs; kept != 0 {
			s.Errorf("blobs are kept for %v", kept)
		}
	})
}

func TestTheOtherKeyAndTheNewOneWorkAtOnce(t *testing.T) {
	for slot := range account.KeyCount {
		atSite(t, func(s *site) {
			s.acme = must.Get(s.registry.Rotate(s.Context(), "acme", 0))
			s.expect(boxWrite.status, boxWrite.line+s.accountSignature(slot), boxWrite.body, boxWrite.headers...)
		})
	}
}

func TestADeletedAccountsKeysAdmitNothing(t *testing.T) {
	atSite(t, func(s *site) {
		empty := must.Get(s.registry.Create(s.Context(), "empty"))
		list := "GET http://blob/empty/?comp=list&" + signatureBy(empty.Keys[0], "empty\nl\nb\ns\n\n2100-01-01\n\n\n2020-01-01\n", "sp=l&ss=b&srt=s&se=2100-01-01&sv=2020-01-01")
		s.expect(http.StatusOK, list, "")
		must.Succeed(s.T, s.registry.Delete(s.Context(), "empty"))
		s.expect(http.StatusForbidden, list, "")
	})
}

func TestWithdrawnRulesAdmitNothingAtAFrontEndThatStillHasThem(t *testing.T) {
	public := func(s *site) string { must.Succeed(s.T, s.setBoxRules(true, "")); return "" }
	stored := func(s *site) string { must.Succeed(s.T, s.setBoxRules(false, "rwl")); return s.policySignature() }
	remove := func(s *site) { must.Get(s.box(s.changer).Delete(s.Context(), nil)) }
	for name, revoke := range map[string]func(*site){
		"they are cleared":         func(s *site) { must.Succeed(s.T, s.setBoxRules(false, "")) },
		"the container is deleted": remove,
		"and another takes its name, which the front-end has seen": func(s *site) {
			remove(s)
			must.Get(s.box(s.changer).Create(s.Context(), nil))
			must.Get(s.box(s.stale).NewBlockBlobClient("a").UploadBuffer(s.Context(), []byte("secret"), nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			expectRevoked(t, public, revoke, append(boxReads, boxProperties)...)
			expectRevoked(t, stored, revoke, append(boxReads, boxWrite)...)
		})
	}
	t.Run("the policy is narrowed", func(t *testing.T) {
		narrow := func(s *site) { must.Succeed(s.T, s.setBoxRules(false, "r")) }
		expectRevoked(t, stored, narrow, boxWrite)
		atSite(t, func(s *site) {
			read := "GET " + blobURL + "box/a?" + stored(s)
			s.expect(http.StatusOK, read, "")
			narrow(s)
			s.expect(http.StatusOK, read, "")
		})
	})
}

func TestAQueuesAndATablesPoliciesAreRevokedToo(t *testing.T) {
	queueKey := func(s *site) *azqueue.SharedKeyCredential {
		return must.Get(azqueue.NewSharedKeyCredential("acme", s.secret(1)))
	}
	jobs := func(s *site) *azqueue.QueueClient {
		return must.Get(azqueue.NewQueueClientWithSharedKeyCredential(queueURL+"jobs", queueKey(s), &azqueue.ClientOptions{ClientOptions: once(s.changer)}))
	}
	grantJobs := func(s *site) string {
		p := &azqueue.SignedIdentifier{ID: new("p"), AccessPolicy: &azqueue.AccessPolicy{Expiry: new(time.Now().Add(time.Hour)), Permission: new("raup")}}
		must.Get(jobs(s).SetAccessPolicy(s.Context(), &azqueue.SetAccessPolicyOptions{QueueACL: []*azqueue.SignedIdentifier{p}}))
		return signatureBy(s.acme.Keys[1], "\n\n\n/queue/acme/jobs\np\n\n\n2020-01-01", "si=p&sv=2020-01-01")
	}
	for _, revoke := range []func(*site){
		func(s *site) { must.Get(jobs(s).SetAccessPolicy(s.Context(), nil)) },
		func(s *site) { must.Get(jobs(s).Delete(s.Context(), nil)) },
		func(s *site) { must.Get(jobs(s).Delete(s.Context(), nil)); must.Get(jobs(s).Create(s.Context(), nil)) },
	} {
		expectRevoked(t, grantJobs, revoke, enqueue, probe{400, "GET " + queueURL + "jobs/messages?numofmessages=99&", "", nil})
	}

	rows := func(s *site) *aztables.Client {
		key := must.Get(aztables.NewSharedKeyCredential("acme", s.secret(1)))
		return must.Get(aztables.NewClientWithSharedKey(tableURL+"rows", key, &aztables.ClientOptions{ClientOptions: once(s.changer)}))
	}
	grantRows := func(s *site) string {
		p := &aztables.SignedIdentifier{ID: new("p"), AccessPolicy: &aztables.AccessPolicy{Start: new(time.Now().Add(-time.Hour)), Expiry: new(time.Now().Add(time.Hour)), Permission: new("raud")}}
		must.Get(rows(s).SetAccessPolicy(s.Context(), &aztables.SetAccessPolicyOptions{TableACL: []*aztables.SignedIdentifier{p}}))
		return signatureBy(s.acme.Keys[1], "\n\n\n/table/acme/rows\np\n\n\n2019-02-02\n\n\n\n", "tn=rows&si=p&sv=2019-02-02")
	}
	expectRevoked(t, grantRows, func(s *site) { must.Get(rows(s).SetAccessPolicy(s.Context(), nil)) }, upsert)
}

func TestTheSourceOfACopyAndThePartsOfABatchLoseTheirPolicy(t *testing.T) {
	atSite(t, func(s *site) {
		must.Succeed(s.T, s.setBoxRules(false, "rd"))
		s.expect(http.StatusCreated, "PUT "+blobURL+"copies?restype=container&"+s.accountSignature(0), "")
		copyA := func(status int) {
			s.expect(status, "PUT "+blobURL+"copies/a?"+s.accountSignature(0), "", "x-ms-copy-source", blobURL+"box/a?"+s.policySignature())
		}
		copyA(http.StatusAccepted)
		must.Succeed(s.T, s.setBoxRules(false, ""))
		copyA(http.StatusForbidden)

		must.Succeed(s.T, s.setBoxRules(false, "rd"))
		copyA(http.StatusAccepted)
		must.Succeed(s.T, s.setBoxRules(false, ""))
		batch := "--b\r\n\r\nDELETE /box/z?" + s.policySignature() + " HTTP/1.1\r\n\r\n\r\n--b\r\n\r\nDELETE /box/a?" + s.accountSignature(0) + " HTTP/1.1\r\n\r\n\r\n--b--\r\n"
		_, answer := s.expect(http.StatusAccepted, "POST "+blobURL+"?comp=batch&"+s.accountSignature(0), batch, "Content-Type", "multipart/mixed; boundary=b")
		if first, second, _ := strings.Cut(answer, "HTTP/1.1 202"); !strings.Contains(first, "HTTP/1.1 403") || second == "" {
			s.Errorf("the batch got %s", answer)
		}
	})
}

func (s *site) allowsOrigin(status int, line string) bool {
	header, _ := s.expect(status, line, "", "Origin", "http://a.test", "Access-Control-Request-Method", "GET")
	return header.Get("Access-Control-Allow-Origin") != ""
}

func TestAChangeOfCORSRulesShowsAtOnce(t *testing.T) {
	for _, p := range append(boxReads, boxProperties, probe{status: 200, line: "OPTIONS " + blobURL + "box/a?"}) {
		atSite(t, func(s *site) {
			for _, allowed := range []bool{false, true, false} {
				must.Succeed(s.T, s.setCORS(allowed))
				status := p.status
				if !allowed && strings.HasPrefix(p.line, "OPTIONS") {
					status = http.StatusForbidden
				}
				if got := s.allowsOrigin(status, p.line+s.accountSignature(0)); got != allowed {
					s.Errorf("%s: allowed is %t", p.line, got)
				}
			}
		})
	}
}

// A request whose copies are current sends the one command that it always did.
func TestCheckingCredentialsCostsNoCommand(t *testing.T) {
	atSite(t, func(s *site) {
		must.Succeed(s.T, cmp.Or(s.setBoxRules(true, "r"), s.setCORS(true)))
		for _, query := range []string{"", s.policySignature(), s.accountSignature(0)} {
			s.allowsOrigin(http.StatusOK, "GET "+blobURL+"box/z?"+query)
			s.store.TakeWork()
			s.allowsOrigin(http.StatusOK, "GET "+blobURL+"box/z?"+query)
			if commands := s.store.TakeWork().Commands; commands != 1 {
				s.Errorf("%q took %d commands", query, commands)
			}
		}
	})
}

func TestOtherRangesAreServedWhileTheFirstIsLost(t *testing.T) {
	atSite(t, func(s *site) {
		must.Succeed(s.T, cmp.Or(s.setBoxRules(true, "r"), s.setCORS(true)))
		use := func() {
			for _, query := range []string{"", s.policySignature(), s.accountSignature(0)} {
				if !s.allowsOrigin(http.StatusOK, "GET "+blobURL+"box/z?"+query) {
					s.Errorf("%q has no CORS headers", query)
				}
			}
			for _, p := range []probe{boxWrite, enqueue, upsert} {
				s.expect(p.status, p.line+s.accountSignature(0), p.body, p.headers...)
			}
		}
		use()
		s.lose("", "acme/blob/") // With the accounts, the settings and the catalog of containers.
		time.Sleep(10 * time.Minute)
		use()
	})
}

// While the stale front-end cannot read the change, only a minimum version can stop it.
func TestAnInterruptedRevocationIsReportedAndFinishedLater(t *testing.T) {
	for name, tc := range map[string]struct {
		grant  func(*site) string
		revoke func(*site) error
		works  func(*site, string) bool
	}{
		"a key": {
			func(s *site) string { return s.accountSignature(0) },
			func(s *site) error { _, err := s.registry.Rotate(s.Context(), "acme", 0); return err }, (*site).readsZ,
		},
		"a policy": {
			func(s *site) string { must.Succeed(s.T, s.setBoxRules(false, "r")); return s.policySignature() },
			func(s *site) error { return s.setBoxRules(false, "") }, (*site).readsZ,
		},
		"CORS": {
			func(s *site) string { must.Succeed(s.T, s.setCORS(true)); return s.accountSignature(0) },
			func(s *site) error { return s.setCORS(false) },
			func(s *site, query string) bool { return s.allowsOrigin(http.StatusOK, "GET "+blobURL+"box/z?"+query) },
		},
	} {
		for _, repeated := range []bool{false, name != "a key"} {
			atSite(t, func(s *site) {
				go account.Revoker{Executor: s, Log: slog.New(slog.DiscardHandler)}.Run(s.Context())
				query := tc.grant(s)
				if !tc.works(s, query) {
					s.Fatalf("%s does not work to begin with", name)
				}
				s.staleLoses("", "acme/blob/")
				s.lose("acme/blob/box/1/m", "acme/blob/box/2")
				if tc.revoke(s) == nil || repeated && tc.revoke(s) == nil {
					s.Errorf("%s was revoked while a range was out of reach", name)
				}
				s.lost.Store(nil)
				if repeated {
					must.Succeed(s.T, tc.revoke(s))
				} else {
					time.Sleep(resumeInterval + time.Second)
				}
				if tc.works(s, query) {
					s.Errorf("%s still works", name)
				}
			})
		}
	}
}

func (s *site) readsZ(query string) bool {
	response := s.open("GET "+blobURL+"box/z?"+query, "")
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestADownloadStopsThoughItsFrontEndCannotReadTheChange(t *testing.T) {
	const size = 16 << 20
	for name, revoke := range map[string]func(*site){
		"":       func(*site) {},
		"key":    func(s *site) { must.Get(s.registry.Rotate(s.Context(), "acme", 1)) },
		"policy": func(s *site) { must.Succeed(s.T, s.setBoxRules(false, "")) },
	} {
		atSite(t, func(s *site) {
			must.Succeed(s.T, s.setBoxRules(false, "r"))
			s.expect(http.StatusCreated, "PUT "+blobURL+"box/z?"+s.accountSignature(0), strings.Repeat("x", size), asBlock...)
			response := s.open("GET "+blobURL+"box/z?"+s.policySignature(), "")
			defer response.Body.Close()
			s.staleLoses("", "acme/blob/")
			revoke(s)
			var total int64
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				var n int64
				n, err = io.CopyN(io.Discard, response.Body, 1<<20)
				total += n
			}
			if name == "" && total != size || name != "" && total > 4<<20 {
				s.Errorf("with %q revoked it got %d bytes", name, total)
			}
		})
	}
}

func TestAnUploadStoresNoChunkOnceItsKeyIsReplaced(t *testing.T) {
	atSite(t, func(s *site) {
		s.staleLoses("", "acme/blob/")
		must.Get(s.registry.Rotate(s.Context(), "acme", 0))
		s.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			reply, err := run()
			if err == nil && command.Effect == partition.Writes {
				s.Errorf("%s was applied", command.Name)
			}
			return reply, err
		}
		s.expect(http.StatusServiceUnavailable, "PUT "+blobURL+"box/z?"+s.accountSignature(0), strings.Repeat("x", 2*blob.ChunkBytes), asBlock...)
	})
}

// A backslash in a blob's name may have been signed as it is, or as a slash.
func TestEitherSpellingOfASignedNameWorksWhileTheFirstRangeIsLost(t *testing.T) {
	atSite(t, func(s *site) {
		s.expect(http.StatusCreated, "PUT "+blobURL+"box/z/y?"+s.accountSignature(0), "text", asBlock...)
		s.lose("", "acme/blob/")
		for _, name := range []string{`z/y`, `z\y`} {
			text := "r\n\n2100-01-01\n/blob/acme/box/" + name + "\n\n\n\n2020-01-01\nb\n\n\n\n\n\n"
			s.expect(http.StatusOK, "GET "+blobURL+"box/z%5Cy?"+signatureBy(s.acme.Keys[0], text, "sp=r&se=2100-01-01&sr=b&sv=2020-01-01"), "")
		}
	})
}

// The copy of the accounts may lack a new key, and its time may be wrong.
func TestAWrongOrExpiredSignatureGets503WhileTheFirstRangeIsLost(t *testing.T) {
	atSite(t, func(s *site) {
		expired := signatureBy(s.acme.Keys[0], "acme\nr\nb\no\n\n2001-01-01\n\n\n2020-01-01\n", "sp=r&ss=b&srt=o&se=2001-01-01&sv=2020-01-01")
		for _, query := range []string{expired, strings.Replace(s.accountSignature(0), "sp=r", "sp=", 1)} {
			s.lose("", "acme/blob/")
			s.expect(http.StatusServiceUnavailable, "GET "+blobURL+"box/z?"+query, "")
			s.lost.Store(nil)
			s.expect(http.StatusForbidden, "GET "+blobURL+"box/z?"+query, "")
		}
	})
}
