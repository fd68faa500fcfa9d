package auth_test

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	blobsas "github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	queuesas "github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue/sas"

	"strake/internal/admin"
	"strake/test/must"
)

// terms are what a signature is made with. With levels it is the account's, and else for name.
type terms struct {
	name, levels, permissions, policy, protocol string
	start, expiry                               time.Time
	client                                      net.IP
}

// api is one of the three services.
type api struct {
	endpoint    string
	operations  []operation
	permissions string // Those that a service signature can have.
	sign        func(terms) string
}

func (f *fixture) apis() []api {
	return []api{{f.frontend.Blob, blobOperations, "racwdltf", f.signBlob}, f.queueAPI(), f.tableAPI()}
}

func (f *fixture) queueAPI() api { return api{f.frontend.Queue, queueOperations, "raup", f.signQueue} }
func (f *fixture) tableAPI() api { return api{f.frontend.Table, tableOperations, "raud", f.signTable} }

func (f *fixture) signBlob(t terms) string {
	sign := blobsas.BlobSignatureValues{
		ContainerName: t.name, Permissions: t.permissions, Identifier: t.policy,
		Protocol: blobsas.Protocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: blobsas.IPRange{Start: t.client},
	}.SignWithSharedKey
	if t.levels != "" {
		sign = blobsas.AccountSignatureValues{
			ResourceTypes: t.levels, Permissions: t.permissions,
			Protocol: blobsas.Protocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: blobsas.IPRange{Start: t.client},
		}.SignWithSharedKey
	}
	parameters := must.Get(sign(must.Get(azblob.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))))
	return parameters.Encode()
}

func (f *fixture) signQueue(t terms) string {
	sign := queuesas.QueueSignatureValues{
		QueueName: t.name, Permissions: t.permissions, Identifier: t.policy,
		Protocol: queuesas.Protocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: queuesas.IPRange{Start: t.client},
	}.SignWithSharedKey
	if t.levels != "" {
		sign = queuesas.AccountSignatureValues{
			ResourceTypes: t.levels, Permissions: t.permissions,
			Protocol: queuesas.Protocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: queuesas.IPRange{Start: t.client},
		}.SignWithSharedKey
	}
	parameters := must.Get(sign(must.Get(azqueue.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))))
	return parameters.Encode()
}

func (f *fixture) signTable(t terms) string {
	key := must.Get(aztables.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))
	if t.levels == "" {
		return must.Get(aztables.SASSignatureValues{
			TableName: t.name, Permissions: t.permissions, Identifier: t.policy,
			Protocol: aztables.SASProtocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: aztables.IPRange{Start: t.client},
		}.Sign(key))
	}
	parameters := must.Get(aztables.AccountSASSignatureValues{
		Services: "t", ResourceTypes: t.levels, Permissions: t.permissions,
		Protocol: aztables.SASProtocol(t.protocol), StartTime: t.start, ExpiryTime: t.expiry, IPRange: aztables.IPRange{Start: t.client},
	}.Sign(key))
	return parameters.Encode()
}

// sweep tries every operation with a signature, and checks that it is refused unless allowed says otherwise.
func (f *fixture) sweep(a api, what, name, signature string, allowed func(operation) bool) {
	f.Helper()
	named := strings.NewReplacer("@", name).Replace
	for _, op := range a.operations {
		got := f.send(op.method, a.endpoint+"/"+named(op.target)+signature, named(op.body), op.headers...)
		if want := allowed(op); (got.StatusCode != http.StatusForbidden) != want || got.StatusCode >= 500 {
			f.Errorf("%s at %s: %+v: %s, but allowed is %t", what, a.endpoint, op, got.Status, want)
		}
	}
}

func nothing(operation) bool { return false }

func fromNow(d time.Duration) time.Time { return time.Now().UTC().Add(d).Truncate(time.Second) }

// sweepSpoilt checks that nothing can be done with a signature that is nearly valid.
func (f *fixture) sweepSpoilt(a api, valid terms) {
	for what, spoil := range map[string]func(*terms){
		"expired":        func(t *terms) { t.expiry = fromNow(-time.Minute) },
		"early":          func(t *terms) { t.start = fromNow(30 * time.Minute) },
		"HTTPS only":     func(t *terms) { t.protocol = "https" },
		"another client": func(t *terms) { t.client = net.IP{192, 0, 2, 1} },
	} {
		spoilt := valid
		spoil(&spoilt)
		f.sweep(a, what, valid.name, a.sign(spoilt), nothing)
	}
	reader := valid
	reader.permissions = "r"
	f.sweep(a, "widened", valid.name, strings.Replace(a.sign(reader), "sp=r", "sp="+valid.permissions, 1), nothing)
	f.sweep(a, "prolonged", valid.name, strings.Replace(a.sign(valid), "se=2", "se=3", 1), nothing)
	for _, other := range f.apis() {
		if other.endpoint != a.endpoint {
			f.sweep(other, "another service's", valid.name, a.sign(valid), nothing)
		}
	}
}

