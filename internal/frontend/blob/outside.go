package blob

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/blob"
)

// outsideSource is the source of a copy, at a host that the operator has listed for the account. That host does the authorizing.
type outsideSource struct {
	*call
	address  *url.URL
	withTags bool
	before   destinationState
}

// outsideVersion is the API version of a fetch. Tokens and tags need a recent one, and an emulator may not know the client's own.
const outsideVersion = "2020-10-02"

// findOutside returns nil if the source is to be looked for in this cluster.
func findOutside(c *call) (*outsideSource, error) {
	address, err := url.Parse(c.r.Header(sourceHeader))
	if err != nil || account.OriginOf(address) == "" || len(c.r.Header(sourceHeader)) > maxSourceURLBytes {
		return nil, nil
	}
	origin := account.OriginOf(address)
	if !c.Auth.MayCopyFrom(c.r.Account, origin) {
		if r, err := c.r.Source(c.r.Header(sourceHeader)); err == nil && rest.CodeOf(c.checkHost(r)) == "" {
			return nil, nil
		}
	}
	if err := c.Auth.Refresh(c.r.Context()); err != nil || !c.Auth.MayCopyFrom(c.r.Account, origin) { // The list may just have changed.
		return nil, err
	}
	o := &outsideSource{call: c, address: address, withTags: c.in.copiesTags()}
	c.in.conditionsIn(&sourceConditions)
	if token := c.r.Header(sourceTokenHeader); token != "" && !rest.HasPrefixFold(token, "Bearer ") {
		c.in.reject(errSourceToken)
	}
	if c.in.invalid != nil {
		return nil, c.in.invalid
	}
	o.before, err = o.destination()
	return o, err
}

// header holds all of the request's that goes to the source. The request's own credentials never do.
func (o *outsideSource) header() http.Header {
	header := http.Header{"X-Ms-Version": {outsideVersion}, "User-Agent": {"Strake"}}
	if token := o.r.Header(sourceTokenHeader); token != "" {
		header.Set("Authorization", token)
	}
	return header
}

