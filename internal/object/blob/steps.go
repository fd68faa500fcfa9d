package blob

import (
	"cmp"
	"context"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// A blob may have far more pieces than one command can read or write. A request that has been refused for that then goes in
// steps, each of about stepPieces. None changes what can be seen but the last, which checks that the steps all saw the same blob.

const maxStepAttempts = 3

// NeedsSteps reports whether a command was refused for its size, and the cluster can do its work in steps.
func NeedsSteps(r Ref, err error) bool {
	code := refusalCode(err)
	return (code == tooFragmented || code == "RequestBodyTooLarge") && r.Container.Format.AtLeast(format.V9)
}

// Renewing returns a Ref that asks for a new context before each step of a request that needs many.
func Renewing(r Ref, renew func() (context.Context, error)) Ref {
	r.renew = renew
	return r
}

func nextContext(ctx context.Context, r Ref) (context.Context, error) {
	if r.renew == nil {
		return ctx, ctx.Err()
	}
	return r.renew()
}

// step sends a command that can be repeated, and changes nothing that can be seen. So its failure is never of unknown outcome.
func step(ctx context.Context, r Ref, command *partition.Command, args, reply message) (err error) {
	for range maxStepAttempts {
		ctx, ended := nextContext(ctx, r)
		if ended != nil {
			return ended
		}
		err = r.call(ctx, command, args, nil, reply)
		if code := rpc.CodeOf(err); !isFailure(err) || code != rpc.Unknown && code != rpc.Unavailable && code != rpc.Busy {
			return err
		}
	}
	return rpc.Errorf(rpc.Unavailable, "%s: %v", command.Name, err)
}

// errOvertaken has a request's steps begin again.
var errOvertaken = refuse(overtaken)

const overtaken = "StepsOvertaken"

var errKeepsChanging = rpc.Errorf(rpc.Unavailable, "the blob keeps changing")

// unlessOvertaken repeats the steps of a request while other writers overtake them, up to a point.
func unlessOvertaken[T any](steps func() (T, error)) (result T, err error) {
	for range maxStepAttempts {
		if result, err = steps(); refusalCode(err) != overtaken {
			return result, err
		}
	}
	return result, errKeepsChanging
}

// Parts finds a range of a blob, one part after another.
type Parts struct {
	Left      Range
	partBytes int64
}

// Next calls read for the start of what is left, and again for less if that has too many pieces.
func (p *Parts) Next(read func(Range) (*Content, error)) (*Content, error) {
	return p.next(read, func(*Content) {})
}

// NextWhole is Next, but leaves to the following part a piece that this one may have cut. So a block's ID stays with its first byte.
func (p *Parts) NextWhole(read func(Range) (*Content, error)) (*Content, error) {
	return p.next(read, func(part *Content) {
		if part.Range.To < p.Left.To && sizeOf(part.Pieces) == part.Range.To {
			last := len(part.Pieces) - 1
			part.Range.To, part.Pieces = part.Pieces[last].Offset, part.Pieces[:last]
		}
	})
}

// next searches for a length that has few enough pieces, and of which trim leaves something.
func (p *Parts) next(read func(Range) (*Content, error), trim func(*Content)) (*Content, error) {
	length := min(cmp.Or(p.partBytes, firstPartBytes), p.Left.Len())
	for tooShort, tooLong := int64(0), p.Left.Len()+1; tooShort < length && length < tooLong; {
		part, err := read(Range{p.Left.From, p.Left.From + length})
		if refusalCode(err) == tooFragmented {
			tooLong, length = length, tooShort+max(1, (length-tooShort)/8)
			continue
		} else if err != nil {
			return nil, err
		}
		trim(part)
		if part.Range.Len() == 0 {
			tooShort, length = length, min(2*length, (length+tooLong)/2)
			continue
		}
		p.Left.From, p.partBytes = part.Range.To, length
		if len(part.Pieces) < stepPieces { // One crowded stretch must not shorten all the parts after it.
			p.partBytes = min(2*length, firstPartBytes)
		}
		return part, nil
	}
	return nil, errKeepsChanging
}

// ReadAnySize calls read for a range. If that has too many pieces for one command, it returns the content without them, to be found by Parts.
func ReadAnySize(within Range, read func(Range) (*Content, error)) (*Content, error) {
	return unlessOvertaken(func() (*Content, error) {
		content, err := read(within)
		if err == nil || refusalCode(err) != tooFragmented {
			return content, err
		}
		first, err := read(Range{within.From, within.From + 1})
		if within == (Range{}) && refusalCode(err) == InvalidRange { // The blob has become empty, and the caller has named no range.
			return nil, errOvertaken
		} else if err != nil {
			return nil, err
		}
		left, _ := within.clip(first.Size)
		return &Content{Status: first.Status, Range: left, InParts: true}, nil
	})
}
