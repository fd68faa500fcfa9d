package ingest

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/test/must"
)

// The collector passes after every third batch, and the second load finds the rows of the first.
func TestNothingOfABlobExpiresUntilItsLoadHasEnded(t *testing.T) {
	loadWhileCollecting(t, 1)
	loadWhileCollecting(t, 2)
}

func loadWhileCollecting(t *testing.T, loads int) {
	const blocks, keep = 600, time.Hour
	source, target, ctx := objecttest.NewStore(), objecttest.NewStore(), t.Context()
	refIn := func(store *objecttest.Store) blob.Ref {
		in := blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: "acme", Name: "scans"}
		in.Protection = blob.Protection{Versioning: true, KeepBlobs: keep}
		must.Get(in.Create(ctx, nil, access.Private))
		return blob.Ref{Container: in, Name: "log"}
	}
	original, restored := refIn(source), refIn(target)
	previous := original
	previous.Version = must.Get(original.Put(ctx, &blob.Creation{Type: blob.AppendBlob})).Version
	for range blocks {
		must.Get(original.Append(ctx, &blob.Appendix{Body: blob.Body{Last: []byte("x")}}))
	}
	must.Get(original.SetMetadata(ctx, nil, blob.Conditions{}))
	must.Succeed(t, previous.Delete(ctx, &blob.Deletion{}))
	rows := slices.DeleteFunc(rowsOf(t, source), func(r storedRow) bool { return !blob.MayHaveSpans(r.key) })

	collectAfter := func(store *objecttest.Store, d time.Duration) {
		store.Advance(d)
		must.Succeed(t, store.Collect(blob.Expire, func() bool { return false }))
	}
	batches := 0
	target.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command != write {
			return run()
		}
		batches++
		if batches%3 == 0 {
			defer collectAfter(target, 0)
		}
		return run()
	}
	for range loads {
		collectAfter(target, 2*keep)
		w := NewWriter(target, "restore", func(_ context.Context, dst []byte, span stream.Span) error {
			_, err := source.ReadBlob(dst[:0], span, 0, span.Length)
			return err
		})
		for _, r := range rows {
			must.Succeed(t, w.Add(ctx, r.key, r.Row))
		}
		must.Succeed(t, w.Close(ctx))
	}
	must.Succeed(t, Fence(ctx, target, "restore", keys.Interval{}))
	collectAfter(target, 2*keep)
	collectAfter(source, 2*keep)

	content, err := restored.Locate(ctx, 0, blob.Conditions{})
	must.Succeed(t, err)
	if got := must.Get(blob.Gather(content.Pieces, content.Range, target.ReadBlob)); string(got) != strings.Repeat("x", blocks) {
		t.Errorf("%d of the blob's bytes are zero", bytes.Count(got, []byte{0}))
	}
	if got, want := target.Count("acme/blob/"), source.Count("acme/blob/"); got != want {
		t.Errorf("%d rows are left once the version has expired, want %d", got, want)
	}
}
