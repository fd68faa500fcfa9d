package blob

import (
	"cmp"
	"encoding/base64"
	"strconv"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// A blob's properties are written twice here: as headers, and as XML in a listing.

const (
	defaultTier = "Hot"
	smartTier   = "Smart" // Leaves the choice to us, and we choose the default.
)

// scratchBytes is room for an ETag, a checksum or a range without allocating.
const scratchBytes = 80

// SetVersion sets the headers that say which write a response describes.
func SetVersion(w *rest.Response, modified blob.Ticks) {
	var scratch [scratchBytes]byte
	w.SetBytes("ETag", append(modified.AppendETag(append(scratch[:0], '"')), '"'))
	w.SetTime("Last-Modified", modified.Time())
}

func setOptional(w *rest.Response, name, value string) {
	if value != "" {
		w.SetHeader(name, value)
	}
}

func setDigest(w *rest.Response, name string, sum []byte) {
	if len(sum) > 0 {
		var scratch [scratchBytes]byte
		w.SetBytes(name, base64.StdEncoding.AppendEncode(scratch[:0], sum))
	}
}

// describeLease returns the values of a lease's three properties. The last may be empty.
func describeLease(lease blob.Lease, now blob.Ticks) (status, state, duration string) {
	current := lease.State(now)
	status = "unlocked"
	if current.Locked() {
		status = "locked"
	}
	switch {
	case current == blob.Leased && lease.Seconds == 0:
		duration = "infinite"
	case current == blob.Leased:
		duration = "fixed"
	}
	return status, string(current), duration
}

func setLease(w *rest.Response, lease blob.Lease, now blob.Ticks) {
	status, state, duration := describeLease(lease, now)
	w.SetHeader("x-ms-lease-status", status)
	w.SetHeader("x-ms-lease-state", state)
	setOptional(w, "x-ms-lease-duration", duration)
}

func writeLease(x rest.XML, lease blob.Lease, now blob.Ticks) {
	status, state, duration := describeLease(lease, now)
	x.Text("LeaseStatus", status)
	x.Text("LeaseState", state)
	x.Optional("LeaseDuration", duration)
}

func copyProgress(o *blob.Origin) string {
	size := strconv.FormatInt(o.Size, 10)
	return size + "/" + size
}

// setProperties sets the headers that Get Blob and Get Blob Properties share.
func setProperties(w *rest.Response, s *blob.Status, encrypted bool) {
	SetVersion(w, s.Modified)
	setVersionID(w, s.Version)
	if s.Version != 0 && s.Superseded == 0 {
		w.SetBool("x-ms-is-current-version", true)
	}
	w.SetTime("x-ms-creation-time", s.Created.Time())
	w.SetHeader("x-ms-blob-type", s.Type.String())
	w.SetHeader("Accept-Ranges", "bytes")
	setOptional(w, "Content-Type", s.ContentType)
	setOptional(w, "Content-Encoding", s.ContentEncoding)
	setOptional(w, "Content-Language", s.ContentLanguage)
	setOptional(w, "Content-Disposition", s.ContentDisposition)
	setOptional(w, "Cache-Control", s.CacheControl)
	w.SetBool("x-ms-server-encrypted", encrypted)
	w.SetMetadata(s.Metadata)
	setLease(w, s.Lease, s.Now)
	setImmutability(w, &s.Immutability)
	if len(s.Tags) > 0 {
		w.SetInt("x-ms-tag-count", int64(len(s.Tags)))
	}
	switch s.Type {
	case blob.BlockBlob:
		w.SetHeader("x-ms-access-tier", cmp.Or(string(s.Tier), defaultTier))
		w.SetBool("x-ms-access-tier-inferred", s.Tier == "")
		if s.Tier != "" {
			w.SetTime("x-ms-access-tier-change-time", s.TierChanged.Time())
		}
		if s.Tier == smartTier {
			w.SetHeader("x-ms-smart-access-tier", defaultTier)
		}
	case blob.AppendBlob:
		w.SetInt("x-ms-blob-committed-block-count", s.Blocks)
		if s.Sealed {
			w.SetBool("x-ms-blob-sealed", true)
		}
	case blob.PageBlob:
		w.SetInt("x-ms-blob-sequence-number", s.Sequence)
	}
	if o := &s.Origin; o.ID != "" {
		w.SetHeader("x-ms-copy-id", o.ID)
		w.SetHeader("x-ms-copy-status", "success")
		w.SetHeader("x-ms-copy-source", o.Source)
		w.SetHeader("x-ms-copy-progress", copyProgress(o))
		w.SetTime("x-ms-copy-completion-time", o.Completed.Time())
	}
}

// writeProperties writes a listed blob's Properties element.
func (d details) writeProperties(x rest.XML, e *blob.Entry) {
	var scratch [scratchBytes]byte
	x.Open("Properties")
	if !e.Uncommitted() {
		x.Time("Creation-Time", e.Created.Time())
		x.Time("Last-Modified", e.Modified.Time())
		x.Bytes("Etag", e.Modified.AppendETag(scratch[:0]))
	}
	x.Int("Content-Length", e.Size)
	if !e.Uncommitted() {
		x.Text("Content-Type", e.ContentType)
	}
	x.Optional("Content-Encoding", e.ContentEncoding)
	x.Optional("Content-Language", e.ContentLanguage)
	if len(e.ContentMD5) > 0 {
		x.Bytes("Content-MD5", base64.StdEncoding.AppendEncode(scratch[:0], e.ContentMD5))
	}
	x.Optional("Cache-Control", e.CacheControl)
	x.Optional("Content-Disposition", e.ContentDisposition)
	x.Text("BlobType", e.Type.String())
	switch {
	case e.Type == blob.BlockBlob && e.Tier == "":
		x.Text("AccessTier", defaultTier)
		x.Bool("AccessTierInferred", true)
	case e.Type == blob.BlockBlob:
		x.Text("AccessTier", string(e.Tier))
		x.Time("AccessTierChangeTime", e.TierChanged.Time())
		if e.Tier == smartTier {
			x.Text("SmartAccessTier", defaultTier)
		}
	case e.Type == blob.PageBlob:
		x.Int("x-ms-blob-sequence-number", e.Sequence)
	case e.Sealed:
		x.Bool("Sealed", true)
	}
	if e.Deleted != 0 {
		writeRetention(x, e.Deleted, e.KeptUntil, e.Now)
	} else if e.Snapshot == 0 && e.Superseded == 0 {
		writeLease(x, e.Lease, e.Now)
	}
	if o := &e.Origin; d.origin && o.ID != "" {
		x.Text("CopyId", o.ID)
		x.Text("CopyStatus", "success")
		x.Text("CopySource", o.Source)
		x.Text("CopyProgress", copyProgress(o))
		x.Time("CopyCompletionTime", o.Completed.Time())
	}
	x.Bool("ServerEncrypted", d.encrypted)
	if len(e.Tags) > 0 {
		x.Int("TagCount", int64(len(e.Tags)))
	}
	d.writeImmutability(x, &e.Immutability)
	x.Close("Properties")
}
