package blob

import (
	"context"
	"net/http"

	"github.com/google/uuid"

	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// maxVerifiedBytes is Azure's limit for a synchronous copy. A copy moves no data and a page blob may be
// terabytes of zeros, so without a limit a checksum would buy hours of work with one small request.
const maxVerifiedBytes = 256 << 20

func (in *parser) copiesTags() bool {
	copies := in.choice("x-ms-copy-source-tag-option", "COPY", "REPLACE") == "COPY"
	if copies {
		in.reject(in.grant.Allow(tagBlob, in.container))
		if in.r.Header("x-ms-tags") != "" {
			in.rejectHeader("x-ms-copy-source-tag-option")
		}
	}
	return copies
}

// inherit fills in what Put Blob From URL takes from its source.
func (in *parser) inherit(a *blob.Attributes, from *blob.Properties) error {
	if in.choice("x-ms-copy-source-blob-properties", "true", "false") != "false" {
		*a = in.attributes(from.Headers)
		if a.Metadata == nil {
			a.Metadata = from.Metadata
		}
	}
	if in.copiesTags() {
		a.Tags = from.Tags
	}
	return in.invalid
}

// copyBlob serves both Copy Blob and Copy Blob From URL. The new blob shares
// the bytes of the source if it can, and the copy is over when it is answered.
func (c *call) copyBlob() (err error) {
	const maxAttempts = 3 // Of a copy onto itself, which other writers may overtake.
	if err := c.r.RefuseHeaders("x-ms-source-range"); err != nil {
		return err
	}
	target, copier := blob.WithBaseline(c.ref), NewCopier()
	for range maxAttempts {
		c.ref = target
		if err = c.attemptCopy(copier); rest.CodeOf(err) != blob.Changed {
			break
		}
	}
	return err
}

// copyWishes are what a request for Copy Blob says of the new blob.
type copyWishes struct {
	conditions blob.Conditions
	chosen     blob.Attributes
	seal       string
	copiesTags bool
	sums       checksums
	origin     string
}

func (in *parser) copyWishes() *copyWishes {
	return &copyWishes{
		in.writeConditions(), in.attributes(blob.Headers{}), in.choice("x-ms-seal-blob", "true", "false"), in.copiesTags(),
		in.checksums("x-ms-source-content-md5", "x-ms-source-content-crc64"), withoutSignature(in.r.Header(sourceHeader)),
	}
}

// applyTo returns the properties of the copy, given those of its source.
func (w *copyWishes) applyTo(p blob.Properties) (blob.Properties, error) {
	switch {
	case p.Tier == blob.Archive && (w.chosen.Tier == "" || w.chosen.Tier == blob.Archive):
		return p, rest.Fail("BlobArchived", "")
	case p.Type != blob.BlockBlob && w.chosen.Tier != "":
		return p, rest.Fail("InvalidBlobTier", "Only block blobs have tiers.")
	}
	if w.chosen.Metadata != nil {
		p.Metadata = w.chosen.Metadata
	}
	if !w.copiesTags {
		p.Tags = w.chosen.Tags
	}
	if w.seal != "" && p.Type == blob.AppendBlob {
		p.Sealed = w.seal == "true"
	}
	p.Tier, p.Origin = w.chosen.Tier, blob.Origin{ID: uuid.NewString(), Source: w.origin}
	return p, nil
}

func (c *call) attemptCopy(copier *Copier) error {
	wishes := c.in.copyWishes()
	if !rest.FitsXML(wishes.origin) {
		return rest.InvalidHeader(sourceHeader, wishes.origin)
	}
	if outside, err := findOutside(c); err != nil {
		return err
	} else if outside != nil {
		return outside.copyWhole(wishes)
	}
	s, err := c.findSource(true)
	if err != nil {
		return err
	}
	content, err := s.locate(c.r.Context())
	if err != nil {
		return err
	}
	defer c.Hold(content)()
	c.relyOn(s, content)

	p, err := wishes.applyTo(content.Properties)
	if err != nil {
		return err
	}
	p.MarkAsFile(p.IsFile() && s.isAt(c.ref), c.Format) // A file that is restored from its own history stays one.
	if err := c.verifySource(s, content, &wishes.sums); err != nil {
		return err
	}
	var receipt blob.Receipt
	if !content.InParts {
		receipt, err = copier.Copy(c.r, c.Streams, c.ref, content.Pieces, func(to blob.Ref) (blob.Receipt, error) {
			return to.Copy(c.r.Context(), p, content.Pieces, wishes.conditions)
		})
	}
	if content.InParts || blob.NeedsSteps(c.ref, err) {
		receipt, err = copyInParts(c, copier, s, content, p, wishes.conditions)
	}
	if err != nil {
		return err
	}
	return answerCopy(c, &p, receipt)
}

func answerCopy(c *call, p *blob.Properties, receipt blob.Receipt) error {
	c.w.SetHeader("x-ms-copy-id", p.Origin.ID)
	c.w.SetHeader("x-ms-copy-status", "success")
	if c.in.flag("x-ms-requires-sync") {
		setDigest(c.w, "Content-MD5", p.ContentMD5)
	}
	return c.answer(http.StatusAccepted, receipt, nil)
}

// locate finds all of a copy's source, and fails with the codes that Copy Blob has.
func (s source) locate(ctx context.Context) (*blob.Content, error) {
	content, err := blob.ReadAnySize(blob.Range{}, func(within blob.Range) (*blob.Content, error) {
		return blob.LocatePart(ctx, s.ref, s.snapshot, within, s.conditions)
	})
	switch {
	case err == nil && content.InParts && !s.ref.Container.Format.AtLeast(format.V9):
		return nil, sourceFailure(errTooFragmented)
	case unmet(err) && s.conditions == blob.Conditions{IfTags: s.conditions.IfTags}:
		return nil, err
	case unmet(err):
		return nil, rest.Fail("SourceConditionNotMet", "")
	}
	return content, sourceFailure(err)
}

// verifySource reads the source through, if the client has said what it must sum to.
func (c *call) verifySource(s source, content *blob.Content, sums *checksums) error {
	if sums.wantMD5 == nil && sums.wantCRC64 == nil {
		return nil
	}
	if content.Range.Len() > maxVerifiedBytes {
		return &rest.Error{Code: "CannotVerifyCopySource", Status: http.StatusConflict, Detail: "A source's checksum is verified for at most 256 MiB."}
	}
	reader, err := c.open(s, content, 0)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := reader.WriteTo(sums); err != nil {
		return err
	}
	if !isSmall(content) {
		c.r.Renew()
	}
	return sums.verify()
}

func (c *call) abortCopy() error {
	c.in.required("x-ms-copy-action")
	if _, ok := parseGUID(c.r.Query("copyid")); !ok {
		c.in.reject(rest.InvalidQuery("copyid", c.r.Query("copyid")))
	}
	if _, err := c.stat(); err != nil {
		return err
	}
	return rest.Fail("NoPendingCopyOperation", "")
}
