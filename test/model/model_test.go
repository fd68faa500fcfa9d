//go:build !race

package model

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// worlds are the bounds that are searched. One world with all of them would be too large.
var worlds = []struct {
	name string
	protocol
}{
	{"two records and three owners", protocol{owners: []bounds{{2, 1}, {0, 0}, {1, 0}}, splits: true}},
	{"three records and two owners", protocol{owners: []bounds{{3, 1}, {1, 0}}, splits: true}},
	{"a spare and three owners", protocol{owners: []bounds{{1, 2}, {0, 0}, {1, 0}}, splits: true}},
	{"three owners, with checkpoints and splits", protocol{owners: []bounds{{1, 1}, {1, 1}, {1, 0}}, splits: true}},
	{"two records and a spare", protocol{owners: []bounds{{2, 2}, {1, 0}}, splits: true}},
	{"a tail that is secured in part", protocol{owners: []bounds{{2, 1}, {0, 1}, {1, 0}}}},
	{"a lost tail's numbers are used again", protocol{owners: []bounds{{1, 1}, {0, 1}, {1, 1}, {0, 0}}}},
}

// search visits every state, nearest first, so that a violation comes with a shortest way to it.
func (p *protocol) search() (states int, wrong violation, story string) {
	type arrival struct {
		from int32
		by   step
	}
	p.known = map[extent][]ruling{}
	found, arrivals, seen := []state{{}}, []arrival{{}}, map[state]bool{{}: true}
	for i := 0; i < len(found) && wrong == ""; i++ {
		from := found[i]
		turn{p, &from, func(by step, next *state, committed violation) {
			if wrong != "" || committed == "" && (*next == from || seen[*next]) {
				return
			}
			seen[*next], found, arrivals = true, append(found, *next), append(arrivals, arrival{int32(i), by})
			wrong = committed
			if wrong == "" {
				wrong = p.check(next)
			}
		}}.all()
	}
	var lines []string
	for i := int32(len(found) - 1); wrong != "" && i > 0; i = arrivals[i].from {
		lines = append(lines, fmt.Sprintf("%-65s clients know %v", arrivals[i].by, found[i].shown))
	}
	slices.Reverse(lines)
	return len(found), wrong, strings.Join(lines, "\n")
}

func (s step) String() string {
	switch {
	case s.replica == forgetful:
		return fmt.Sprintf(s.verb, "the forgetful", s.who)
	case s.replica != none:
		return fmt.Sprintf(s.verb, "an honest", s.who)
	case strings.Contains(s.verb, "%s"):
		return fmt.Sprintf(s.verb, ownerName(s.who))
	}
	return fmt.Sprintf(s.verb, s.who)
}

func TestTheProtocolKeepsItsPromises(t *testing.T) {
	for _, world := range worlds {
		t.Run(world.name, func(t *testing.T) {
			t.Parallel()
			states, wrong, story := world.search()
			t.Logf("%d states", states)
			if wrong != "" {
				t.Errorf("%s:\n%s", wrong, story)
			}
		})
	}
}

func TestEveryFlawIsFound(t *testing.T) {
	for flaw, name := range flawNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, world := range worlds {
				world.flaw = flaw
				if _, wrong, story := world.search(); wrong != "" {
					t.Logf("%s:\n%s", wrong, story)
					return
				}
			}
			t.Error("no world shows it")
		})
	}
}
