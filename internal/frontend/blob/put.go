package blob

import (
	"bytes"
	"crypto/md5"
	"net/http"
	"strconv"
	"unicode/utf8"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// maxPutBytes is a little above Azure's 5,000 MiB.
const maxPutBytes = 5 << 30

// checkNewName keeps a blob from being made under a name that neither JSON nor an SDK's strings can hold.
func (c *call) checkNewName() {
	if !utf8.ValidString(c.ref.Name) {
		c.in.reject(rest.Fail("InvalidUri", "The blob's name is not UTF-8."))
	}
}

func (c *call) putOrCopyBlob() error {
	c.checkNewName()
	c.parseImmutability()
	if c.r.Header(sourceHeader) != "" && (c.r.Header("x-ms-blob-type") == "" || c.in.flag("x-ms-requires-sync")) {
		return c.copyBlob()
	}
	c.in.required("x-ms-blob-type")
	creation := &blob.Creation{Conditions: c.in.writeConditions(), Attributes: c.in.attributes(blob.Headers{
		ContentType: c.in.listable("Content-Type"), ContentEncoding: c.in.listable("Content-Encoding"),
		ContentLanguage: c.in.listable("Content-Language"), CacheControl: c.in.listable("Cache-Control"),
	})}
	switch c.in.choice("x-ms-blob-type", "BlockBlob", "AppendBlob", "PageBlob") {
	case "AppendBlob":
		creation.Type = blob.AppendBlob
	case "PageBlob":
		c.in.required("x-ms-blob-content-length")
		creation.Type, creation.Size = blob.PageBlob, c.in.pageBlobSize().Value
		creation.Sequence = c.in.number("x-ms-blob-sequence-number").Value
	default:
		return c.putBlockBlob(creation)
	}
	return c.putEmptyBlob(creation)
}

func (c *call) putBlockBlob(creation *blob.Creation) error {
	creation.Type = blob.BlockBlob
	stored := c.in.digest("x-ms-blob-content-md5", md5.Size)
	p, err := c.openPayload(maxPutBytes)
	if err != nil {
		return err
	}
	defer p.Close()
	if p.source != nil {
		if err := c.in.inherit(&creation.Attributes, &p.source.Properties); err != nil {
			return err
		}
	}
	p.md5 = md5.New()
	if stored != nil && p.source == nil { // It takes precedence over Content-MD5.
		p.wantMD5 = stored
	}
	return c.receive(p, func(body blob.Body) error {
		sum := p.md5.Sum(nil)
		if given := creation.Attributes.ContentMD5; given != nil && !bytes.Equal(given, sum) {
			return mismatch("Md5", given, sum)
		}
		creation.Body, creation.Attributes.ContentMD5 = body, sum
		receipt, err := c.ref.Put(c.r.Context(), creation)
		return c.answer(http.StatusCreated, receipt, err)
	})
}

// putEmptyBlob creates an append blob or a page blob.
func (c *call) putEmptyBlob(creation *blob.Creation) error {
	c.in.noBody()
	switch {
	case c.in.invalid != nil:
		return c.in.invalid
	case creation.Attributes.Tier != "":
		return rest.Fail("InvalidBlobTier", "Only block blobs have tiers.")
	case c.r.Header(sourceHeader) != "":
		return rest.InvalidHeader("x-ms-blob-type", creation.Type.String())
	}
	receipt, err := c.ref.Put(c.r.Context(), creation)
	c.w.SetBool("x-ms-request-server-encrypted", c.IsEncrypted())
	return c.answer(http.StatusCreated, receipt, err)
}

// noBody rejects a request that does not declare a length of zero.
func (in *parser) noBody() {
	in.reject(in.r.RequireLength())
	if in.r.ContentLength != 0 {
		in.reject(rest.InvalidHeader("Content-Length", strconv.FormatInt(in.r.ContentLength, 10)))
	}
}

// answer reports a write, unless it failed.
func (c *call) answer(status int, receipt blob.Receipt, err error) error {
	c.w.Status = status
	SetVersion(c.w, receipt.Modified)
	setVersionID(c.w, receipt.Version)
	return err
}

func (c *call) deleteBlob() error {
	c.in.reject(c.grant.Allow(auth.ToBlob(c.deleteNeed()), c.ref.Container.Name))
	d := &blob.Deletion{Conditions: c.in.writeConditions(), Snapshot: c.in.snapshot("snapshot"), OnTier: blob.Conditions{
		IfModifiedSince: c.in.date("x-ms-access-tier-if-modified-since"), IfUnmodifiedSince: c.in.date("x-ms-access-tier-if-unmodified-since"),
	}}
	switch c.in.choice("x-ms-delete-snapshots", "include", "only") {
	case "include":
		d.Sweep = blob.WithSnapshots
	case "only":
		d.Sweep = blob.OnlySnapshots
	}
	switch {
	case c.in.invalid != nil:
		return c.in.invalid
	case (d.Snapshot != 0 || c.ref.Version != 0) && d.Sweep != blob.BlobAlone:
		return rest.Fail("InvalidOperation", "A snapshot or a version has no snapshots to delete.")
	}
	c.w.Status = http.StatusAccepted
	if c.r.Query("deletetype") != "" {
		return c.purge(d.Snapshot, d.Conditions)
	}
	kept, err := c.ref.DeleteAndTell(c.r.Context(), d)
	c.w.SetBool("x-ms-delete-type-permanent", !kept)
	return err
}
