package datalake

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// A walk's continuation is a place in a listing, the separator, its state, the separator again,
// the walk's label, the ID of its lock, and the suffix if names clash. Earlier releases leave out the state, and ignore it.
const lockSeparator, clashSuffix = ".", "~"

// The state is two numbers with a dash between them, and then these letters for its flags.
const secondPassFlag, lapsedFlag = "s", "l"

// walkState is what one request of a walk hands on to the next.
type walkState struct {
	clashes    bool // The Blob API has made a name beneath this directory both a file and a prefix.
	secondPass bool

	destination blob.Ticks // The Created of the blob of a rename's destination, which tells that from a later directory of its name.

	heldAt blob.Ticks // The latest run time at which a delete is known to have had its first lock.
	lapsed bool       // It has lost that lock since.
}

// walkLabel tells a walk from those of other directories, or to other places. A delete's path is its directory.
func walkLabel(directory, path blob.Ref) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", []string{directory.Container.Name, directory.Name, path.Container.Name, path.Name}))
	return hex.EncodeToString(sum[:8])
}

func (s walkState) continuation(from []byte, label, id string) string {
	state := fmt.Sprintf("%d-%d", s.destination, s.heldAt)
	if s.secondPass {
		state += secondPassFlag
	}
	if s.lapsed {
		state += lapsedFlag
	}
	if s.clashes {
		id += clashSuffix
	}
	return base64.RawURLEncoding.EncodeToString(from) + lockSeparator + state + lockSeparator + label + id
}

func parseWalk(continuation, label string) (id string, s walkState, ok bool) {
	const maxIDBytes = 64
	start, id, ok := strings.Cut(continuation, lockSeparator+label)
	id, s.clashes = strings.CutSuffix(id, clashSuffix)
	if _, state, found := strings.Cut(start, lockSeparator); found {
		state, s.lapsed = strings.CutSuffix(state, lapsedFlag)
		state, s.secondPass = strings.CutSuffix(state, secondPassFlag)
		first, second, _ := strings.Cut(state, "-")
		destination, firstErr := strconv.ParseInt(first, 10, 64)
		heldAt, secondErr := strconv.ParseInt(second, 10, 64)
		s.destination, s.heldAt, ok = blob.Ticks(destination), blob.Ticks(heldAt), ok && firstErr == nil && secondErr == nil
	}
	return id[:min(len(id), maxIDBytes)], s, ok && id != ""
}

// continuedWalk reads the request's continuation. It refuses that of a listing or of another
// walk, with which this one would skip its checks and the earlier blobs, and yet succeed.
func (c *call) continuedWalk(directory blob.Ref) (id string, _ walkState, _ error) {
	continuation := c.r.Query("continuation")
	id, state, own := parseWalk(continuation, walkLabel(directory, c.path))
	if !own {
		return "", state, rest.InvalidQuery("continuation", continuation)
	}
	return id, state, nil
}
