package blob

import (
	"cmp"
	"context"
	"slices"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/rpc"
)

// goOn gives a request of many steps the time for another, for as long as its client waits and its credentials hold.
func (c *call) goOn() (context.Context, error) {
	c.r.LeaveLoops()
	var err error
	if c.r.OnlyReads() {
		c.r.Prolong()
	} else {
		err = ProlongWrite(c.r, c.ref)
	}
	return c.r.Renew(), cmp.Or(err, c.r.Recheck())
}

// ProlongWrite lets a request go on towards replacing a blob, unless that has been written since the request was still young.
// The Ref must come from blob.WithBaseline. A life that has ended is not prolonged, so the baseline is taken within the first.
func ProlongWrite(r *rest.Request, to blob.Ref) error {
	if !rest.NeedsProlonging(r) {
		return nil
	}
	err := blob.ConfirmBaseline(r.Renew(), to)
	if err == nil {
		r.Prolong()
	}
	return err
}

var (
	errChangedMidway = rpc.Errorf(rpc.Unavailable, "the blob has changed while it was read in parts")
	signsOfChange    = []string{blob.InvalidRange, "BlobNotFound", "BlobArchived", catalog.Containers.NotFound}
	errTooFragmented = rest.Fail("BlobTooFragmented", "")
)

// readerOf reads parts of one state of a blob. A part that is refused shows only that the blob has left that state.
func readerOf(whole *blob.Content, read func(blob.Range) (*blob.Content, error)) func(blob.Range) (*blob.Content, error) {
	modified := whole.Modified
	return func(within blob.Range) (*blob.Content, error) {
		part, err := read(within)
		if err == nil && (part.Modified != modified || part.Range != within) || slices.Contains(signsOfChange, rest.CodeOf(err)) {
			return nil, errChangedMidway
		}
		return part, err
	}
}

// copyInParts makes a copy whose pieces are too many for one command. Nothing can be seen of it until its last.
func copyInParts(c *call, copier *Copier, s source, whole *blob.Content, p blob.Properties, k blob.Conditions) (receipt blob.Receipt, err error) {
	transfer, parts := blob.NewTransfer(), blob.Parts{Left: whole.Range}
	locate := readerOf(whole, func(within blob.Range) (*blob.Content, error) {
		ctx, err := c.goOn()
		if err != nil {
			return nil, err
		}
		return blob.LocatePart(ctx, s.ref, s.snapshot, within, blob.Conditions{})
	})
	for parts.Left.Len() > 0 && err == nil {
		var part *blob.Content
		if part, err = parts.NextWhole(locate); err != nil {
			err = sourceFailure(err)
		} else {
			err = copyPart(c, copier, transfer, part)
		}
	}
	if rpc.CodeOf(err) == rpc.Unknown && rest.CodeOf(err) == "" {
		err = rpc.Errorf(rpc.Unavailable, "copying a part of a blob: %v", err)
	}
	ctx, ended := c.goOn()
	if err = cmp.Or(err, ended); err == nil {
		receipt, err = transfer.Commit(ctx, c.ref, p, k)
	}
	if err != nil {
		to := c.ref
		CleanUp(c.r, func(ctx context.Context) error { return transfer.Abort(ctx, to) })
	}
	return receipt, err
}

func copyPart(c *call, copier *Copier, transfer *blob.Transfer, part *blob.Content) error {
	defer c.Hold(part)()
	for pieces := range slices.Chunk(part.Pieces, blob.MaxCopiedPieces()) {
		ctx, err := c.goOn()
		if err == nil {
			_, err = copier.Copy(c.r, c.Streams, c.ref, pieces, func(to blob.Ref) (blob.Receipt, error) {
				return blob.Receipt{}, transfer.Copy(ctx, to, part.Type, pieces)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
