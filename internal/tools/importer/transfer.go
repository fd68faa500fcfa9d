package importer

import (
	"bytes"
	"cmp"
	"context"
	"time"

	blobfrontend "strake/internal/frontend/blob"
	"strake/internal/object/blob"
	"strake/internal/tools/importer/source"
	"strake/internal/wait"
)

// maxClockLead is how far an original's time may be ahead of this cluster's, and still be kept.
const maxClockLead = 10 * time.Second

// transfer writes one state of an original as the blob. Each write demands the ETag that the one before it gave.
type transfer struct {
	pass       *Pass
	ref        blob.Ref // From Importing.
	theirs     *source.Blob
	kind       blob.Type
	attributes blob.Attributes
	modified   blob.Ticks // The blob's ETag, or zero while there is no blob.
}

func (t *transfer) run(ctx context.Context) (*state, error) {
	p := &t.theirs.Properties
	sum, err := t.writeContent(ctx)
	if err != nil {
		return nil, err
	}
	file, err := t.pass.Source.IsFile(ctx, t.theirs)
	if err != nil {
		return nil, err
	}
	if lead := p.Modified.Sub(t.modified.Time()); 0 < lead && lead <= maxClockLead { // No blob may have a time that is still to come.
		if err := wait.Sleep(ctx, lead+time.Second); err != nil {
			return nil, err
		}
	}
	from := blob.Provenance{ETag: p.ETag, Snapshot: t.theirs.Address.Snapshot, Sum: sum}
	err = t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
		return t.ref.CompleteImport(ctx, &blob.Completion{
			Conditions: k, From: from, Created: blob.TicksOf(cmp.Or(p.Created, p.Modified).Time), Modified: blob.TicksOf(p.Modified.Time), File: file,
		})
	})
	return &state{modified: t.modified, kind: t.kind, size: p.Size, tags: t.attributes.Tags, tier: t.attributes.Tier, imported: true, from: from}, err
}

func (t *transfer) writeContent(ctx context.Context) (sum uint64, err error) {
	ranges := []blob.Range{{To: t.theirs.Properties.Size}}
	var blocks []source.Block
	switch {
	case t.theirs.Properties.Size == 0:
	case t.kind == blob.PageBlob:
		ranges, err = t.pageRanges(ctx)
	case t.kind == blob.BlockBlob: // A client that adds to a blob by listing its blocks would otherwise lose what was there.
		blocks, err = t.pass.Source.Blocks(ctx, t.theirs)
	}
	if err != nil {
		return 0, err
	}
	fetch := func(ctx context.Context, within blob.Range) ([]byte, error) {
		data, err := t.pass.Source.Read(ctx, t.theirs, within)
		t.pass.Counts.Bytes.Add(int64(len(data)))
		return data, err
	}
	return t.pass.withContent(ctx, ranges, fetch, func(c *content) error {
		switch {
		case t.kind == blob.PageBlob:
			return t.writePages(ctx, c, ranges)
		case t.kind == blob.AppendBlob:
			return t.writeAppends(ctx, c)
		case len(blocks) > 0:
			return t.writeBlocks(ctx, c, blocks)
		}
		return t.writeWhole(ctx, c)
	})
}

func (t *transfer) pageRanges(ctx context.Context) ([]blob.Range, error) {
	ranges, err := t.pass.Source.PageRanges(ctx, t.theirs)
	var reached int64
	for _, r := range ranges {
		if r.From < reached || r.To <= r.From || r.To > t.theirs.Properties.Size || (r.From|r.To)%blob.PageBytes != 0 {
			return nil, obstacle("the source lists ranges that are not its pages, in order")
		}
		reached = r.To
	}
	return ranges, err
}

func (t *transfer) write(ctx context.Context, command func(context.Context, blob.Conditions) (blob.Receipt, error)) error {
	receipt, err := obtain(ctx, func(ctx context.Context) (blob.Receipt, error) { return command(ctx, ifStill(t.modified)) })
	t.modified = receipt.Modified
	return err
}

func (t *transfer) put(ctx context.Context, creation blob.Creation) error {
	return t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
		attempt := creation
		attempt.Conditions, attempt.Attributes, attempt.Type, attempt.Body = k, t.attributes, t.kind, spare(creation.Body)
		return t.ref.Put(ctx, &attempt)
	})
}

// spare returns a body that a command may recycle.
func spare(body blob.Body) blob.Body {
	body.Last = bytes.Clone(body.Last)
	return body
}

func (t *transfer) writePages(ctx context.Context, c *content, ranges []blob.Range) error {
	if err := t.put(ctx, blob.Creation{Size: t.theirs.Properties.Size, Sequence: t.theirs.Properties.Sequence}); err != nil {
		return err
	}
	for _, r := range ranges {
		for from := r.From; from < r.To; from += chunkBytes {
			within := blob.Range{From: from, To: min(r.To, from+chunkBytes)}
			data, err := c.take(within.Len())
			if err != nil {
				return err
			}
			err = t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
				return t.ref.PutPages(ctx, &blob.PageWrite{Conditions: k, Range: within, Data: bytes.Clone(data)})
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// writeAppends makes the largest blocks that a client could, and so needs no more of them than the original has.
func (t *transfer) writeAppends(ctx context.Context, c *content) error {
	if err := t.put(ctx, blob.Creation{}); err != nil {
		return err
	}
	for left := t.theirs.Properties.Size; left > 0; left -= blobfrontend.MaxAppendBytes {
		body, err := t.uploadAlone(ctx, c, min(left, blobfrontend.MaxAppendBytes))
		if err != nil {
			return err
		}
		err = t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
			return t.ref.Append(ctx, &blob.Appendix{Conditions: k, Body: spare(body)})
		})
		if err != nil {
			return err
		}
	}
	if !t.theirs.Properties.Sealed {
		return nil
	}
	return t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
		return t.ref.Seal(ctx, blob.Optional{}, k)
	})
}
