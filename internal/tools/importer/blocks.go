package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"strake/internal/object/blob"
	"strake/internal/tools/importer/source"
	"strake/internal/wait"
)

// sender has several writes of one block blob under way.
type sender struct {
	group *errgroup.Group
	ctx   context.Context
	room  *semaphore.Weighted
}

const senderBytes = chunksAtOnce * chunkBytes

func newSender(ctx context.Context) *sender {
	group, ctx := errgroup.WithContext(ctx)
	return &sender{group, ctx, semaphore.NewWeighted(senderBytes)}
}

// send fails if an earlier write has.
func (s *sender) send(size int, command func(context.Context) error) error {
	const leastBytes = senderBytes / 64
	weight := int64(max(size, leastBytes))
	if s.room.Acquire(s.ctx, weight) != nil {
		return context.Cause(s.ctx)
	}
	s.group.Go(func() error {
		err := persist(s.ctx, command)
		if err == nil { // Or drain could return before the failure is known.
			s.room.Release(weight)
		}
		return err
	})
	return nil
}

// drain waits for all that has been sent.
func (s *sender) drain() error {
	if s.room.Acquire(s.ctx, senderBytes) != nil {
		return context.Cause(s.ctx)
	}
	s.room.Release(senderBytes)
	return nil
}

// upload sends all but the last chunk of the next size bytes ahead, and returns their sum too.
func (t *transfer) upload(s *sender, c *content, size int64) (body blob.Body, sum uint64, _ error) {
	digest := xxhash.New()
	for {
		chunk, err := c.take(min(chunkBytes, size-body.Uploaded))
		if err != nil {
			return blob.Body{}, 0, err
		}
		_, _ = digest.Write(chunk) // It cannot fail.
		if body.Uploaded+int64(len(chunk)) == size {
			body.Last = chunk
			if body.Uploaded > 0 {
				err = s.drain()
			}
			return body, digest.Sum64(), err
		}
		id, offset := cmp.Or(body.UploadID, rand.Text()), body.Uploaded
		err = s.send(len(chunk), func(ctx context.Context) error {
			return t.ref.Upload(func() context.Context { return ctx }, id, offset, bytes.Clone(chunk))
		})
		if err != nil {
			return blob.Body{}, 0, err
		}
		body.UploadID, body.Uploaded = id, offset+int64(len(chunk))
	}
}

func (t *transfer) uploadAlone(ctx context.Context, c *content, size int64) (blob.Body, error) {
	s := newSender(ctx)
	body, _, err := t.upload(s, c, size)
	return body, cmp.Or(s.group.Wait(), err)
}

func (t *transfer) writeWhole(ctx context.Context, c *content) error {
	body, err := t.uploadAlone(ctx, c, t.theirs.Properties.Size)
	if err != nil {
		return err
	}
	return t.put(ctx, blob.Creation{Body: body})
}

func (t *transfer) writeBlocks(ctx context.Context, c *content, blocks []source.Block) error {
	choices, err := choicesOf(blocks, t.theirs.Properties.Size)
	if err != nil {
		return err
	}
	s, private := newSender(ctx), blob.NewTransfer()
	err = t.stage(s, private, c, blocks, choices)
	if err = cmp.Or(s.group.Wait(), err); err == nil {
		deadlines := wait.Deadlines{Parent: ctx, Limit: commandTimeout}
		stepwise := blob.Renewing(t.ref, func() (context.Context, error) { return deadlines.From(time.Now()), ctx.Err() })
		err = t.write(ctx, func(ctx context.Context, k blob.Conditions) (blob.Receipt, error) {
			return private.ImportBlockList(ctx, stepwise, choices, t.attributes, k)
		})
	}
	if err != nil {
		_ = private.Abort(ctx, t.ref) // Otherwise it expires.
	}
	return err
}

func choicesOf(blocks []source.Block, size int64) (choices []blob.BlockChoice, _ error) {
	const impossible = obstacle("the source lists blocks that are not those of a blob of its size")
	for _, block := range blocks {
		id, ok := blob.ParseBlockID(block.Name)
		if !ok || block.Size <= 0 || block.Size > size {
			return nil, impossible
		}
		choices, size = append(choices, blob.BlockChoice{ID: id, From: blob.Uncommitted}), size-block.Size
	}
	if size != 0 || len(blocks) > blob.MaxBlocks {
		return nil, impossible
	}
	return choices, nil
}

func (t *transfer) stage(s *sender, private *blob.Transfer, c *content, blocks []source.Block, choices []blob.BlockChoice) error {
	staged := map[string]uint64{}
	for i, block := range blocks {
		body, sum, err := t.upload(s, c, block.Size)
		if err != nil {
			return err
		}
		if earlier, repeated := staged[block.Name]; repeated && earlier != sum {
			return obstacle("two of its blocks differ and have one ID, which no single block list can reproduce")
		}
		staged[block.Name] = sum
		err = s.send(len(body.Last), func(ctx context.Context) error {
			return private.ImportBlock(ctx, t.ref, choices[i].ID, spare(body))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
