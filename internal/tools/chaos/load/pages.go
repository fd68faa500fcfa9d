package load

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/pageblob"

	"strake/internal/tools/chaos/history"
)

// A page blob is a few runs of pages, each a key of its own. A write covers one run
// or several, so later ones cut into it, and only the shortest is kept in a row.
const (
	pageRuns     = 3
	pageRunBytes = 3 << 10
)

// pageTask is a task on a page blob.
type pageTask struct{ *task }

func (t pageTask) pageBlob(f *frontend) *pageblob.Client {
	return t.container(f).NewPageBlobClient(t.object)
}

func (t pageTask) usePageBlob() {
	if t.chance(40) {
		t.readPageBlob()
		return
	}
	first := t.random.IntN(pageRuns)
	if t.changePages(first, first+1+t.random.IntN(pageRuns-first), t.chance(15)).Outcome == history.Refused {
		t.createPageBlob()
	}
}

func (t pageTask) createPageBlob() {
	step := history.Step{If: history.IfAbsent, Put: t.freshValue()}
	t.attempt(history.Op{Verb: history.Write, Steps: []history.Step{step}}, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		options := pageblob.CreateOptions{Metadata: metadata(step.Put), AccessConditions: accessConditions(step, "")}
		return noItems(t.pageBlob(f).Create(ctx, pageRuns*pageRunBytes, &options))
	})
}

// changePages writes or erases the runs from first up to end, in one request.
func (t pageTask) changePages(first, end int, erase bool) history.Op {
	steps := []history.Step{{If: history.IfPresent}}
	var pages []byte
	for run := first; run < end; run++ {
		step := history.Step{Key: strconv.Itoa(run), Delete: erase}
		if !erase {
			step.Put = t.freshValue()
			pages = append(pages, content(step.Put, pageRunBytes)...)
		}
		steps = append(steps, step)
	}
	within := blob.HTTPRange{Offset: int64(first) * pageRunBytes, Count: int64(end-first) * pageRunBytes}
	return t.attempt(history.Op{Verb: history.Write, Steps: steps}, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		if erase {
			return noItems(t.pageBlob(f).ClearPages(ctx, within, nil))
		}
		return noItems(t.pageBlob(f).UploadPages(ctx, body(pages), within, nil))
	})
}

func (t pageTask) readPageBlob() history.Op {
	op := readOfBlob()
	for run := range pageRuns {
		op.Steps = append(op.Steps, history.Step{Key: strconv.Itoa(run)})
	}
	return t.attempt(op, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		got, err := t.pageBlob(f).DownloadStream(ctx, nil)
		whole := exchangeOf(ctx).body
		if len(whole) != pageRuns*pageRunBytes {
			return []history.Item{{Value: history.Garbled}}, err
		}
		items := []history.Item{{Value: identifyMetadata(got.Metadata)}}
		for run, pages := range slices.Collect(slices.Chunk(whole, pageRunBytes)) {
			item := history.Item{Key: strconv.Itoa(run)}
			if len(bytes.Trim(pages, "\x00")) > 0 {
				item.Value = identify(pages)
			}
			items = append(items, item)
		}
		return items, err
	})
}
