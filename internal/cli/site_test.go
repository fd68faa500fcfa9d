package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/internal/partition"
)

var errLinkBegun = errors.New("the link has sent a command")

type noCluster struct{}

func (noCluster) Execute(context.Context, *partition.Command, partition.Request) ([]byte, error) {
	return nil, errLinkBegun
}

func TestALinkSendsKeysInTheClearOnlyIfTold(t *testing.T) {
	at := func(endpoints ...string) site.Site {
		return site.Site{Accounts: account.Registry{Executor: noCluster{}}, Endpoints: endpoints}
	}
	const secure = "https://east.example/a"
	for endpoint, safe := range map[string]bool{
		"https://west.example:10000/a": true, "http://127.0.0.1:10000/a": true, "http://[::1]:10000/a": true, "http://localhost/a": true,
		"http://west.example/a": false, "http://192.0.2.1:10000/a": false, "http://localhost.example/a": false,
	} {
		for _, pair := range []site.Pair{{From: at(secure), To: at(secure, endpoint)}, {From: at(endpoint), To: at(secure)}} {
			for _, told := range []bool{false, true} {
				want := "give --allow-http"
				if safe || told {
					want = errLinkBegun.Error()
				}
				if err := (&linkFlags{allowHTTP: told}).link(t.Context(), pair); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("%s with --allow-http=%t: got %v, want %q", endpoint, told, err, want)
				}
			}
		}
	}
}
