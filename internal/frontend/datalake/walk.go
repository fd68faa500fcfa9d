package datalake

import (
	"cmp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/httpd"
	"strake/internal/object/blob"
)

// The blobs beneath a directory are listed this many at a time, and changed this many at once.
const walkBatch, walkConcurrency = 256, 32

// followsContinuations reports whether the client is known to ask again when an answer has one.
// Others take a 2xx for the end. Hadoop needs them: it gives up on a silent request after 30 s, and
// its second try of a rename is refused, since the destination exists by then.
func (c *call) followsContinuations() bool {
	return strings.Contains(c.r.Header("User-Agent"), "Azure Blob FS/")
}

// walk visits the blobs beneath a directory, from a place in their listing on, for as long as it makes
// progress and the client waits. It reports false if it has told the client how to continue instead.
func (c *call) walk(root blob.Ref, from []byte, visit func(blob.Ref) error) (done bool, err error) {
	defer c.r.WatchClient()()
	listing := &blob.Listing{Prefix: root.Name + "/", From: from}
	for began := time.Now(); time.Since(began) < workTime || !c.followsContinuations(); {
		var paths []blob.Ref
		listing.Limit, root = walkBatch, c.afresh(root)
		progress, err := root.Container.List(c.r.Context(), listing, func(e *blob.Entry) {
			paths = append(paths, blob.Ref{Container: root.Container, Name: string(e.Name)})
		})
		if err = cmp.Or(err, c.visitAll(paths, visit)); err != nil || progress == blob.Done {
			return err == nil, err
		}
	}
	c.setContinuation(listing.From)
	return false, nil
}

// afresh returns the path with what its account keeps now, which may change during a long request.
func (c *call) afresh(path blob.Ref) blob.Ref {
	path.Container = c.blobs.Container(path.Container.Account, path.Container.Name)
	return path
}

// visitAll gives the request a new time limit if all the visits succeed.
func (c *call) visitAll(paths []blob.Ref, visit func(blob.Ref) error) error {
	if err := inParallel(paths, visit); err != nil {
		return err
	}
	c.r.CountAsArrival()
	c.r.Renew()
	return nil
}

func inParallel(paths []blob.Ref, visit func(blob.Ref) error) error {
	var visits errgroup.Group
	visits.SetLimit(walkConcurrency)
	for _, path := range paths {
		visits.Go(func() (err error) {
			defer httpd.ContainPanic(&err)
			return visit(path)
		})
	}
	return visits.Wait()
}
