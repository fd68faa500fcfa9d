package table

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
)

// pagedScan reads a query in pages from two front-ends in turn, calling between after each.
func (s *service) pagedScan(t *testing.T, name, filter string, top int32, between func(page int)) (keys []string, pages int) {
	t.Helper()
	options := aztables.ListEntitiesOptions{Filter: &filter, Top: &top}
	for more := true; more; pages++ {
		client := []*aztables.ServiceClient{s.client, s.other}[pages%2].NewClient(name)
		page := must(client.NewListEntitiesPager(&options).NextPage(t.Context()))(t)
		for _, body := range page.Entities {
			e := decode(t, body)
			keys = append(keys, e.PartitionKey+"/"+e.RowKey)
		}
		options.NextPartitionKey, options.NextRowKey, more = page.NextPartitionKey, page.NextRowKey, page.NextPartitionKey != nil
		between(pages)
	}
	return keys, pages
}

func (s *service) pagesCrossRangesAndFrontEnds(t *testing.T) {
	table := s.newTable(t)
	partitions := []string{"", "a", "a b", "b", "c", "d", "😀", "Ａ"} // In the order of UTF-16.
	rows := []string{"", "1", "2", "3", "😀", "Ａ"}
	for _, partition := range partitions {
		table.fill(t, partition, rows...)
	}
	for _, at := range []string{"a b", "bb", "bc", "😀"} { // The range from bb to bc is empty.
		s.split(t, table.name, at)
	}
	for filter, matches := range map[string]func(partition, row string) bool{
		"":                                func(_, _ string) bool { return true },
		"PartitionKey eq 'b'":             func(p, _ string) bool { return p == "b" },
		"PartitionKey gt '😀'":             func(p, _ string) bool { return p == "Ａ" },
		"RowKey ge '2' and RowKey le '3'": func(_, r string) bool { return r == "2" || r == "3" },
		"PartitionKey eq 'Ａ' or PartitionKey eq '' and RowKey ne '1'": func(p, r string) bool { return p == "Ａ" || p == "" && r != "1" },
		"a eq false": func(_, _ string) bool { return false },
	} {
		var want []string
		for _, partition := range partitions {
			for _, row := range rows {
				if matches(partition, row) {
					want = append(want, partition+"/"+row)
				}
			}
		}
		for _, top := range []int32{1, 5, 1000} {
			got, pages := s.pagedScan(t, table.name, filter, top, func(int) {})
			if full := len(want) / int(top); !slices.Equal(got, want) || pages > full+1 {
				t.Errorf("%q by %d: got %q in %d pages, want %q", filter, top, got, pages, want)
			}
		}
	}

	got, _ := s.pagedScan(t, table.name, "", 4, func(page int) {
		if at, due := map[int]string{0: "a", 4: "d"}[page]; due {
			s.split(t, table.name, at)
		}
	})
	if len(got) != len(partitions)*len(rows) || len(slices.Compact(got)) != len(got) {
		t.Errorf("a scan during splits returned %q", got)
	}
}

func (s *service) aPageShowsABatchWholeOrNotAtAll(t *testing.T) {
	const rows, rounds = 50, 100
	table := s.newTable(t)
	var writer sync.WaitGroup
	defer writer.Wait()
	written := make(chan struct{})
	writer.Go(func() {
		defer close(written)
		for round := range rounds {
			var actions []aztables.TransactionAction
			for i := range rows {
				actions = append(actions, aztables.TransactionAction{
					ActionType: aztables.TransactionTypeInsertReplace,
					Entity:     fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d","round":%d}`, i, round),
				})
			}
			if _, err := table.SubmitTransaction(t.Context(), actions, nil); err != nil {
				t.Error(err)
				return
			}
		}
	})
	options := aztables.ListEntitiesOptions{Filter: to.Ptr("PartitionKey eq 'p'"), Select: to.Ptr("round"), Format: to.Ptr(aztables.MetadataFormatNone)}
	for last := false; !last; {
		select {
		case <-written:
			last = true
		default:
		}
		page := must(s.other.NewClient(table.name).NewListEntitiesPager(&options).NextPage(t.Context()))(t).Entities
		if n := len(page); n != rows && (n != 0 || last) || len(slices.CompactFunc(page, slices.Equal)) > 1 {
			t.Fatalf("a page of %d entities shows %s", n, page)
		}
	}
}

func (s *service) largeEntitiesMakeShortPages(t *testing.T) {
	const entities = 24
	table := s.newTable(t)
	var properties strings.Builder
	for i := range 15 {
		fmt.Fprintf(&properties, `,"p%d":"%s"`, i, strings.Repeat("x", 32<<10))
	}
	for i := range entities {
		must(table.AddEntity(t.Context(), fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%02d"%s}`, i, &properties), nil))(t)
	}
	if keys, pages := s.pagedScan(t, table.name, "", 1000, func(int) {}); len(keys) != entities || pages < 2 {
		t.Errorf("got %d entities in %d pages", len(keys), pages)
	}
}
