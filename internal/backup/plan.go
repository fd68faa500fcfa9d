package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"strake/internal/object/blob"
	"strake/internal/object/calendar"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/internal/partition/keys"
)

// Selection picks one table or container out of a backup. The zero Selection is everything.
type Selection struct {
	Service catalog.Service `cbor:"Service"`
	Account string          `cbor:"Account"`
	Name    string          `cbor:"Name"`
	As      string          `cbor:"As"` // The name that it is to have.
}

// plan is what a restore does.
type plan struct {
	accounts []account.Account
	names    []stagedName
	renames  []blob.Rename
	ranges   []rangeState // Those that hold any of it.

	histories map[string]calendar.Offsets // Of the accounts that get tables.
}

// stagedName is a table or a container, with the name and the generation that it had.
type stagedName struct {
	service catalog.Service
	account string
	entry   catalog.Entry
	as      string
}

func (n stagedName) String() string { return n.service.Scope(n.account) + "/" + n.as }

func (n stagedName) source() []byte {
	return n.service.Prefix(n.account, n.entry.Name, n.entry.Generation)
}

func planRestore(m *manifest, only Selection) (p plan, err error) {
	everything := only == Selection{}
	for _, a := range m.Accounts {
		if everything {
			p.accounts = append(p.accounts, a.Account)
		}
		p.renames = append(p.renames, a.renamesIn(only)...)
		for service, entries := range a.catalogs() {
			for _, entry := range *entries {
				if everything {
					p.names = append(p.names, stagedName{service, a.Account.Name, entry, entry.Name})
				} else if service == only.Service && a.Account.Name == only.Account && strings.EqualFold(entry.Name, only.Name) && !entry.Retained {
					p.names = append(p.names, stagedName{service, a.Account.Name, entry, only.As})
				}
			}
		}
	}
	if !everything && len(p.names) == 0 {
		return p, fmt.Errorf("the backup has no %s in the %s service of %s", only.Name, only.Service.Name, only.Account)
	}
	p.histories = m.offsetsOfTables(p.names)
	slices.SortStableFunc(p.names, func(a, b stagedName) int { return bytes.Compare(a.source(), b.source()) })
	mappings := p.mappings(make([]catalog.Staging, len(p.names)))
	p.ranges = slices.DeleteFunc(slices.Clone(m.Ranges), func(r rangeState) bool { return len(overlapping(mappings, r.Bounds)) == 0 })
	return p, nil
}

// byName returns, for each name, the places of its generations in names, oldest first.
func (p plan) byName() (groups [][]int) {
	groupOf := map[string]int{}
	for i, n := range p.names {
		name := n.String()
		if _, found := groupOf[name]; !found {
			groupOf[name], groups = len(groups), append(groups, nil)
		}
		groups[groupOf[name]] = append(groups[groupOf[name]], i)
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b int) int { return cmp.Compare(p.names[a].entry.Generation, p.names[b].entry.Generation) })
	}
	return groups
}

// mappings says where the rows go, given the names' new generations. The accounts' and the catalogs'
// own rows go nowhere, and nor do those that deleted names left behind.
func (p plan) mappings(staged []catalog.Staging) (all []mapping) {
	for _, a := range p.accounts {
		for _, prefix := range [][]byte{settings.Prefix(a.Name), queue.Prefix(a.Name), events.Prefix(a.Name)} {
			all = append(all, mapping{From: prefix, To: prefix})
		}
	}
	for i, n := range p.names {
		all = append(all, mapping{n.source(), n.service.Prefix(n.account, n.as, staged[i].Generation), n.service == catalog.Containers, staged[i], 0})
	}
	slices.SortStableFunc(all, func(a, b mapping) int { return bytes.Compare(a.From, b.From) })
	return all
}

// overlapping returns those of the sorted mappings that take rows from an interval.
func overlapping(mappings []mapping, within keys.Interval) []mapping {
	first := sort.Search(len(mappings), func(i int) bool { return keys.Prefixed(mappings[i].From).EndsAfter(within.Start) })
	end := sort.Search(len(mappings), func(i int) bool { return !within.EndsAfter(mappings[i].From) })
	return mappings[first:max(first, end)]
}

// boundaries returns where the ranges begin once their rows have been mapped.
func (p plan) boundaries(mappings []mapping) (starts [][]byte) {
	for _, r := range p.ranges {
		m := overlapping(mappings, r.Bounds)[0]
		rest, inside := bytes.CutPrefix(r.Bounds.Start, m.From)
		if !inside {
			rest = nil
		}
		starts = append(starts, slices.Concat(m.To, rest))
	}
	return starts
}
