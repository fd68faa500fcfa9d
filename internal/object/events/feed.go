package events

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/wire"
)

// positionMetadata names the one item of metadata that the feed's blobs have. A file's is the stamp of the last entry that it holds.
const positionMetadata = "position"

// publication adds one file to a change feed.
//
// An earlier owner of the spool may be doing the same. Both choose the same name, since that follows from the cursor and the
// first entry after it. A file is never replaced, so whoever comes second goes on from where the other's file ends.
type publication struct {
	executor  partition.Executor
	container blob.Container
	spool     Spool
	endpoint  string
}

// publish writes some of the first entries in a change feed's spool as its next file.
func (s *Service) publish(ctx context.Context, entries []partition.Entry) (int, error) {
	spool, changes, err := parseSpooled(entries)
	if err != nil {
		return 0, err
	}
	settings, err := s.settingsOf(ctx, spool.Account)
	if err == account.ErrPartial {
		return s.drop(spool, len(entries)), nil
	} else if err != nil {
		return 0, err
	}
	container := blob.Container{Catalog: s.containers, Account: spool.Account, Name: blob.FeedContainer}
	published, err := publication{s.config.Executor, container, spool, settings.Endpoint}.run(ctx, entries, changes)
	if isRefusal(err, catalog.Containers.NotFound) {
		if !settings.ChangeFeed {
			return s.drop(spool, len(entries)), nil
		}
		return 0, fmt.Errorf("the container %s does not exist: turn the change feed on again", blob.FeedContainer)
	}
	s.delivered.Add(int64(published))
	return published, err
}

func (p publication) run(ctx context.Context, entries []partition.Entry, changes []blob.ChangeRecord) (published int, err error) {
	cursor, err := p.spool.askCursor(ctx, p.executor, readCursorCommand)
	if err != nil {
		return 0, err
	}
	if covered := countThrough(entries, cursor.through); covered > 0 {
		return covered, nil
	}
	cursor.file = cursor.file.next(changes[0].Stamp.Time())
	if cursor.through, err = p.writeFile(ctx, cursor.file, entries, changes); err != nil {
		return 0, err
	}
	if err := p.writeIndex(ctx, cursor.file.segment); err != nil {
		return 0, err
	}
	if err := p.spool.advanceCursor(ctx, p.executor, cursor); err != nil {
		return 0, err
	}
	return countThrough(entries, cursor.through), nil
}

func countThrough(entries []partition.Entry, stamp base.Ticks) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].Stamp() > stamp })
}

// writeFile returns the stamp of the last entry in the file, whoever has written it.
func (p publication) writeFile(ctx context.Context, file feedFile, entries []partition.Entry, changes []blob.ChangeRecord) (base.Ticks, error) {
	if later := slices.IndexFunc(changes, func(c blob.ChangeRecord) bool { return segmentOf(c.Stamp.Time()) > file.segment }); later >= 0 {
		changes = changes[:later]
	}
	content, err := encodeFeedFile(p.spool.Account, p.endpoint, changes)
	if err != nil {
		return 0, err
	}
	if len(content) > blob.ChunkBytes {
		return p.writeFile(ctx, file, entries, changes[:len(changes)/2])
	}
	through := entries[len(changes)-1].Stamp()
	err = p.put(ctx, file.name(), "avro/binary", content, int64(through), blob.Conditions{IfNoneMatch: "*"})
	if isRefusal(err, "BlobAlreadyExists") {
		position, _, err := p.positionOf(ctx, file.name())
		return base.Ticks(position), err
	}
	return through, err
}

// writeIndex makes a segment known to readers. Its manifest is written after each file, so that it expires after them all.
func (p publication) writeIndex(ctx context.Context, s segment) error {
	if err := p.put(ctx, s.manifestName(), "application/json", s.manifest(), int64(s), blob.Conditions{}); err != nil {
		return err
	}
	return p.raiseLastConsumable(ctx, s)
}

// raiseLastConsumable tells readers that no segment before s will gain a file.
func (p publication) raiseLastConsumable(ctx context.Context, s segment) error {
	last, etag, err := p.positionOf(ctx, segmentsName)
	unchanged := blob.Conditions{IfMatch: etag}
	if isRefusal(err, "BlobNotFound") {
		unchanged = blob.Conditions{IfNoneMatch: "*"}
	} else if err != nil || segment(last) >= s {
		return err
	}
	return p.put(ctx, segmentsName, "application/json", s.asLastConsumable(), int64(s), unchanged)
}

func (p publication) put(ctx context.Context, name, contentType string, content []byte, position int64, conditions blob.Conditions) error {
	creation := &blob.Creation{Conditions: conditions, Type: blob.BlockBlob, Body: blob.Body{Last: content}}
	creation.Attributes.ContentType = contentType
	creation.Attributes.Metadata = wire.AppendBytes(wire.AppendBytes(nil, positionMetadata), strconv.FormatInt(position, 10))
	_, err := blob.Ref{Container: p.container, Name: name}.Put(ctx, creation)
	return err
}

func (p publication) positionOf(ctx context.Context, name string) (position int64, etag string, err error) {
	status, err := blob.Ref{Container: p.container, Name: name}.Stat(ctx, 0, blob.Conditions{})
	if err != nil {
		return 0, "", err
	}
	metadata := wire.NewReader(status.Metadata)
	metadata.Text() // Its name.
	position, err = strconv.ParseInt(metadata.Text(), 10, 64)
	return position, string(status.Modified.AppendETag(nil)), err
}

func isRefusal(err error, code string) bool {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	return refused && refusal.Code == code
}
