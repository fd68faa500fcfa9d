package blob

import (
	"math"
	"net/http"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
)

// A listed host may lead back to this cluster under any name, so the source of a copy from outside may be its own destination.
// This file is relyOn for such a copy. A proxy may drop any header, so the source is taken for the destination unless it is shown
// to be another blob. The evidence is the destination's state before the fetch, and after the source has begun to answer.

var errOvertaken error = &partition.Refusal{Code: blob.Changed}

// destinationState has zero Properties if there is no such blob.
type destinationState struct {
	blob.Properties
	absence blob.Absence // Only for a copy of a whole blob, since no other could bring a deleted one back.
}

func (o *outsideSource) destination() (d destinationState, err error) {
	o.r.RenewFromArrival() // As in fetch.
	status, err := o.ref.Stat(o.r.Context(), 0, blob.Conditions{})
	switch {
	case rest.CodeOf(err) != "BlobNotFound":
		return destinationState{Properties: status.Properties}, err
	case o.r.Query("comp") != "":
		return d, nil
	}
	d.absence, err = blob.NoteAbsence(o.r.Context(), o.ref)
	if err == nil && d.absence == "" {
		err = errOvertaken
	}
	return d, err
}

// relyIfOwnSource makes the write depend on the destination, or refuses it, if the source may be a state that the destination has had.
func (o *outsideSource) relyIfOwnSource(source http.Header) error {
	if o.address.Query().Get("snapshot") != "" {
		return nil
	}
	before := &o.before
	after, err := o.destination()
	earliest, latest := writtenWithin(source)
	switch {
	case rest.CodeOf(err) == catalog.Containers.NotFound:
		return errOvertaken
	case err != nil:
		return err
	case after.Created != before.Created || after.absence != before.absence:
		return errOvertaken
	case before.Modified != 0 && latest >= min(before.Modified, after.Modified) && earliest <= max(before.Modified, after.Modified):
		if o.withTags && after.ChangedAt() != before.ChangedAt() { // Tags change without the ETag, and may have changed back.
			return errOvertaken
		}
		o.ref = o.ref.IfUnchanged(&before.Properties)
	}
	return nil
}

// writtenWithin bounds the time of a source's last write, supposing that it is a blob of this cluster.
func writtenWithin(source http.Header) (earliest, latest blob.Ticks) {
	if modified, ok := blob.TicksOfETag(source.Get("ETag")); ok {
		return modified, modified
	}
	if second, err := http.ParseTime(source.Get("Last-Modified")); err == nil {
		return blob.TicksOf(second), blob.TicksOf(second.Add(time.Second))
	}
	return math.MinInt64, math.MaxInt64
}
