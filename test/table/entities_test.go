package table

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
)

func (s *service) tablesKeepTheirCaseButIgnoreIt(t *testing.T) {
	for _, name := range []string{"CaseB", "caseA", "CASEC"} {
		must(s.client.CreateTable(t.Context(), name, nil))(t)
	}
	_, err := s.client.CreateTable(t.Context(), "caseb", nil)
	wantCode(t, err, "TableAlreadyExists")
	must(s.client.NewClient("cASEb").AddEntity(t.Context(), row("p", "r"), nil))(t)
	must(s.client.NewClient("CaseB").GetEntity(t.Context(), "p", "r", nil))(t)

	var pages []string
	filter := "TableName eq 'caseA' or TableName ge 'CASE' and TableName lt 'Casf'"
	for pager := s.client.NewListTablesPager(&aztables.ListTablesOptions{Filter: &filter, Top: to.Ptr[int32](2)}); pager.More(); {
		var names []string
		for _, table := range must(pager.NextPage(t.Context()))(t).Tables {
			names = append(names, *table.Name)
		}
		pages = append(pages, strings.Join(names, " "))
	}
	if want := []string{"caseA CaseB", "CASEC"}; !slices.Equal(pages, want) {
		t.Errorf("listed %q, want %q", pages, want)
	}
}

func (s *service) aDeletedTableIsGoneFromEveryFrontEnd(t *testing.T) {
	table := s.newTable(t)
	must(table.AddEntity(t.Context(), row("p", "r"), nil))(t)
	other := s.other.NewClient(table.name)
	must(other.GetEntity(t.Context(), "p", "r", nil))(t)

	must(table.Delete(t.Context(), nil))(t)
	_, err := other.GetEntity(t.Context(), "p", "r", nil)
	wantCode(t, err, "TableNotFound")
	_, err = table.Delete(t.Context(), nil)
	wantCode(t, err, "ResourceNotFound")

	must(table.CreateTable(t.Context(), nil))(t)
	_, err = other.GetEntity(t.Context(), "p", "r", nil)
	wantCode(t, err, "ResourceNotFound")
}

func (s *service) everyTypeComesBackAsItWent(t *testing.T) {
	table := s.newTable(t)
	sent := aztables.EDMEntity{
		Entity: aztables.Entity{PartitionKey: "100%", RowKey: "😀 & (more), +"},
		Properties: map[string]any{
			"text": "a \"quote\"\n😀", "binary": aztables.EDMBinary{0, 255}, "flag": true, "small": int32(-7), "ratio": 0.1,
			"large": aztables.EDMInt64(math.MinInt64), "id": aztables.EDMGUID("c9da6455-213d-42c9-9a79-3e9149a57833"),
			"when": aztables.EDMDateTime(time.Date(1601, 1, 1, 1, 2, 3, 456789100, time.UTC)),
		},
	}
	added := must(table.AddEntity(t.Context(), must(json.Marshal(sent))(t), nil))(t)
	for _, format := range []aztables.MetadataFormat{aztables.MetadataFormatMinimal, aztables.MetadataFormatFull} {
		read := must(table.GetEntity(t.Context(), sent.PartitionKey, sent.RowKey, &aztables.GetEntityOptions{Format: &format}))(t)
		got := decode(t, read.Value)
		if !reflect.DeepEqual(got.Properties, sent.Properties) || got.RowKey != sent.RowKey || read.ETag != added.ETag || got.ETag != string(added.ETag) {
			t.Errorf("%s: sent %v with ETag %s, and got %v", format, sent, added.ETag, got)
		}
	}
}

