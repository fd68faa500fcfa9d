package blob

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition/keys"
)

const (
	maxListResults = 5000

	// A page ends early, with a marker, once it has taken this long or grown this large.
	maxPageTime  = 3 * time.Second
	maxPageBytes = 8 << 20

	// markerVersion starts every marker, which is otherwise a position in Base64.
	markerVersion = "1!"
)

func (in *parser) maxResults() int {
	n, err := in.r.QueryInt("maxresults", maxListResults, 1, math.MaxInt32)
	in.reject(err)
	return int(min(n, maxListResults))
}

func (in *parser) marker() []byte {
	marker := in.r.Query("marker")
	if marker == "" {
		return nil
	}
	encoded, ours := strings.CutPrefix(marker, markerVersion)
	position, err := base64.RawURLEncoding.DecodeString(encoded)
	if !ours || err != nil {
		in.reject(rest.InvalidQuery("marker", marker))
	}
	return position
}

func writeNextMarker(x rest.XML, position []byte) {
	var marker []byte
	if len(position) > 0 {
		marker = base64.RawURLEncoding.AppendEncode([]byte(markerVersion), position)
	}
	x.Bytes("NextMarker", marker)
}

// includes returns the values of the include parameter, which must be among known.
func (in *parser) includes(known ...string) []string {
	var values []string
	for _, p := range in.r.Params {
		if p.Name != "include" || p.Value == "" {
			continue
		}
		for value := range strings.SplitSeq(strings.ToLower(p.Value), ",") {
			values = append(values, value)
			if !slices.Contains(known, value) {
				in.reject(rest.InvalidQuery("include", p.Value))
			}
		}
	}
	return values
}

// echoParams repeats the parameters that every listing has, if they were given.
func (c *containerCall) echoParams(x rest.XML) {
	x.Optional("Prefix", c.r.Query("prefix"))
	x.Optional("Marker", c.r.Query("marker"))
	x.Optional("MaxResults", c.r.Query("maxresults"))
}

// restoreEchoedPrefix mends the prefix of a later page, for which Python's SDK sends the echo of the first's.
// What XML cannot hold is echoed as U+FFFD. A marker lies within its own prefix, and so begins with the true one.
// A signature for a directory has been checked against the prefix as it was sent, so its directories must stay as they are.
func (c *containerCall) restoreEchoedPrefix(l *blob.Listing) error {
	if len(l.From) == 0 || !strings.Contains(l.Prefix, "\ufffd") {
		return nil
	}
	name, end := keys.Unescape(keys.Boundary(l.From)), 0
	for range utf8.RuneCountInString(l.Prefix) {
		_, size := utf8.DecodeRune(name[end:])
		end += size
	}
	leavesDirectory := c.r.Query("sr") == "d" && !bytes.HasPrefix(name, []byte(l.Prefix[:strings.LastIndexByte(l.Prefix, '/')+1]))
	if leavesDirectory || !bytes.Equal(rest.AppendEscaped(nil, name[:end]), rest.AppendEscaped(nil, l.Prefix)) {
		return rest.Fail("InvalidQueryParameterValue", "The marker is for another prefix.")
	}
	l.Prefix = string(name[:end])
	return nil
}

// page bounds the work behind one response.
type page struct{ started time.Time }

func newPage() page { return page{time.Now()} }

func (p page) isLate() bool { return time.Since(p.started) > maxPageTime }

func (p page) over(c *exchange) bool {
	return len(c.w.Body) > maxPageBytes || p.isLate() || c.r.Cover(len(c.w.Body)) != nil
}

// lister is Container.List, or something like it.
type lister func(context.Context, *blob.Listing, func(*blob.Entry)) (blob.Progress, error)

// fill lists across ranges until the listing is done or the page is full. A full
// page is known to have a successor, so that the last one is seldom empty.
func (p page) fill(c *exchange, list lister, l *blob.Listing, visit func(*blob.Entry)) (done bool, err error) {
	for begun := false; ; begun = true {
		progress, err := list(c.r.Context(), l, visit)
		if begun && errors.Is(err, admission.ErrOverloaded) { // There is no memory for more, and the client will ask for the rest.
			return false, nil
		}
		if err != nil || progress != blob.Paused || p.over(c) {
			return progress == blob.Done, err
		}
	}
}

