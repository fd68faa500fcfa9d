package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"strake/internal/partition/server/backups"
)

const checksPerNode = 4

// Summary describes a backup in an archive.
type Summary struct {
	ID       ID        `json:"id"`
	Cluster  string    `json:"cluster"` // Its incarnation, and a coordinator's address.
	Complete bool      `json:"complete"`
	Began    time.Time `json:"began"`
	Build    string    `json:"build"`
	Bytes    int64     `json:"bytes"`             // All that it needs, of which others may share much.
	Problem  string    `json:"problem,omitempty"` // Why its manifest cannot be read, or what it may lack.
}

func (m *manifest) summary(l listing) Summary {
	s := Summary{ID: l.ID, Cluster: m.Origin.String(), Complete: !l.Pending, Began: time.Unix(0, m.Began).UTC(), Build: m.Build, Bytes: totalBytes(filesOf(m.Ranges))}
	if s.Complete {
		s.Problem = m.doubt(Selection{})
	}
	return s
}

// List describes the backups, oldest first.
func (a *Archive) List(ctx context.Context) ([]Summary, error) {
	all, err := a.listings(ctx)
	summaries := []Summary{}
	for _, l := range all {
		if m, err := a.readManifest(ctx, l); errors.Is(err, errFetch) {
			return nil, err
		} else if err != nil {
			summaries = append(summaries, Summary{ID: l.ID, Problem: err.Error()})
		} else {
			summaries = append(summaries, m.summary(l))
		}
	}
	return summaries, err
}

// Verify reads all of a backup: the latest, if id is empty.
func Verify(ctx context.Context, ws Workers, a *Archive, id ID) (Summary, error) {
	id, m, err := a.find(ctx, id)
	if err != nil {
		return Summary{}, err
	}
	summary := m.summary(listing{ID: id})
	if err := ws.verify(ctx, a, m.Ranges); err != nil {
		return summary, err
	}
	found, err := ws.findInRows(ctx, a, m)
	summary.Problem = found.addedTo(summary.Problem)
	if err == nil && summary.Problem != "" {
		err = fmt.Errorf("backup %s is not damaged, but %s", id, summary.Problem)
	}
	return summary, err
}

// findInRows notices what a restore of everything would.
func (ws Workers) findInRows(ctx context.Context, a *Archive, m *manifest) (found findings, _ error) {
	p, err := planRestore(m, Selection{})
	if err == nil {
		ws.Progress.begin("checking the rows of blobs", 0)
		err = ws.examine(ctx, a, p, loadRequest{OnlyFindings: true}, func(_ int, reply loadReply) { found.add(reply.Findings) })
	}
	return found, err
}

func (ws Workers) verify(ctx context.Context, a *Archive, ranges []rangeState) error {
	for _, r := range ranges {
		if _, err := backups.SnapshotTables(r.Root); err != nil {
			return errors.Join(errors.New("this build cannot read the backup's rows"), err)
		}
	}
	files := filesOf(ranges)
	if err := a.checkPresent(ctx, files); err != nil {
		return err
	}
	var tasks []*task
	for _, f := range files {
		tasks = append(tasks, ws.fileTask(checkExtent, a, f))
	}
	ws.Progress.begin("checking", totalBytes(files))
	return ws.share(ctx, a, checksPerNode, tasks)
}

func (a *Archive) checkPresent(ctx context.Context, files []extentFile) error {
	sizes, err := a.place.List(ctx, extentFolder)
	if err != nil {
		return err
	}
	return a.checkListed(sizes, files)
}

func (a *Archive) checkListed(sizes map[string]int64, files []extentFile) error {
	for _, f := range files {
		if size, exists := sizes[f.name()]; !exists {
			return a.damage(f.name(), "is missing")
		} else if size != storedBytes(f.Length) {
			return a.damage(f.name(), "has the wrong length")
		}
	}
	return nil
}
