package host

import (
	"fmt"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestLinkTraffic(t *testing.T) {
	for name, tc := range map[string]struct {
		link          string
		in, out, want int64 // In one second.
	}{
		"it mostly sends": {"eth0", 25e6, 100e6, 100e6},
		"it mostly takes": {"eth0", 125e6, 1e6, 125e6},
		"another is busy": {"eth1", 125e6, 1e6, 0},
		"behind NAT":      {"", 125e6, 1e6, 125e6},
		"loopback":        {"lo", 125e6, 1e6, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			root := fstest.MapFS{}
			count := func(in, out int64) {
				const table = "Inter-| Receive\n lo: %d 0 0 0 0 0 0 0 9 0\n  eth0:%d 1 0 0 0 0 0 0 %d 1\n eth1: 5 0 0 0 0 0 0 0 5 0\n"
				root["proc/net/dev"] = &fstest.MapFile{Data: fmt.Appendf(nil, table, 9*in, 7+in, 7+out)}
			}
			count(0, 0)
			traffic := linkTraffic(root, tc.link)
			time.Sleep(time.Second)
			count(tc.in, tc.out)
			if got := traffic(); got != tc.want {
				t.Errorf("%s: %d, want %d", name, got, tc.want)
			}
		})
	}
}

func TestTheInterfaceOfAnAddress(t *testing.T) {
	if own, other := interfaceOf("127.0.0.1"), interfaceOf("192.0.2.255"); own == "" || other != "" {
		t.Errorf("loopback has %q, and another machine's address %q", own, other)
	}
}