func (c *containerCall) listBlobs() error {
	include := c.in.includes("snapshots", "metadata", "uncommittedblobs", "copy", "tags",
		"deleted", "versions", "deletedwithversions", "immutabilitypolicy", "legalhold", "permissions")
	listing := &blob.Listing{
		Prefix: c.r.Query("prefix"), Delimiter: c.r.Query("delimiter"), From: c.in.marker(), Limit: c.in.maxResults(),
		Snapshots: slices.Contains(include, "snapshots"), Uncommitted: slices.Contains(include, "uncommittedblobs"),
		Versions: slices.Contains(include, "versions"), Deleted: slices.Contains(include, "deleted"), Orphans: slices.Contains(include, "deletedwithversions"),
	}
	if c.grant.Anonymous() && (listing.Versions || listing.Deleted || listing.Orphans) {
		c.in.reject(c.grant.Allow(keyHolder, ""))
	}
	c.in.reject(c.restoreEchoedPrefix(listing))
	if start := keys.AppendEscaped(nil, c.r.Query("startfrom")); bytes.Compare(start, listing.From) > 0 {
		listing.From = start
	}
	shown := details{
		metadata: slices.Contains(include, "metadata"), tags: slices.Contains(include, "tags"), origin: slices.Contains(include, "copy"),
		versions: listing.Versions, policy: slices.Contains(include, "immutabilitypolicy"), legalHold: slices.Contains(include, "legalhold"),
		encrypted: c.IsEncrypted(),
	}
	if shown.tags {
		c.in.reject(c.grant.Allow(listTags, c.container.Name))
	}
	if c.r.Query("endbefore") != "" { // Azure has it only with Arrow. Clients that are told so do without.
		c.in.reject(rest.Fail("OperationNotSupportedWithFeatureMissing", "Strake has no endBefore."))
	}
	if c.r.Query("showonly") != "" {
		c.in.reject(unsupported("showonly, which needs a hierarchical namespace"))
	}
	if strings.Contains(c.r.Header("Accept"), "arrow") && !strings.Contains(c.r.Header("Accept"), "xml") {
		c.in.reject(unsupported("listings in Apache Arrow's format"))
	}
	if c.in.invalid != nil {
		return c.in.invalid
	}
	x := c.w.XML()
	x.Open("EnumerationResults", "ServiceEndpoint", c.r.Endpoint()+"/", "ContainerName", c.container.Name)
	c.echoParams(x)
	x.Optional("Delimiter", listing.Delimiter)
	x.Open("Blobs")
	start := listing.From
	_, err := newPage().fill(c.exchange, c.container.List, listing, func(e *blob.Entry) {
		const longEntryBytes = 4 << 10
		c.w.Body = buffer.Grow(c.w.Body, max(longEntryBytes, httpd.SmallAnswerBytes/2-len(c.w.Body)))
		shown.write(x, e)
	})
	x.Close("Blobs")
	listing.EndPage(start)
	writeNextMarker(x, listing.From)
	x.Close("EnumerationResults")
	return err
}

// details are the optional parts of a listed blob.
type details struct{ metadata, tags, origin, versions, policy, legalHold, encrypted bool }

func (d details) write(x rest.XML, e *blob.Entry) {
	if e.IsPrefix {
		x.Open("BlobPrefix")
		writeName(x, e.Name)
		x.Close("BlobPrefix")
		return
	}
	x.Open("Blob")
	writeName(x, e.Name)
	if e.Snapshot != 0 {
		x.Bytes("Snapshot", rest.AppendISOTime(nil, e.Snapshot.Time()))
	}
	d.writeHistory(x, &e.History)
	d.writeProperties(x, e)
	if d.metadata && !e.Uncommitted() {
		x.Metadata(e.Metadata)
	}
	if d.tags && len(e.Tags) > 0 {
		writeTags(x, e.Tags)
	}
	x.Close("Blob")
}

func (d details) writeHistory(x rest.XML, h *blob.History) {
	if h.Superseded != 0 && !d.versions { // It stands for a blob that has no current version.
		x.Bool("HasVersionsOnly", true)
		return
	}
	if h.Version != 0 {
		x.Bytes("VersionId", rest.AppendISOTime(nil, h.Version.Time()))
	}
	if h.Version != 0 && h.Superseded == 0 {
		x.Bool("IsCurrentVersion", true)
	}
	if h.Deleted != 0 {
		x.Bool("Deleted", true)
	}
}

// writeName escapes, as in a URL, a name that XML cannot hold.
func writeName(x rest.XML, name []byte) {
	if rest.PlainXML(name) || rest.FitsXML(string(name)) {
		x.Bytes("Name", name)
	} else {
		x.Text("Name", strings.ReplaceAll(url.QueryEscape(string(name)), "+", "%20"), "Encoded", "true")
	}
}
