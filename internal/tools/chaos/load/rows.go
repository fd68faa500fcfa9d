package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"

	"strake/internal/tools/chaos/history"
	"strake/internal/wait"
)

var rowKeys = []string{"a", "b", "c", "d"}

type entity struct {
	PartitionKey, RowKey string
	Body                 string
	ETag                 string `json:"odata.etag,omitempty"`
}

func encodeEntity(partition, row string, value history.Value) []byte {
	encoded, _ := json.Marshal(entity{PartitionKey: partition, RowKey: row, Body: text(value, 200+int(value%500))})
	return encoded
}

// decodeEntity returns one with no Body if the bytes make no sense.
func decodeEntity(encoded []byte) (e entity) {
	_ = json.Unmarshal(encoded, &e)
	return e
}

// rowItem takes the timestamp from the ETag, which is all that a write is told.
func rowItem(key string, value history.Value, etag string) history.Item {
	item := history.Item{Key: key, Value: value, ETag: etag}
	if parts := strings.Split(etag, "'"); len(parts) == 3 {
		unescaped, _ := url.QueryUnescape(parts[1])
		if stamp, err := time.Parse(time.RFC3339Nano, unescaped); err == nil {
			item.Stamp = stamp.UnixNano()
		}
	}
	return item
}

func (t *task) table(f *frontend) *aztables.Client { return f.tables.NewClient(t.tableName()) }

func (t *task) useRows() {
	key := rowKeys[t.random.IntN(len(rowKeys))]
	switch draw := t.random.IntN(100); {
	case draw < 20:
		t.getRow(key)
	case draw < 35:
		t.readPartition()
	case draw < 38:
		t.upsertRow(key)
	case draw < 42:
		t.impatiently(func(t *task) history.Op { return t.upsertRow(key) })
	case draw < 75:
		if read := t.getRow(key); read.Outcome.Definite() {
			seen := append(read.Items, history.Item{Key: key})[0]
			t.writeRow(t.changeOf(seen), seen.ETag)
		}
	default:
		if read := t.readPartition(); read.Outcome == history.OK {
			t.writeBatch(read.Items)
		}
	}
}

// changeOf thinks of a change that holds only if the key is still as it was seen.
func (t *task) changeOf(seen history.Item) history.Step {
	switch {
	case seen.Value == history.Absent:
		return history.Step{Key: seen.Key, If: history.IfAbsent, Put: t.freshValue()}
	case t.chance(15):
		return history.Step{Key: seen.Key, If: history.IfMatch, Expect: seen.Value, Delete: true}
	}
	return history.Step{Key: seen.Key, If: history.IfMatch, Expect: seen.Value, Put: t.freshValue()}
}

func (t *task) getRow(key string) history.Op {
	op := history.Op{Verb: history.Read, Steps: []history.Step{{Key: key, If: history.IfPresent}}}
	return t.attempt(op, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		got, err := t.table(f).GetEntity(ctx, t.object, key, nil)
		e := decodeEntity(got.Value)
		return []history.Item{rowItem(key, identifyText(&e.Body), string(got.ETag))}, err
	})
}

// readPartition reads one page, and so learns of every row that it reaches, present or not.
func (t *task) readPartition() history.Op {
	place := history.Page{Began: t.Recorder.Now()}
	op := t.unrecorded(history.Op{Verb: history.Read, Page: &place}, func(ctx context.Context, f *frontend) (items []history.Item, err error) {
		filter := fmt.Sprintf("PartitionKey eq '%s'", t.object)
		page, err := t.table(f).NewListEntitiesPager(&aztables.ListEntitiesOptions{Filter: &filter}).NextPage(ctx)
		for _, encoded := range page.Entities {
			e := decodeEntity(encoded)
			items = append(items, rowItem(e.RowKey, identifyText(&e.Body), e.ETag))
		}
		place.Last = err == nil && page.NextPartitionKey == nil
		for _, key := range rowKeys {
			reached := place.Last || slices.ContainsFunc(items, func(item history.Item) bool { return item.Key > key })
			if reached && !slices.ContainsFunc(items, func(item history.Item) bool { return item.Key == key }) {
				items = append(items, history.Item{Key: key})
			}
		}
		return items, err
	})
	for _, item := range op.Items {
		op.Steps = append(op.Steps, history.Step{Key: item.Key})
	}
	t.Recorder.Op(op)
	return op
}

// readWholePartition asks until one page has all of it.
func (t *task) readWholePartition() {
	for {
		if op := t.insist(t.readPartition); op.Outcome != history.OK || op.Page.Last || wait.Sleep(t.ctx, insistPause) != nil {
			return
		}
	}
}

func (t *task) upsertRow(key string) history.Op {
	return t.writeRow(history.Step{Key: key, Put: t.freshValue()}, "")
}

func (t *task) writeRow(step history.Step, etag string) history.Op {
	body, match, mode := encodeEntity(t.object, step.Key, step.Put), azcore.ETag(etag), aztables.UpdateModeReplace
	if t.chance(30) {
		mode = aztables.UpdateModeMerge
	}
	return t.attempt(history.Op{Verb: history.Write, Steps: []history.Step{step}}, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		receipt := func(etag azcore.ETag) []history.Item {
			return []history.Item{rowItem(step.Key, step.Put, string(etag))}
		}
		switch {
		case step.Delete:
			_, err := t.table(f).DeleteEntity(ctx, t.object, step.Key, &aztables.DeleteEntityOptions{IfMatch: &match})
			return nil, err
		case step.If == history.IfAbsent:
			added, err := t.table(f).AddEntity(ctx, body, nil)
			return receipt(added.ETag), err
		case step.If == history.IfMatch:
			updated, err := t.table(f).UpdateEntity(ctx, body, &aztables.UpdateEntityOptions{IfMatch: &match, UpdateMode: mode})
			return receipt(updated.ETag), err
		}
		upserted, err := t.table(f).UpsertEntity(ctx, body, &aztables.UpsertEntityOptions{UpdateMode: mode})
		return receipt(upserted.ETag), err
	})
}

// The SDK does not pass on a batch's ETags.
var batchETags = regexp.MustCompile(`(?im)^ETag: (.*)\r$`)

func (t *task) writeBatch(seen []history.Item) {
	op := history.Op{Verb: history.Write}
	var actions []aztables.TransactionAction
	for _, i := range t.random.Perm(len(seen))[:min(len(seen), 2+t.random.IntN(len(rowKeys)-1))] {
		step := t.changeOf(seen[i])
		action := aztables.TransactionAction{ActionType: aztables.TransactionTypeAdd, Entity: encodeEntity(t.object, step.Key, step.Put)}
		if step.If == history.IfMatch {
			action.ActionType, action.IfMatch = aztables.TransactionTypeUpdateReplace, new(azcore.ETag(seen[i].ETag))
		}
		if step.Delete {
			action.ActionType = aztables.TransactionTypeDelete
		}
		op.Steps, actions = append(op.Steps, step), append(actions, action)
	}
	if len(actions) == 0 {
		return
	}
	t.attempt(op, func(ctx context.Context, f *frontend) (items []history.Item, err error) {
		_, err = t.table(f).SubmitTransaction(ctx, actions, nil)
		etags := batchETags.FindAllSubmatch(exchangeOf(ctx).body, -1)
		for _, step := range op.Steps {
			if !step.Delete && len(items) < len(etags) {
				items = append(items, rowItem(step.Key, step.Put, string(etags[len(items)][1])))
			}
		}
		return items, err
	})
}