func testServiceSignaturesGuardEveryOperation(f *fixture) {
	const name = "signed"
	for _, a := range f.apis() {
		valid := terms{name: name, permissions: a.permissions, expiry: fromNow(time.Hour)}
		for _, permissions := range append(strings.Split(a.permissions, ""), a.permissions) {
			some := valid
			some.permissions = permissions
			f.sweep(a, permissions, name, a.sign(some), func(op operation) bool { return permits(permissions, op.service) })
		}
		f.sweepSpoilt(a, valid)
		f.sweep(a, "another name", name+"2", a.sign(valid), nothing)
		valid.policy = "none"
		f.sweep(a, "unknown policy", name, a.sign(valid), nothing)
	}
}

func testAccountSignaturesGuardEveryOperation(f *fixture) {
	const name, all = "accountsigned", "rwdlacup"
	for _, a := range f.apis() {
		choices := append(strings.Split(all, ""), all)
		if a.endpoint == f.frontend.Blob {
			choices = append(choices, "t", "f")
		}
		for _, permissions := range choices {
			for _, level := range []string{"s", "c", "o"} {
				signature := a.sign(terms{levels: level, permissions: permissions, expiry: fromNow(time.Hour)})
				f.sweep(a, permissions+" on "+level, name, signature, func(op operation) bool {
					return op.level == level && permits(permissions, op.account)
				})
			}
		}
		f.sweepSpoilt(a, terms{name: name, levels: "sco", permissions: all, expiry: fromNow(time.Hour)})
	}
}

func testAStoredPolicyCanBeRevoked(f *fixture) {
	const name = "policed"
	ctx, expiry := f.Context(), new(fromNow(time.Hour))
	queue, table := f.Queues.NewQueueClient(name), f.Tables.NewClient(name)
	must.Get(queue.Create(ctx, nil))
	must.Get(table.CreateTable(ctx, nil))
	must.Get(queue.SetAccessPolicy(ctx, &azqueue.SetAccessPolicyOptions{QueueACL: []*azqueue.SignedIdentifier{
		{ID: new("reader"), AccessPolicy: &azqueue.AccessPolicy{Permission: new("r"), Expiry: expiry}},
	}}))
	must.Get(table.SetAccessPolicy(ctx, &aztables.SetAccessPolicyOptions{TableACL: []*aztables.SignedIdentifier{
		{ID: new("reader"), AccessPolicy: &aztables.AccessPolicy{Permission: new("r"), Start: new(fromNow(-time.Hour)), Expiry: expiry}},
	}}))
	if got := must.Get(queue.GetAccessPolicy(ctx, nil)).SignedIdentifiers; len(got) != 1 || !got[0].AccessPolicy.Expiry.Equal(*expiry) {
		f.Fatalf("got %v", got)
	}
	byPolicy := terms{name: name, policy: "reader"}
	for _, a := range []api{f.queueAPI(), f.tableAPI()} {
		f.sweep(a, "by policy", name, a.sign(byPolicy), func(op operation) bool { return op.service == "r" })
	}

	peekVia := func(n admin.Node) int {
		return f.send("GET", n.Queue+"/"+name+"/messages?peekonly=true&"+f.signQueue(byPolicy), "").StatusCode
	}
	other := f.cluster.With(admin.Frontend)[1]
	if got := peekVia(other); got != http.StatusOK {
		f.Fatalf("through another front-end: %d", got)
	}
	must.Get(queue.SetAccessPolicy(ctx, nil))
	must.Get(table.SetAccessPolicy(ctx, nil))
	start := time.Now()
	for _, a := range []api{f.queueAPI(), f.tableAPI()} {
		f.sweep(a, "revoked", name, a.sign(byPolicy), nothing)
	}
	f.awaitStatus("the policy to be gone everywhere", http.StatusForbidden, func() int { return peekVia(other) })
	if time.Since(start) > 30*time.Second {
		f.Errorf("the policy lasted another %s", time.Since(start))
	}
}
