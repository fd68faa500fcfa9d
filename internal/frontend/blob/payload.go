package blob

import (
	"cmp"
	"io"
	"net/http"
	"time"

	"strake/internal/admission"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/rpc"
)

const (
	// chunksInFlight is how many of an upload's chunks travel while the next arrives.
	chunksInFlight = 2

	// unreservedBytes is the largest body that is too small to be worth accounting for.
	unreservedBytes = 16 << 10
)

// payload is the bytes that a write brings: its body, or part of another blob.
type payload struct {
	io.ReadCloser
	checksums
	length     int64
	structured bool
	whole      bool          // Its command takes it only as one chunk.
	source     *blob.Content // Nil for a body.
	outside    http.Header   // Of the answer that brings it from another host.
}

// openPayload starts on at most limit bytes, once all else in the request has
// been parsed and found valid. The caller closes the result.
func (c *call) openPayload(limit int64) (*payload, error) {
	var p *payload
	var err error
	if c.r.Header(sourceHeader) == "" {
		p, err = c.openBody()
	} else {
		p, err = c.openSource()
	}
	if err == nil && p.length > limit {
		p.Close()
		return nil, rest.BodyTooLarge(limit)
	}
	return p, err
}

func (c *call) openBody() (*payload, error) {
	p := &payload{checksums: c.in.checksums("Content-MD5", "x-ms-content-crc64"), length: c.r.ContentLength, structured: c.in.structured()}
	c.in.reject(c.r.RequireLength())
	if p.length < 0 {
		c.in.reject(rest.Fail("MissingContentLengthHeader", ""))
	}
	body := c.r.Body()
	if p.structured {
		c.in.required(structuredLengthHeader)
		p.length = c.in.number(structuredLengthHeader).Value
		body = newStructuredReader(body, c.r.ContentLength, p.length)
	}
	p.ReadCloser = io.NopCloser(body)
	return p, c.in.invalid
}

// checkEnd follows the last of the content, and checks the whole.
func (p *payload) checkEnd() error {
	if p.structured { // The last checksums follow the content.
		if _, err := io.Copy(io.Discard, p); err != nil {
			return err
		}
	}
	return p.verify()
}

// receiveBytes is the memory for a payload of that length whose chunks are all full.
func receiveBytes(length int64) int64 {
	if length <= unreservedBytes {
		return 0
	}
	return min(length, (chunksInFlight+1)*blob.ChunkBytes)
}

// receive takes in the whole payload and, if it is sound, has commit make it
// part of the blob. Otherwise nothing has changed.
func (c *call) receive(p *payload, commit func(blob.Body) error) error {
	if err := takeIn(c, p, commit); err != nil {
		return err
	}
	c.w.Status = http.StatusCreated
	c.w.SetBool("x-ms-request-server-encrypted", c.IsEncrypted())
	p.report(c.w)
	if p.structured {
		c.w.SetHeader(structuredHeader, structuredFormat)
	}
	return nil
}

// takeIn is receive without the answer.
func takeIn(c *call, p *payload, commit func(blob.Body) error) (err error) {
	if p.length > unreservedBytes {
		c.r.TakeTurnsInRange(blob.RangeStart(c.ref))
	}
	chunks := chunker{length: p.length}
	if p.length > maxWholeBytes && p.source == nil && !p.whole {
		if chunks.transfer, err = rest.BeginUpload(c.r, min(p.length, blob.ChunkBytes)); err != nil {
			return err
		}
		chunks.began = time.Now()
		defer func() { chunks.transfer.End(rpc.CodeOf(err) == rpc.Busy || rpc.CodeOf(err) == rpc.Unavailable) }()
	} else if err := c.r.Reserve(receiveBytes(p.length)); err != nil {
		return err
	}
	body, memory, err := c.upload(p, &chunks)
	defer memory.Release()
	if err == nil {
		chunks.forward(body.Uploaded, body.Last)
		err = c.finish(p, body, commit)
	}
	if err != nil && body.Uploaded > 0 {
		abandon(c.r, c.ref, body.UploadID)
	}
	return err
}

// upload reads a payload, and sends ahead all but its last chunk. The caller releases the memory of that one.
func (c *call) upload(p *payload, chunks *chunker) (body blob.Body, memory admission.Permit, err error) {
	var ahead *sender
	for err == nil {
		body.Last, memory, err = chunks.next(c, p, body.Uploaded)
		if err != nil || body.Len() == p.length {
			break
		}
		if ahead == nil {
			ahead = newSender(c, chunks)
		}
		err = ahead.send(body.Uploaded, body.Last, memory)
		body, memory = blob.Body{UploadID: ahead.uploadID, Uploaded: body.Len()}, admission.Permit{}
	}
	if ahead != nil {
		err = cmp.Or(ahead.group.Wait(), err)
	}
	return body, memory, err
}

// finish checks a payload that has been read, and commits it.
func (c *call) finish(p *payload, body blob.Body, commit func(blob.Body) error) error {
	if err := p.checkEnd(); err != nil {
		return err
	}
	if err := c.r.Recheck(); err != nil {
		return err
	}
	switch {
	case p.length <= unreservedBytes && c.r.ContentLength <= httpd.SmallBodyBytes: // A body so short came before the time limit began.
	case body.Uploaded == 0: // What is read of a long source, or of one outside, counts as arriving.
		c.r.RenewFromArrival()
	default:
		rest.StateOf(c.r.Renew()).Finishing = true
	}
	return commit(body)
}

// document returns a short body that describes a request, once its checksums have been verified.
func (c *call) document(limit int) ([]byte, checksums, error) {
	sums := c.in.checksums("Content-MD5", "x-ms-content-crc64")
	if c.in.invalid != nil {
		return nil, sums, c.in.invalid
	}
	document, err := c.r.ReadBody(limit)
	if err == nil {
		err = c.r.ReserveForXML(document)
	}
	if err != nil {
		return nil, sums, err
	}
	sums.add(document)
	return document, sums, sums.verify()
}
