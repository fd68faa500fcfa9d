package blob

import (
	"net/http"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

func (c *call) setProperties() error {
	const actionHeader, sequenceHeader = "x-ms-sequence-number-action", "x-ms-blob-sequence-number"
	revision := &blob.Revision{Conditions: c.writeConditions(), Headers: c.blobHeaders(), Size: c.pageBlobSize()}
	sequence := c.number(sequenceHeader)
	action := blob.SequenceAction(c.choice(actionHeader, string(blob.SequenceMax), string(blob.SequenceUpdate), string(blob.SequenceIncrement)))
	switch {
	case action == blob.SequenceMax || action == blob.SequenceUpdate:
		c.required(sequenceHeader)
	case sequence.Set && action == "":
		c.required(actionHeader)
	case sequence.Set:
		c.rejectHeader(sequenceHeader)
	}
	if c.invalid != nil {
		return c.invalid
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
	metadata, k := c.metadata(), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	receipt, err := c.ref.SetMetadata(c.r.Context(), metadata, k)
	c.w.SetBool("x-ms-request-server-encrypted", false)
	return c.answer(http.StatusOK, receipt, err)
}

func (c *call) setTier() error {
	c.required("x-ms-access-tier")
	snapshot, tier, k := c.snapshot("snapshot"), c.tier(), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	previous, err := c.ref.SetTier(c.r.Context(), snapshot, tier, k)
	if previous == blob.Archive && tier != blob.Archive {
		c.w.Status = http.StatusAccepted // As for a rehydration, though this one is already over.
	}
	return err
}

func (c *call) snapshotBlob() error {
	metadata, k := c.metadata(), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	receipt, err := c.ref.Snapshot(c.r.Context(), metadata, k)
	c.w.SetBytes("x-ms-snapshot", rest.AppendISOTime(nil, receipt.Snapshot.Time()))
	c.w.SetBool("x-ms-request-server-encrypted", false)
	return c.answer(http.StatusCreated, receipt, err)
}
