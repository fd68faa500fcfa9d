package local

import (
	"fmt"
	"strings"
	"testing"
)

func TestParseHosts(t *testing.T) {
	const threeRacks = "h1 a\nh2 b\nh3 c\n"
	for name, tc := range map[string]struct{ text, want string }{
		"coordinators are chosen in distinct racks": {"h0 a # first\n\n" + threeRacks, "an1@h0 an2@h1 bn1@h2 cn1@h3 c1@h0 c2@h2 c3@h3"},
		"five racks get five":                       {threeRacks + "h4 d\nh5 e\nh6 f", "fn1@h6 c1@h1 c2@h2 c3@h3 c4@h4 c5@h5"},
		"a coordinator is a node of its own":        {threeRacks + "x a coordinator\ny b coordinator\nz c extent,coordinator", "cn2@z c1@x c2@y c3@z"},
		"and on distinct hosts":                     {"h1 a\nh1 b\nh1 c\nh2 b\nh3 c", "c1@h1 c2@h2 c3@h3"},
		"an address":                                {threeRacks + "fd00::1 a", "an2@fd00::1"},

		"no rack":                   {threeRacks + "h4", "line 4: want"},
		"unknown role":              {"h1 a extant", `line 1: unknown role "extant"`},
		"a rack that is a path":     {"h1 ../a", "line 1: the rack"},
		"a host with a port":        {"h1:80 a", "not a host's name"},
		"two racks":                 {"h1 a\nh2 b\nh3 c frontend", "needed in 3 racks"},
		"no front-end":              {"h1 a extent\nh2 b extent\nh3 c extent,partition", "needs a frontend"},
		"one coordinator":           {threeRacks + "x a coordinator", "3 or 5"},
		"a rack holds the majority": {threeRacks + "x a coordinator\ny a coordinator\nz b coordinator", "lost with the rack a"},
	} {
		placements, err := parseHosts(tc.text)
		got := fmt.Sprint(err)
		for _, p := range placements {
			got += " " + p.id + "@" + p.host
		}
		if !strings.Contains(got, tc.want) {
			t.Errorf("%s: got %q, want %q in it", name, got, tc.want)
		}
	}
}
