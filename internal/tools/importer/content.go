package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	blobfrontend "strake/internal/frontend/blob"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/tools/importer/source"
)

const (
	chunkBytes = min(source.MaxReadBytes, blob.ChunkBytes)

	// chunksAtOnce is how many of one blob's are being read, and how many written.
	chunksAtOnce = 4
)

// content is some ranges of a blob, one after another. It fetches ahead of its reader, and sums what that has taken.
type content struct {
	fetch   func(blob.Range) ([]byte, error)
	unasked []blob.Range
	asked   []chan fetched
	unread  []byte
	sum     *xxhash.Digest
}

type fetched struct {
	data []byte
	err  error
}

// withContent waits for the memory that a transfer of the ranges needs, and returns the sum of what use has read.
func (p *Pass) withContent(ctx context.Context, ranges []blob.Range, fetch func(context.Context, blob.Range) ([]byte, error), use func(*content) error) (uint64, error) {
	const copies = 3 // One is being fetched, one is kept for another attempt, and one is being sent.
	var size int64
	for _, r := range ranges {
		size += r.Len()
	}
	memory := copies * min(size, chunksAtOnce*chunkBytes)
	if err := p.memory.Acquire(ctx, memory); err != nil {
		return 0, err
	}
	defer p.memory.Release(memory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &content{
		fetch: func(r blob.Range) ([]byte, error) { return fetch(ctx, r) }, sum: xxhash.New(),
		unasked: slices.DeleteFunc(slices.Clone(ranges), func(r blob.Range) bool { return r.Len() == 0 }),
	}
	err := use(c)
	return c.sum.Sum64(), err
}

func (c *content) askAhead() {
	for len(c.asked) < chunksAtOnce && len(c.unasked) > 0 {
		first := &c.unasked[0]
		within, result := blob.Range{From: first.From, To: min(first.To, first.From+chunkBytes)}, make(chan fetched, 1)
		first.From = within.To
		if first.Len() == 0 {
			c.unasked = c.unasked[1:]
		}
		c.asked = append(c.asked, result)
		go func() {
			data, err := c.fetch(within)
			result <- fetched{data, err}
		}()
	}
}

// Read implements io.Reader.
func (c *content) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.askAhead()
		if len(c.asked) == 0 {
			return 0, io.EOF
		}
		next := <-c.asked[0]
		if next.err != nil {
			c.asked[0] <- next // Any further read fails too.
			return 0, next.err
		}
		c.asked, c.unread = c.asked[1:], next.data
		_, _ = c.sum.Write(c.unread) // It cannot fail.
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// take returns the next n bytes.
func (c *content) take(n int64) ([]byte, error) {
	data := make([]byte, n)
	_, err := io.ReadFull(c, data)
	return data, err
}

// readsBack reports whether what is stored has the sum of what the source sent.
func (b *blobCopy) readsBack(ctx context.Context, s *state) (bool, error) {
	ranges, err := b.storedRanges(ctx, s)
	if err != nil {
		return false, err
	}
	fetch := func(ctx context.Context, within blob.Range) ([]byte, error) {
		return readSteadily(ctx, within, b.locator(s), b.pass.Streams.Read)
	}
	sum, err := b.pass.withContent(ctx, ranges, fetch, func(c *content) error {
		_, err := io.Copy(io.Discard, c)
		return err
	})
	if is[*partition.Refusal](err) || ctx.Err() != nil {
		return false, fmt.Errorf("reading it back: %w", cmp.Or(err, ctx.Err()))
	}
	return err == nil && sum == s.from.Sum, nil // Its bytes may be lost, and copying it again does no harm if they are not.
}

func (b *blobCopy) storedRanges(ctx context.Context, s *state) (ranges []blob.Range, _ error) {
	if s.kind != blob.PageBlob || s.size == 0 {
		return []blob.Range{{To: s.size}}, nil
	}
	for within := (blob.Range{To: s.size}); ; {
		list, err := obtain(ctx, func(ctx context.Context) (blob.PageList, error) {
			return b.ref.PageRanges(ctx, s.snapshot, 0, within, ifStill(s.modified))
		})
		for _, r := range list.Ranges {
			ranges = append(ranges, r.Range)
		}
		if err != nil || !list.Reached.Set {
			return ranges, err
		}
		within.From = list.Reached.Value
	}
}

// locator asks the owner for a part of a blob, or for where that lies.
type locator func(context.Context, blob.Range) (*blob.Content, error)

func (b *blobCopy) locator(s *state) locator {
	return func(ctx context.Context, within blob.Range) (found *blob.Content, err error) {
		if s.tier == blob.Archive {
			found, err = blob.LocatePart(ctx, b.ref, s.snapshot, within, ifStill(s.modified))
		} else {
			found, err = b.ref.Read(ctx, s.snapshot, within, ifStill(s.modified))
		}
		if err == nil {
			b.pass.Streams.Learn(found.Extents)
		}
		return found, err
	}
}

// readSteadily goes on for as long as its attempts bring bytes, since a range may have more pieces than one has time for.
// It pins no extent. If the collector moves one meanwhile, the next attempt finds the bytes where they have gone.
func readSteadily(ctx context.Context, within blob.Range, locate locator, read blobfrontend.ReadFunc) (_ []byte, err error) {
	data := bytes.NewBuffer(make([]byte, 0, within.Len()+bytes.MinRead))
	for within.Len() > 0 && err == nil {
		err = persist(ctx, func(ctx context.Context) error {
			found, err := (&blob.Parts{Left: within}).Next(func(part blob.Range) (*blob.Content, error) { return locate(ctx, part) })
			if err != nil {
				return err
			}
			n, err := data.ReadFrom(blobfrontend.NewReader(ctx, found, read))
			within.From += n
			if n > 0 {
				return nil
			}
			return cmp.Or(err, io.ErrUnexpectedEOF)
		})
	}
	return data.Bytes(), err
}
