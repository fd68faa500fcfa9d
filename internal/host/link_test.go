package host

import (
	"fmt"
	"math"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestLinkUse(t *testing.T) {
	for name, tc := range map[string]struct {
		file, speed string
		configured  int64
		in, out     int64 // In one second.
		want        float64
	}{
		"a card":                        {"device", "1000", 0, 25e6, 100e6, 0.8},
		"a bond, which mostly takes":    {"lower_eth1/device", "2000", 0, 125e6, 1e6, 0.5},
		"an idle card":                  {"device", "1000", 0, 0, 0, 8e-9},
		"a tunnel":                      {"tun_flags", "10", 0, 1e6, 1e6, 0},
		"a card that does not know":     {"device", "-1", 0, 1e6, 1e6, 0},
		"a card that is faster":         {"device", "1000", 0, 400e6, 0, 0},
		"a rate from the configuration": {"device", "40000", 100e6, 0, 50e6, 0.5},
	} {
		synctest.Test(t, func(t *testing.T) {
			root := fstest.MapFS{"sys/class/net/eth0/" + tc.file: {}, "sys/class/net/eth0/speed": {Data: []byte(tc.speed + "\n")}}
			count := func(in, out int64) {
				root["proc/net/dev"] = &fstest.MapFile{Data: fmt.Appendf(nil, "Inter-| Receive\n lo: 9 0 0 0 0 0 0 0 9 0\n  eth0:%d 1 0 0 0 0 0 0 %d 1\n", 7+in, 7+out)}
			}
			count(0, 0)
			use := linkUse(root, "eth0", tc.configured)
			time.Sleep(time.Second)
			count(tc.in, tc.out)
			if got := use(); math.Abs(got-tc.want) > tc.want/100 {
				t.Errorf("%s: %g, want %g", name, got, tc.want)
			}
		})
	}
}

func TestTheInterfaceOfAnAddress(t *testing.T) {
	if own, other := interfaceOf("127.0.0.1"), interfaceOf("192.0.2.255"); own == "" || other != "" {
		t.Errorf("loopback has %q, and another machine's address %q", own, other)
	}
}
