package blob

import (
	"context"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// A blob may have far more pieces than one command can read or write. A request that has been refused for that then goes in
// steps, each of about stepPieces. None changes what can be seen but the last, which checks that the steps all saw the same blob.

const (
	stepPieces = 1 << 14

	maxStepAttempts = 3
)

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

// unlessOvertaken repeats the steps of a request while other writers overtake them, up to a point.
func unlessOvertaken[T any](steps func() (T, error)) (result T, err error) {
	for range maxStepAttempts {
		if result, err = steps(); refusalCode(err) != overtaken {
			return result, err
		}
	}
	return result, rpc.Errorf(rpc.Unavailable, "the blob's blocks keep changing")
}

// A range that is read in parts begins with firstPartBytes, which have about 4,000 pieces if those are full. The shortest part has at least two.
const firstPartBytes, leastPartBytes = 16 << 30, 4 * ChunkBytes

// Parts finds a range of a blob, one part after another.
type Parts struct {
	Left      Range
	partBytes int64
}

// Next calls read for the start of what is left, and again for less if that has too many pieces.
func (p *Parts) Next(read func(Range) (*Content, error)) (*Content, error) {
	if p.partBytes == 0 {
		p.partBytes = firstPartBytes
	}
	for {
		part, err := read(Range{p.Left.From, p.Left.From + min(p.partBytes, p.Left.Len())})
		if refusalCode(err) == tooFragmented && p.partBytes > leastPartBytes {
			p.partBytes = max(p.partBytes/8, leastPartBytes)
			continue
		} else if err == nil {
			p.Left.From = part.Range.To
		}
		return part, err
	}
}

// NextWhole is Next, but leaves to the following part a piece that this one may have cut. So a block's ID stays with its first byte.
func (p *Parts) NextWhole(read func(Range) (*Content, error)) (*Content, error) {
	part, err := p.Next(read)
	if err == nil && p.Left.Len() > 0 && sizeOf(part.Pieces) == part.Range.To {
		last := len(part.Pieces) - 1
		p.Left.From, part.Range.To, part.Pieces = part.Pieces[last].Offset, part.Pieces[last].Offset, part.Pieces[:last]
	}
	return part, err
}

// Unlocated follows a read that was refused for having too many pieces. It returns the content without them, to be found by Parts.
func Unlocated(within Range, read func(Range) (*Content, error)) (*Content, error) {
	first, err := read(Range{within.From, within.From + 1})
	if err != nil {
		return nil, err
	}
	within, _ = within.clip(first.Size)
	return &Content{Status: first.Status, Range: within, InParts: true}, nil
}

// IsTooFragmented reports whether a read was refused for having too many pieces.
func IsTooFragmented(err error) bool { return refusalCode(err) == tooFragmented }
