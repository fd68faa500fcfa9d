package table

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"strake/internal/object/objecttest"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const prefix = "account/table/name/2/"

// newTable returns an empty table between two that are not.
func newTable(t *testing.T) (Table, *objecttest.Store) {
	store := objecttest.NewStore()
	for _, neighbour := range []string{"account/table/name/1/", "account/table/name/20/"} {
		fill(t, Table{store, []byte(neighbour)}, "a", 1)
	}
	return Table{store, []byte(prefix)}, store
}

func flags(names ...string) (p entity.Properties) {
	for _, name := range names {
		p = p.Append([]byte(name), entity.BooleanValue(true))
	}
	return p
}

// fill adds rows that are numbered from 000, in keys and in the property n.
func fill(t *testing.T, table Table, partitionKey string, rows int) {
	t.Helper()
	changes := make([]Change, rows)
	for i := range changes {
		n := entity.Value{Type: entity.Int32, Int: int64(i)}
		changes[i] = Change{Action: Replace, Condition: Always, RowKey: fmt.Appendf(nil, "%03d", i), Properties: flags("a").Append([]byte("n"), n)}
	}
	if _, err := table.Write(t.Context(), []byte(partitionKey), changes...); err != nil {
		t.Fatal(err)
	}
}

func query(t *testing.T, text string, limit int) Query {
	t.Helper()
	f, err := filter.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return Query{Filter: f, Limit: limit}
}

