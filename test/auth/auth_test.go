// Package auth_test checks, on the real binary, who is let in: accounts and their
// keys, signatures made by Microsoft's Go SDK, and browsers.
package auth_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"strake/internal/admin"
	"strake/test/cluster"
)

func TestAccess(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	for name, test := range map[string]func(*fixture){
		"Accounts":          testAccountsAreApart,
		"Rotation":          testRotatingAKeyRevokesOnlyThatKey,
		"KeyUnderWay":       testAReplacedKeyStopsRequestsThatAreUnderWay,
		"PolicyUnderWay":    testARemovedPolicyStopsRequestsThatAreUnderWay,
		"Unsigned":          testUnsignedRequestsAreRefused,
		"ServiceSignatures": testServiceSignaturesGuardEveryOperation,
		"AccountSignatures": testAccountSignaturesGuardEveryOperation,
		"StoredPolicies":    testAStoredPolicyCanBeRevoked,
		"Properties":        testPropertiesAndCORS,
		"DefaultVersion":    testTheDefaultVersionIsThatOfARequestThatNamesNone,
		"TableCORS":         testTableCORS,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(&fixture{T: t, Clients: c.Clients(), cluster: c, frontend: c.With(admin.Frontend)[0]})
		})
	}
}

type fixture struct {
	*testing.T
	cluster.Clients
	cluster  *cluster.Cluster
	frontend admin.Node
}

// statusOf returns the status with which an SDK's call was refused, or 0.
func statusOf(_ any, err error) int {
	if refusal, ok := errors.AsType[*azcore.ResponseError](err); ok {
		return refusal.StatusCode
	}
	if err != nil {
		panic(err)
	}
	return 0
}

func (f *fixture) send(method, url, body string, headers ...string) *http.Response {
	return f.Send(f.Context(), method, url, body, headers...)
}

func (f *fixture) awaitStatus(what string, want int, status func() int) {
	f.cluster.Await(what, func() error {
		if got := status(); got != want {
			return fmt.Errorf("the status is %d", got)
		}
		return nil
	})
}

func testUnsignedRequestsAreRefused(f *fixture) {
	for _, url := range []string{
		f.frontend.Blob + "?comp=list", f.frontend.Blob + "/unsigned?restype=container", f.frontend.Blob + "/unsigned/blob",
		f.frontend.Queue + "/unsigned", f.frontend.Queue + "/?restype=service&comp=properties", f.frontend.Table + "/Tables",
	} {
		for _, method := range []string{"GET", "PUT", "POST", "DELETE"} {
			for _, authorization := range []string{"", "Bearer token", "SharedKey " + f.cluster.Account + ":AAAA", "nonsense"} {
				want := http.StatusForbidden
				if authorization == "" {
					want = http.StatusUnauthorized
				}
				if got := f.send(method, url, "", "Authorization", authorization, "x-ms-version", "2020-12-06"); got.StatusCode != want {
					f.Errorf("%s %s with %q: %s", method, url, authorization, got.Status)
				}
			}
		}
	}
	if got := statusOf(f.Queues.NewQueueClient("unsigned").GetProperties(f.Context(), nil)); got != http.StatusNotFound {
		f.Errorf("the queue's status is %d", got)
	}
}
