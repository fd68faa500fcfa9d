package datalake

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// maxDepth is the most segments that Azure allows a blob's name.
const maxDepth = 254

// kind is what a path is, as x-ms-resource-type spells it.
type kind string

const (
	absent    kind = ""
	file      kind = "file"
	directory kind = "directory"
)

// kindOf says what a blob stands for.
func kindOf(p *blob.Properties) kind {
	for name, value := range rest.Metadata(p.Metadata).All() {
		if isMark(name, value) && p.Size == 0 {
			return directory
		}
	}
	return file
}

// found is what lies at a path.
type found struct {
	kind kind

	// An implicit directory has no blob. Its status is that of the first blob beneath it.
	implicit bool
	blob.Status
}

// lookUp finds what lies at a path other than the root.
func lookUp(ctx context.Context, path blob.Ref) (found, error) {
	status, err := path.Stat(ctx, 0, blob.Conditions{})
	if !isMissing(err) {
		return found{kind: kindOf(&status.Properties), Status: status}, err
	}
	return lookBeneath(ctx, path)
}

// lookBeneath finds an implicit directory at path if any blob lies beneath it.
func lookBeneath(ctx context.Context, path blob.Ref) (f found, err error) {
	err = path.Container.FindAny(ctx, path.Name+"/", func(e *blob.Entry) {
		f = found{kind: directory, implicit: true}
		f.Created, f.Modified = e.Created, e.Modified
	})
	return f, err
}

// checkChildless refuses a file whose name the Blob API has made a directory's too. A request
// that would do for either could be meant for the paths beneath, and must not succeed without them.
func checkChildless(ctx context.Context, path blob.Ref) error {
	beneath, err := lookBeneath(ctx, path)
	if err == nil && beneath.implicit {
		return errConflict
	}
	return err
}

// checkListable refuses to make a path that its directory's listing, which is JSON, could not show as it is.
func checkListable(path blob.Ref) error {
	switch {
	case strings.Contains("/"+path.Name, "//"):
		return rest.Fail("InvalidUri", "The path has an empty segment.")
	case !utf8.ValidString(path.Name):
		return rest.Fail("InvalidUri", "The path is not UTF-8.")
	}
	return nil
}

// liesWithin reports whether inner is outer, or lies beneath it.
func liesWithin(inner, outer blob.Ref) bool {
	return inner.Container.Name == outer.Container.Name && strings.HasPrefix(inner.Name+"/", outer.Name+"/")
}

// parentOf reports false for a path in the root. A lock on the path is not one on its parent.
func parentOf(path blob.Ref) (blob.Ref, bool) {
	name := strings.TrimRight(path.Name[:max(0, strings.LastIndexByte(path.Name, '/'))], "/")
	return blob.Ref{Container: path.Container, Name: name}, name != ""
}

// parentsOf returns the directories above path, from the top down.
func parentsOf(path blob.Ref) (parents []blob.Ref) {
	for parent, more := parentOf(path); more; parent, more = parentOf(parent) {
		parents = append(parents, parent)
	}
	slices.Reverse(parents)
	return parents
}
