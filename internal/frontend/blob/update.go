package blob

import (
	"net/http"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

func (c *call) setProperties() error {
	const actionHeader, sequenceHeader = "x-ms-sequence-number-action", "x-ms-blob-sequence-number"
	revision := &blob.Revision{Conditions: c.in.writeConditions(), Headers: c.in.blobHeaders(), Size: c.in.pageBlobSize()}
	sequence := c.in.number(sequenceHeader)
	action := blob.SequenceAction(c.in.choice(actionHeader, string(blob.SequenceMax), string(blob.SequenceUpdate), string(blob.SequenceIncrement)))
	switch {
	case action == blob.SequenceMax || action == blob.SequenceUpdate:
		c.in.required(sequenceHeader)
	case sequence.Set && action == "":
		c.in.required(actionHeader)
	case sequence.Set:
		c.in.rejectHeader(sequenceHeader)
	}
	if c.in.invalid != nil {
		return c.in.invalid
	}
	revision.SequenceAction, revision.Sequence = action, sequence.Value

	// The headers are set all together, unless the request is only about a page blob's own properties.
	h := &revision.Headers
	aboutPages := revision.Size.Set || action != ""
	anyHeader := h.ContentMD5 != nil || h.ContentType+h.ContentEncoding+h.ContentLanguage+h.ContentDisposition+h.CacheControl != ""
	revision.SetHeaders = anyHeader || !aboutPages
	receipt, err := c.ref.Revise(c.r.Context(), revision)
	if receipt.Type == blob.PageBlob {
		c.w.SetInt(sequenceHeader, receipt.Sequence)
	}
	return c.answer(http.StatusOK, receipt, err)
}

func (c *call) setMetadata() error {
	metadata, k := c.in.metadata(), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	receipt, err := c.ref.SetMetadata(c.r.Context(), metadata, k)
	c.w.SetBool("x-ms-request-server-encrypted", c.IsEncrypted())
	return c.answer(http.StatusOK, receipt, err)
}

func (c *call) setTier() error {
	c.in.required("x-ms-access-tier")
	snapshot, tier, k := c.in.snapshot("snapshot"), c.in.tier(), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	previous, err := c.ref.SetTier(c.r.Context(), snapshot, tier, k)
	if previous == blob.Archive && tier != blob.Archive {
		c.w.Status = http.StatusAccepted // As for a rehydration, though this one is already over.
	}
	return err
}

func (c *call) snapshotBlob() error {
	metadata, k := c.in.metadata(), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	receipt, err := c.ref.Snapshot(c.r.Context(), metadata, k)
	c.w.SetBytes("x-ms-snapshot", rest.AppendISOTime(nil, receipt.Snapshot.Time()))
	c.w.SetBool("x-ms-request-server-encrypted", c.IsEncrypted())
	return c.answer(http.StatusCreated, receipt, err)
}
