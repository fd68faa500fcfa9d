package source

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// MaxReadBytes is the longest range for which Azure gives a checksum.
const MaxReadBytes = 4 << 20

// Azure lists at most mostListed entries in a page.
const listedAtOnce, mostListed = 2000, 5000

// maxSlashes ends the search for the other name of a file that has changed, and so answers to each with a new ETag.
const maxSlashes = 16

// Address names a blob, or one of its snapshots.
type Address struct{ Container, Name, Snapshot string }

// Blob is a blob or a snapshot, as it was listed.
type Blob struct {
	Address  Address `xml:"-"`
	CutShort bool    `xml:"-"` // The blob has more snapshots than the source can list.

	Name struct {
		Text    string `xml:",chardata"`
		Encoded bool   `xml:",attr"`
	}
	Snapshot   string
	Properties Properties
	Metadata   Metadata
	Tags       []struct{ Key, Value string } `xml:"Tags>TagSet>Tag"`
}

// Properties are a blob's system properties.
type Properties struct {
	ETag     string `xml:"Etag"` // Without quotes.
	Type     string `xml:"BlobType"`
	Size     int64  `xml:"Content-Length"`
	Created  Time   `xml:"Creation-Time"`
	Modified Time   `xml:"Last-Modified"`

	ContentType        string `xml:"Content-Type"`
	ContentEncoding    string `xml:"Content-Encoding"`
	ContentLanguage    string `xml:"Content-Language"`
	ContentDisposition string `xml:"Content-Disposition"`
	CacheControl       string `xml:"Cache-Control"`
	ContentMD5         string `xml:"Content-MD5"`

	AccessTier         string
	AccessTierInferred bool
	Sequence           int64 `xml:"x-ms-blob-sequence-number"`
	Sealed             bool

	CopyStatus string
	ClientsKey string `xml:"CustomerProvidedKeySha256"` // The digest of the key with which a client has had it encrypted.

	LegalHold   bool
	PolicyUntil Time   `xml:"ImmutabilityPolicyUntilDate"`
	PolicyMode  string `xml:"ImmutabilityPolicyMode"`
}

func unquoted(etag string) string { return strings.Trim(etag, `"`) }

// Blobs lists the blobs whose names have a prefix, and their snapshots.
func (a *Account) Blobs(ctx context.Context, container, prefix string) iter.Seq2[[]*Blob, error] {
	return pages(func(marker string) ([]*Blob, string, error) {
		page, next, err := a.listBlobs(ctx, container, prefix, marker, listedAtOnce)
		if err != nil || next == "" || len(page) == 0 {
			return page, next, err
		}
		// Azurite's marker is a name, so its next page lacks the rest of that name's entries.
		last := page[len(page)-1].Address.Name
		entries, err := a.entriesOf(ctx, container, last)
		if len(entries) > 0 {
			page = append(slices.DeleteFunc(page, func(b *Blob) bool { return b.Address.Name == last }), entries...)
		}
		return page, next, err
	})
}

// entriesOf lists one blob and its snapshots. If they are just as many as a page holds, the source may have dropped some.
func (a *Account) entriesOf(ctx context.Context, container, name string) (entries []*Blob, _ error) {
	for _, limit := range []int{16, mostListed, mostListed - 1} {
		entries = nil
		for page, err := range pages(func(marker string) ([]*Blob, string, error) { return a.listBlobs(ctx, container, name, marker, limit) }) {
			if err != nil {
				return nil, err
			}
			own := slices.DeleteFunc(page, func(b *Blob) bool { return b.Address.Name != name })
			entries = append(entries, own...)
			if len(own) < len(page) { // Longer names have begun.
				break
			}
		}
		if len(entries) != limit {
			return entries, nil
		}
	}
	for _, b := range entries {
		b.CutShort = true
	}
	return entries, nil
}

func (a *Account) listBlobs(ctx context.Context, container, prefix, marker string, limit int) (page []*Blob, next string, _ error) {
	list, _, err := getXML[struct {
		XMLName    xml.Name `xml:"EnumerationResults"`
		Blobs      []*Blob  `xml:"Blobs>Blob"`
		NextMarker string
	}](ctx, a, request{service: rest.Blob, path: url.PathEscape(container), query: url.Values{
		"restype": {"container"}, "comp": {"list"}, "prefix": {prefix}, "marker": {marker}, "maxresults": {strconv.Itoa(limit)},
		"include": {"snapshots,metadata,copy,tags,immutabilitypolicy,legalhold"},
	}})
	if err != nil {
		return nil, "", err
	}
	for _, b := range list.Blobs {
		b.Address, b.Properties.ETag = Address{container, b.Name.Text, b.Snapshot}, unquoted(b.Properties.ETag)
		if !b.Name.Encoded {
			continue
		}
		if b.Address.Name, err = url.PathUnescape(b.Name.Text); err != nil {
			return nil, "", err
		}
	}
	return list.Blobs, list.NextMarker, nil
}

