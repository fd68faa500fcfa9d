package auth_test

import (
	"net/http"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue/sas"

	"strake/internal/admin"
)

const (
	message = "<QueueMessage><MessageText>x</MessageText></QueueMessage>"
	someID  = "/messages/00000000-0000-0000-0000-000000000000?popreceipt=x&visibilitytimeout=1&"
)

// queueOperations are all of them, with what Azure documents that a signature needs for each.
var queueOperations = []struct {
	method, target, body    string // In target, Q stands for the queue.
	service, level, account string
}{
	{"GET", "?comp=list&", "", "", "s", "l"},
	{"GET", "?restype=service&comp=properties&", "", "", "s", "r"},
	{"PUT", "?restype=service&comp=properties&", "<StorageServiceProperties/>", "", "s", "w"},
	{"GET", "?restype=service&comp=stats&", "", "", "s", "r"},
	{"PUT", "Q?", "", "", "c", "cw"},
	{"GET", "Q?comp=metadata&", "", "r", "c", "r"},
	{"PUT", "Q?comp=metadata&", "", "", "c", "w"},
	{"GET", "Q?comp=acl&", "", "", "c", ""},
	{"PUT", "Q?comp=acl&", "", "", "c", ""},
	{"POST", "Q/messages?", message, "a", "o", "a"},
	{"GET", "Q/messages?peekonly=true&", "", "r", "o", "r"},
	{"GET", "Q/messages?", "", "p", "o", "p"},
	{"PUT", "Q" + someID, message, "u", "o", "u"},
	{"DELETE", "Q" + someID, "", "p", "o", "p"},
	{"DELETE", "Q/messages?", "", "", "o", "d"},
	{"DELETE", "Q?", "", "", "c", "d"},
}

// sweep tries every operation with a signature, and checks that it is refused unless allowed says otherwise.
func (f *fixture) sweep(what, queue, signature string, allowed func(service, level, account string) bool) {
	f.Helper()
	for _, op := range queueOperations {
		got := f.send(op.method, f.frontend.Queue+"/"+strings.Replace(op.target, "Q", queue, 1)+signature, op.body)
		if want := allowed(op.service, op.level, op.account); (got.StatusCode != http.StatusForbidden) != want || got.StatusCode >= 500 {
			f.Errorf("%s: %s %s: %s, but allowed is %t", what, op.method, op.target, got.Status, want)
		}
	}
}

func nothing(string, string, string) bool { return false }

func (f *fixture) credential() *azqueue.SharedKeyCredential {
	return must(azqueue.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))
}

func (f *fixture) signQueue(values sas.QueueSignatureValues) string {
	parameters := must(values.SignWithSharedKey(f.credential()))
	return parameters.Encode()
}

func testQueueSignaturesGuardEveryOperation(f *fixture) {
	const name = "signed"
	must(f.Queues.CreateQueue(f.Context(), name, nil))
	valid := sas.QueueSignatureValues{QueueName: name, Permissions: "raup", ExpiryTime: time.Now().UTC().Add(time.Hour)}
	for _, permission := range []string{"r", "a", "u", "p"} {
		one := valid
		one.Permissions = permission
		f.sweep(permission, name, f.signQueue(one), func(service, _, _ string) bool { return service == permission })
		f.sweep("widened", name, strings.Replace(f.signQueue(one), "sp="+permission, "sp=raup", 1), nothing)
	}
	for what, spoil := range map[string]func(*sas.QueueSignatureValues){
		"expired":        func(v *sas.QueueSignatureValues) { v.ExpiryTime = time.Now().UTC().Add(-time.Minute) },
		"early":          func(v *sas.QueueSignatureValues) { v.StartTime = time.Now().UTC().Add(30 * time.Minute) },
		"another queue":  func(v *sas.QueueSignatureValues) { v.QueueName = name + "2" },
		"HTTPS only":     func(v *sas.QueueSignatureValues) { v.Protocol = sas.ProtocolHTTPS },
		"another client": func(v *sas.QueueSignatureValues) { v.IPRange.Start = []byte{10, 0, 0, 1} },
		"unknown policy": func(v *sas.QueueSignatureValues) { v.Identifier = "none" },
	} {
		spoilt := valid
		spoil(&spoilt)
		f.sweep(what, name, f.signQueue(spoilt), nothing)
	}
	if got := f.send("GET", f.frontend.Blob+"/"+name+"/b?sr=c&"+f.signQueue(valid), ""); got.StatusCode != http.StatusForbidden {
		f.Errorf("a queue's signature on a container of the same name: %s", got.Status)
	}
}

func testAccountSignaturesGuardEveryOperation(f *fixture) {
	const name = "account-signed"
	sign := func(permissions, levels string, lifetime time.Duration) string {
		values := sas.AccountSignatureValues{Permissions: permissions, ResourceTypes: levels, ExpiryTime: time.Now().UTC().Add(lifetime)}
		parameters := must(values.SignWithSharedKey(f.credential()))
		return parameters.Encode()
	}
	for _, permission := range strings.Split("rwdlacup", "") {
		for _, granted := range []string{"s", "c", "o"} {
			f.sweep(permission+" on "+granted, name, sign(permission, granted, time.Hour), func(_, level, account string) bool {
				return level == granted && strings.Contains(account, permission)
			})
		}
	}
	all := sign("rwdlacup", "sco", time.Hour)
	f.sweep("expired", name, sign("rwdlacup", "sco", -time.Minute), nothing)
	f.sweep("widened", name, strings.Replace(all, "ss=q", "ss=bq", 1), nothing)
	for _, url := range []string{f.frontend.Blob + "?comp=list&", f.frontend.Table + "/Tables?"} {
		if got := f.send("GET", url+all, "").Header.Get("x-ms-error-code"); got != "AuthorizationServiceMismatch" {
			f.Errorf("%s: %q", url, got)
		}
	}
}

func testAStoredPolicyCanBeRevoked(f *fixture) {
	const name = "policed"
	queue := f.Queues.NewQueueClient(name)
	must(queue.Create(f.Context(), nil))
	policy := &azqueue.AccessPolicy{Permission: new("r"), Expiry: new(time.Now().UTC().Add(time.Hour).Truncate(time.Second))}
	must(queue.SetAccessPolicy(f.Context(), &azqueue.SetAccessPolicyOptions{QueueACL: []*azqueue.SignedIdentifier{{ID: new("reader"), AccessPolicy: policy}}}))
	if got := must(queue.GetAccessPolicy(f.Context(), nil)).SignedIdentifiers; len(got) != 1 || !got[0].AccessPolicy.Expiry.Equal(*policy.Expiry) {
		f.Fatalf("got %v", got)
	}
	signature := f.signQueue(sas.QueueSignatureValues{QueueName: name, Identifier: "reader"})
	f.sweep("by policy", name, signature, func(service, _, _ string) bool { return service == "r" })

	peekVia := func(n admin.Node) int {
		return f.send("GET", n.Queue+"/"+name+"/messages?peekonly=true&"+signature, "").StatusCode
	}
	other := f.cluster.With(admin.Frontend)[1]
	if got := peekVia(other); got != http.StatusOK {
		f.Fatalf("through another front-end: %d", got)
	}
	must(queue.SetAccessPolicy(f.Context(), nil))
	start := time.Now()
	f.sweep("revoked", name, signature, nothing)
	if f.awaitStatus("the policy to be gone everywhere", http.StatusForbidden, func() int { return peekVia(other) }); time.Since(start) > 30*time.Second {
		f.Errorf("the policy lasted another %s", time.Since(start))
	}
}