func (s *service) theSixKindsOfWrite(t *testing.T) {
	table, ctx := s.newTable(t), t.Context()
	update := func(mode aztables.UpdateMode, etag azcore.ETag, properties ...string) error {
		_, err := table.UpdateEntity(ctx, row("p", "r", properties...), &aztables.UpdateEntityOptions{UpdateMode: mode, IfMatch: &etag})
		return err
	}
	upsert := func(mode aztables.UpdateMode, properties ...string) error {
		_, err := table.UpsertEntity(ctx, row("p", "r", properties...), &aztables.UpsertEntityOptions{UpdateMode: mode})
		return err
	}
	insert := func(properties ...string) error {
		_, err := table.AddEntity(ctx, row("p", "r", properties...), nil)
		return err
	}
	remove := func(etag azcore.ETag) error {
		_, err := table.DeleteEntity(ctx, "p", "r", &aztables.DeleteEntityOptions{IfMatch: &etag})
		return err
	}
	step := func(err error, code, want string) {
		t.Helper()
		wantCode(t, err, code)
		if got := table.dump(t); got != want {
			t.Fatalf("the table holds %q, want %q", got, want)
		}
	}
	current := func() azcore.ETag { return must(table.GetEntity(ctx, "p", "r", nil))(t).ETag }
	const merge, replace = aztables.UpdateModeMerge, aztables.UpdateModeReplace

	step(update(merge, "*", "a"), "ResourceNotFound", "")
	step(update(replace, "*", "a"), "ResourceNotFound", "")
	step(insert("a"), "", "p/r{a}")
	step(insert("b"), "EntityAlreadyExists", "p/r{a}")
	first := current()
	step(update(merge, first, "b"), "", "p/r{a b}")
	step(update(replace, first, "c"), "UpdateConditionNotSatisfied", "p/r{a b}")
	step(update(replace, current(), "c"), "", "p/r{c}")
	step(upsert(merge, "d"), "", "p/r{c d}")
	step(upsert(replace, "e"), "", "p/r{e}")
	step(remove(first), "UpdateConditionNotSatisfied", "p/r{e}")
	step(remove(current()), "", "")
	step(remove("*"), "ResourceNotFound", "")
	step(upsert(merge, "f"), "", "p/r{f}")
}

func (s *service) updatesByETagLoseNothing(t *testing.T) {
	const writers, each = 8, 20
	table := s.newTable(t)
	counter := func(n int32) []byte { return fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"r","n":%d}`, n) }
	must(table.AddEntity(t.Context(), counter(0), nil))(t)
	var group sync.WaitGroup
	for i := range writers {
		client := []*aztables.ServiceClient{s.client, s.other}[i%2].NewClient(table.name)
		group.Go(func() {
			for done := 0; done < each; {
				var now struct{ N int32 }
				read, err := client.GetEntity(t.Context(), "p", "r", nil)
				if err == nil && json.Unmarshal(read.Value, &now) == nil {
					_, err = client.UpdateEntity(t.Context(), counter(now.N+1), &aztables.UpdateEntityOptions{IfMatch: &read.ETag, UpdateMode: aztables.UpdateModeReplace})
				}
				if err == nil {
					done++
				} else if codeOf(err) != "UpdateConditionNotSatisfied" {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	if got := decode(t, must(table.GetEntity(t.Context(), "p", "r", nil))(t).Value).Properties["n"]; got != int32(writers*each) {
		t.Errorf("the counter is %v, want %d", got, writers*each)
	}
}

func (s *service) aTransactionIsAllOrNothing(t *testing.T) {
	table := s.newTable(t)
	table.fill(t, "p", "merged", "replaced", "deleted")
	actions := []aztables.TransactionAction{
		{ActionType: aztables.TransactionTypeAdd, Entity: row("p", "added")},
		{ActionType: aztables.TransactionTypeUpdateMerge, Entity: row("p", "merged", "b")},
		{ActionType: aztables.TransactionTypeUpdateReplace, Entity: row("p", "replaced", "b")},
		{ActionType: aztables.TransactionTypeInsertMerge, Entity: row("p", "upserted", "b")},
		{ActionType: aztables.TransactionTypeDelete, Entity: row("p", "deleted")},
	}
	before := table.dump(t)
	missing := aztables.TransactionAction{ActionType: aztables.TransactionTypeDelete, Entity: row("p", "missing")}
	if _, err := table.SubmitTransaction(t.Context(), append(slices.Clip(actions), missing), nil); err == nil || table.dump(t) != before {
		t.Fatalf("a transaction that should fail gave %v, and left %s", err, table.dump(t))
	}
	must(table.SubmitTransaction(t.Context(), actions, nil))(t)
	if got, want := table.dump(t), "p/added{} p/merged{a b} p/replaced{b} p/upserted{b}"; got != want {
		t.Errorf("the table holds %q, want %q", got, want)
	}
}