// pages follows a query to its end, and returns each page's keys.
func pages(t *testing.T, table Table, q Query) (all []string) {
	t.Helper()
	for {
		page, err := table.Query(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		var found []string
		for _, e := range page.Entities {
			found = append(found, string(e.PartitionKey)+string(e.RowKey))
		}
		all, q.Within.Start = append(all, strings.Join(found, " ")), page.Next
		if page.Next == nil {
			return all
		}
	}
}

func names(p entity.Properties) (all []string) {
	for name := range p.All {
		all = append(all, string(name))
	}
	return all
}

func TestWrite(t *testing.T) {
	const absent, old = "absent", "a n"
	for name, tc := range map[string]struct {
		action    Action
		condition Condition
		row       string // Only 000 exists.
		etagAge   entity.Ticks
		refusal   string
		want      string
	}{
		"insert":                     {Replace, IfAbsent, "001", 0, "", "n x"},
		"insert over another":        {Replace, IfAbsent, "000", 0, AlreadyExists, old},
		"replace":                    {Replace, IfUnchanged, "000", 0, "", "n x"},
		"replace with an old ETag":   {Replace, IfUnchanged, "000", 1, ETagMismatch, old},
		"replace of nothing":         {Replace, IfUnchanged, "001", 0, NotFound, absent},
		"merge":                      {Merge, IfPresent, "000", 0, "", "a n x"},
		"merge into nothing":         {Merge, IfPresent, "001", 0, NotFound, absent},
		"upsert by merging":          {Merge, Always, "000", 0, "", "a n x"},
		"upsert by merging, of new":  {Merge, Always, "001", 0, "", "n x"},
		"upsert by replacing":        {Replace, Always, "000", 0, "", "n x"},
		"delete":                     {Delete, IfUnchanged, "000", 0, "", absent},
		"delete with an old ETag":    {Delete, IfUnchanged, "000", 1, ETagMismatch, old},
		"delete of what is not here": {Delete, IfPresent, "001", 0, NotFound, absent},
	} {
		table, store := newTable(t)
		fill(t, table, "p", 1)
		before, _ := table.Get(t.Context(), []byte("p"), []byte("000"), nil)
		timestamp, err := table.Write(t.Context(), []byte("p"),
			Change{Action: Replace, Condition: Always, RowKey: []byte("companion")},
			Change{tc.action, tc.condition, before.Timestamp - tc.etagAge, []byte(tc.row), flags("n", "x")})
		if refusal, refused := errors.AsType[*partition.Refusal](err); refused {
			if refusal.Code != tc.refusal || RefusedChange(refusal) != 1 || store.Count(prefix) != 1 {
				t.Errorf("%s: refused with %v, leaving %d rows", name, refusal, store.Count(prefix))
			}
		} else if err != nil || tc.refusal != "" || timestamp <= before.Timestamp {
			t.Errorf("%s: got %d, %v, after %d", name, timestamp, err, before.Timestamp)
		}
		got := absent
		if after, err := table.Get(t.Context(), []byte("p"), []byte(tc.row), nil); err == nil {
			got = strings.Join(names(after.Properties), " ")
		}
		if got != tc.want {
			t.Errorf("%s: the entity has %q, want %q", name, got, tc.want)
		}
	}
}

func TestSelectionHappensAtTheOwner(t *testing.T) {
	table, _ := newTable(t)
	fill(t, table, "p", 1)
	q := query(t, "a", 1)
	q.Selection = entity.Selection{[]byte("n"), []byte("other")}
	page, err := table.Query(t.Context(), q)
	one, getErr := table.Get(t.Context(), []byte("p"), []byte("000"), q.Selection)
	if err != nil || getErr != nil {
		t.Fatal(err, getErr)
	}
	for _, e := range []entity.Entity{page.Entities[0], one.Entity} {
		if got := names(e.Properties); !slices.Equal(got, []string{"n"}) {
			t.Errorf("got %q", got)
		}
	}
}

func TestFiltersOnKeysSeek(t *testing.T) {
	table, store := newTable(t)
	for _, partitionKey := range []string{"a", "b", "c", "d"} {
		fill(t, table, partitionKey, 100)
	}
	store.Split([]byte(prefix + "b"))
	store.Split([]byte(prefix + "c"))
	for _, tc := range []struct {
		filter           string
		want             string
		commands, walked int // At most.
	}{
		{"PartitionKey eq 'c' and RowKey eq '050'", "c050", 1, 1},
		{"PartitionKey eq 'b' and RowKey ge '098'", "b098 b099", 1, 2},
		{"PartitionKey gt 'c' and RowKey lt '001'", "d000", 1, 3},
		{"RowKey eq '050'", "a050 b050 c050 d050", 3, 12},
		{"PartitionKey eq 'd' and RowKey eq '007' or PartitionKey eq 'a' and RowKey gt '098'", "a099 d007", 2, 4},
		{"PartitionKey eq 'a' and PartitionKey eq 'b'", "", 1, 0},
	} {
		store.TakeWork()
		got := pages(t, table, query(t, tc.filter, 10))
		if work := store.TakeWork(); !slices.Equal(got, []string{tc.want}) || work.Commands > tc.commands || work.Walked > tc.walked {
			t.Errorf("%s: got %q for %+v", tc.filter, got, work)
		}
	}
}

func TestPages(t *testing.T) {
	table, store := newTable(t)
	for _, partitionKey := range []string{"a", "b", "d"} {
		fill(t, table, partitionKey, 2)
	}
	// An operator may split anywhere, even at what is no escaped key.
	for _, at := range []string{"", "a\x01z", "c", "cc", "e"} {
		store.Split([]byte(prefix + at))
	}
	within := query(t, "", 9)
	within.Within = keys.Interval{Start: Position([]byte("a"), []byte("001")), End: Position([]byte("b"), []byte("001"))}
	for name, tc := range map[string]struct {
		query Query
		want  []string
	}{
		"one page crosses every range":     {query(t, "", 9), []string{"a000 a001 b000 b001 d000 d001"}},
		"a page ends within a partition":   {query(t, "", 5), []string{"a000 a001 b000 b001 d000", "d001"}},
		"a full page knows it is the last": {query(t, "PartitionKey le 'b' and n eq 0", 2), []string{"a000 b000"}},
		"a window":                         {within, []string{"a001 b000"}},
	} {
		if got := pages(t, table, tc.query); !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestAPageNeverAsksTwiceAboutOnePartitionKey(t *testing.T) {
	table, store := newTable(t)
	const rows = 30 // Of 1 MiB, so more than one command may read.
	large := entity.Properties(nil).Append([]byte("a"), entity.Value{Type: entity.Binary, Bytes: make([]byte, 1<<20)})
	for i := range rows {
		if _, err := table.Write(t.Context(), []byte("p"), Change{Replace, Always, 0, fmt.Appendf(nil, "%03d", i), large}); err != nil {
			t.Fatal(err)
		}
	}
	for text, want := range map[string]int{"": rows, "missing": 0} {
		store.TakeWork()
		got := pages(t, table, query(t, text, MaxPageEntities))
		if commands := store.TakeWork().Commands; len(got) < 2 || commands != len(got) || len(strings.Fields(strings.Join(got, " "))) != want {
			t.Errorf("%q: got %q from %d commands", text, got, commands)
		}
	}
}

func TestARangeThatIsDownEndsThePage(t *testing.T) {
	table, store := newTable(t)
	fill(t, table, "a", 1)
	fill(t, table, "b", 1)
	store.Split([]byte(prefix + "b"))
	calls := 0
	store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		calls++
		if calls == 2 {
			return nil, rpc.Errorf(rpc.Unavailable, "failing over")
		}
		return run()
	}
	if got, want := pages(t, table, query(t, "", 9)), []string{"a000", "b000"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