// open starts on a range of the source. It passes the source's failures, and no others, through explain.
func (o *outsideSource) open(within blob.Range, sums checksums, explain func(error) error) (*payload, error) {
	p, err := o.fetchRange(within, sums)
	if err != nil {
		return nil, explain(err)
	}
	if err := o.relyIfOwnSource(p.outside); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (o *outsideSource) fetchRange(within blob.Range, sums checksums) (*payload, error) {
	header := o.header()
	from, to := &sourceConditions, &targetConditions
	for ours, theirs := range map[string]string{
		from.match: to.match, from.noneMatch: to.noneMatch, from.modifiedSince: to.modifiedSince,
		from.unmodifiedSince: to.unmodifiedSince, from.tags: to.tags, from.lease: to.lease,
	} {
		if value := o.r.ListHeader(ours); value != "" {
			header.Set(theirs, value)
		}
	}
	if within != (blob.Range{}) {
		header.Set("Range", o.r.Header("x-ms-source-range"))
	}
	tags, err := o.tags()
	if err != nil {
		return nil, err
	}
	f, err := o.fetch(o.address, header)
	if err != nil {
		return nil, err
	}
	p := &payload{ReadCloser: f, checksums: sums, length: f.ContentLength, source: new(blob.Content), outside: f.Header}
	p.source.Properties, err = propertiesIn(f.Header, tags)
	if err = cmp.Or(checkFetchedRange(f.Response, within), err); err != nil {
		f.Close()
		return nil, err
	}
	return p, nil
}

func (o *outsideSource) fetch(address *url.URL, header http.Header) (*fetched, error) {
	o.r.RenewFromArrival() // The bytes of an earlier fetch count as the request's.
	return fetch(o.fetchClient, o.r, address, header)
}

func (o *outsideSource) fetchComponent(query string) (*fetched, error) {
	address := *o.address
	address.RawQuery = strings.TrimSuffix(query+"&"+address.RawQuery, "&")
	return o.fetch(&address, o.header())
}

func (o *outsideSource) tags() ([]blob.Tag, error) {
	if !o.withTags {
		return nil, nil
	}
	f, err := o.fetchComponent("comp=tags")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	document, err := io.ReadAll(io.LimitReader(f, maxTagsDocumentBytes))
	if err != nil {
		return nil, err
	}
	return parseTagsDocument(document)
}

// checkFetchedRange refuses an answer that holds any other bytes than were asked for. A host may ignore a range.
func checkFetchedRange(answer *http.Response, asked blob.Range) error {
	var first, last, size int64
	_, err := fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	switch partial := answer.StatusCode == http.StatusPartialContent; {
	case answer.ContentLength < 0:
		return badSource("Its host has not said how long it is.")
	case !partial && (asked == blob.Range{} || asked.From == 0 && asked.To >= answer.ContentLength):
		return nil
	case partial && err == nil && first == asked.From && last+1 == min(asked.To, size) && last+1-first == answer.ContentLength && first <= last:
		return nil
	}
	return badSource("Its host has not sent the range that was asked for.")
}

// propertiesIn reads the headers of Get Blob, and refuses what no client could have stored. Any other server's file is a block blob.
func propertiesIn(header http.Header, tags []blob.Tag) (p blob.Properties, err error) {
	p.Type = cmp.Or(map[string]blob.Type{"AppendBlob": blob.AppendBlob, "PageBlob": blob.PageBlob}[header.Get("x-ms-blob-type")], blob.BlockBlob)
	p.Sealed = p.Type == blob.AppendBlob && header.Get("x-ms-blob-sealed") == "true"
	if sequence, err := strconv.ParseUint(header.Get("x-ms-blob-sequence-number"), 10, 63); err == nil && p.Type == blob.PageBlob {
		p.Sequence = int64(sequence)
	}
	p.Tags, p.Headers = tags, blob.Headers{
		ContentType: cmp.Or(header.Get("Content-Type"), DefaultContentType), ContentEncoding: header.Get("Content-Encoding"),
		ContentLanguage: header.Get("Content-Language"), ContentDisposition: header.Get("Content-Disposition"), CacheControl: header.Get("Cache-Control"),
	}
	if sum, err := base64.StdEncoding.DecodeString(header.Get("Content-MD5")); err == nil && len(sum) > 0 {
		p.ContentMD5 = sum
	}
	var metadata []rest.Field
	for name, values := range header { // A caseKeeper has spelled these names as the source did.
		if rest.HasPrefixFold(name, rest.MetadataPrefix) {
			metadata = append(metadata, rest.Field{Name: name[len(rest.MetadataPrefix):], Value: strings.Join(values, ",")})
		}
	}
	p.Metadata, err = rest.NewMetadata(metadata)
	return p, cmp.Or(err, CheckAttributes(&p.Attributes))
}

// copyWhole serves Copy Blob. As within the cluster, the copy is over when it is answered.
func (o *outsideSource) copyWhole(wishes *copyWishes) error {
	source, err := o.open(blob.Range{}, wishes.sums, func(err error) error {
		if unmet(err) {
			return rest.Fail("SourceConditionNotMet", "")
		}
		return sourceFailure(err)
	})
	if err != nil {
		return err
	}
	defer source.Close()
	p, err := wishes.applyTo(source.source.Properties)
	switch {
	case err != nil:
		return err
	case source.length > maxPutBytes:
		return &rest.Error{Code: "CannotVerifyCopySource", Status: http.StatusConflict, Detail: "Over 5 GiB must be copied from outside in blocks or pages."}
	case p.Type == blob.PageBlob && source.length%blob.PageBytes != 0:
		return badSource("It is a page blob, but not of whole pages.")
	}
	p.MarkAsFile(false, o.Format)
	parts, parted, err := o.partsOf(source)
	if err != nil {
		return sourceFailure(err)
	}
	var receipt blob.Receipt
	err = takeIn(o.call, source, func(body blob.Body) (err error) {
		if parted {
			receipt, err = blob.PutPartedCopy(o.r.Context(), o.ref, p, body, parts, wishes.conditions)
		} else {
			receipt, err = o.ref.PutCopy(o.r.Context(), p, body, wishes.conditions)
		}
		return err
	})
	if err != nil {
		return err
	}
	return answerCopy(o.call, &p, receipt)
}