func (at Address) request(comp string) request {
	return request{
		service: rest.Blob, path: url.PathEscape(at.Container) + "/" + strings.ReplaceAll(url.PathEscape(at.Name), "%2F", "/"),
		query: url.Values{"comp": {comp}, "snapshot": {at.Snapshot}},
	}
}

// ETag asks for a blob by name. It returns "" only if the source says that the container has no such blob.
func (a *Account) ETag(ctx context.Context, at Address) (etag string, err error) {
	r := at.request("")
	r.method = http.MethodHead
	err = a.do(ctx, r, func(got answer) error {
		etag = unquoted(got.header.Get("ETag"))
		if etag == "" {
			return errors.New("the source's answer has no ETag")
		}
		return nil
	})
	if refusedWith(err, "BlobNotFound") {
		return "", nil
	}
	return etag, err
}

// checkUnchanged turns every sign that an answer is not about the blob as it was listed into ErrChanged.
func (b *Blob) checkUnchanged(header http.Header, err error) error {
	if err == nil && unquoted(header.Get("ETag")) != b.Properties.ETag {
		return ErrChanged
	}
	for _, code := range []string{"BlobNotFound", "ConditionNotMet", "InvalidBlobType", "InvalidRange"} {
		if refusedWith(err, code) {
			return ErrChanged
		}
	}
	return err
}

// Read returns a range of at most MaxReadBytes, which has passed the source's checksum.
func (a *Account) Read(ctx context.Context, b *Blob, within blob.Range) ([]byte, error) {
	r, span := b.Address.request(""), fmt.Sprintf("%d-%d", within.From, within.To-1)
	r.headers = []rest.Field{
		{Name: "If-Match", Value: `"` + b.Properties.ETag + `"`}, {Name: "x-ms-range", Value: "bytes=" + span},
		{Name: "x-ms-range-get-content-md5", Value: "true"},
	}
	var read answer
	err := a.do(ctx, r, func(got answer) error {
		read = got
		if int64(len(got.body)) != within.Len() || !strings.HasPrefix(got.header.Get("Content-Range"), "bytes "+span+"/") {
			return errors.New("the source sent another range than was asked for")
		}
		if sum := md5.Sum(got.body); got.header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
			return errors.New("what the source sent does not match its checksum")
		}
		return nil
	})
	return read.body, b.checkUnchanged(read.header, err)
}

// Block is a committed block. Its name is its ID in base64.
type Block struct {
	Name string
	Size int64
}

// Blocks returns those of a block blob. One that was put whole has none.
func (a *Account) Blocks(ctx context.Context, b *Blob) ([]Block, error) {
	r := b.Address.request("blocklist")
	r.query.Set("blocklisttype", "committed")
	list, header, err := getXML[struct {
		XMLName xml.Name `xml:"BlockList"`
		Blocks  []Block  `xml:"CommittedBlocks>Block"`
	}](ctx, a, r)
	if err == nil && len(list.Blocks) == 0 && header.Get("ETag") == "" { // Azure gives none then. The reads that follow demand it.
		return nil, nil
	}
	if err := b.checkUnchanged(header, err); err != nil {
		return nil, err
	}
	return list.Blocks, nil
}

// IsFile reports whether a blob answers to its name with a slash before it, as a Data Lake path does.
func (a *Account) IsFile(ctx context.Context, b *Blob) (bool, error) {
	if b.Properties.Type != "BlockBlob" || b.Address.Snapshot != "" || strings.HasPrefix(b.Address.Name, "/") { // No path starts so.
		return false, nil
	}
	for slashes := "/"; len(slashes) <= maxSlashes; slashes += "/" { // Another blob may have the name, and any number of slashes will do.
		etag, err := a.ETag(ctx, Address{Container: b.Address.Container, Name: slashes + b.Address.Name})
		if _, refused := errors.AsType[*Refusal](err); refused { // It takes no such name.
			return false, nil
		} else if etag == "" || etag == b.Properties.ETag {
			return etag != "", err
		}
	}
	return false, ErrChanged
}

// PageRanges returns the parts of a page blob that have been written. It joins those that touch.
func (a *Account) PageRanges(ctx context.Context, b *Blob) (written []blob.Range, err error) {
	r := b.Address.request("pagelist")
	r.query.Set("maxresults", "10000")
	for {
		list, header, err := getXML[struct {
			XMLName    xml.Name                     `xml:"PageList"`
			Ranges     []struct{ Start, End int64 } `xml:"PageRange"`
			NextMarker string
		}](ctx, a, r)
		if err := b.checkUnchanged(header, err); err != nil {
			return nil, err
		}
		for _, pages := range list.Ranges {
			if last := len(written) - 1; last >= 0 && written[last].To == pages.Start && pages.Start <= pages.End {
				written[last].To = pages.End + 1
			} else {
				written = append(written, blob.Range{From: pages.Start, To: pages.End + 1})
			}
		}
		if list.NextMarker == "" {
			return written, nil
		}
		r.query.Set("marker", list.NextMarker)
	}
}
