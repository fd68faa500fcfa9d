package table

import (
	"sync"

	"strake/internal/buffer"
	"strake/internal/frontend/auth"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/frontend/table/odata"
	"strake/internal/loop"
	"strake/internal/object/catalog"
	"strake/internal/object/table"
	"strake/internal/prefetch"
)

const (
	// maxBodyBytes bounds a request, a batch included.
	maxBodyBytes = 4 << 20

	// maxRecycledBytes is the largest request whose body and entities lie in recycled memory.
	maxRecycledBytes = 64 << 10
)

// call is one request being served, and a little memory that is kept between requests. Nothing
// counts that while the next request waits, so buffers for a body are borrowed when its turn has come.
type call struct {
	catalog *catalog.Catalog
	auth    *auth.Authorizer
	grant   auth.Grant
	w       *rest.Response
	r       *rest.Request

	encoder    odata.Encoder
	decoder    odata.Decoder
	body       []byte
	text       []byte // Only grows during a call, so slices of it stay good.
	scratch    []byte // Any function may overwrite it.
	operations []odata.Operation
	writes     []write
	changes    []table.Change
}

var calls = sync.Pool{New: func() any { return new(call) }}

func newCall(catalog *catalog.Catalog, authorizer *auth.Authorizer, grant auth.Grant, w *rest.Response, r *rest.Request) *call {
	c := calls.Get().(*call)
	c.catalog, c.auth, c.grant, c.w, c.r = catalog, authorizer, grant, w, r
	c.text = append(r.AppendEndpoint(c.text), '/')
	c.encoder = odata.Encoder{Root: c.text, Account: r.Account}
	loop.HandleOf(r.Context()).Uses(prefetch.Of(c))
	return c
}

func (c *call) release() {
	if c.r.ContentLength < 0 || c.r.ContentLength > maxRecycledBytes {
		return
	}
	buffer.Put(c.body)
	c.decoder.Reset()
	if c.r.ContentLength > httpd.SmallBodyBytes { // Its lists may have grown long.
		return
	}
	clear(c.operations)
	clear(c.writes)
	clear(c.changes)
	*c = call{
		decoder: c.decoder, text: c.text[:0], scratch: c.scratch,
		operations: c.operations[:0], writes: c.writes[:0], changes: c.changes[:0],
	}
	calls.Put(c)
}

// bytes returns a copy of s that lasts as long as the call.
func (c *call) bytes(s string) []byte {
	start := len(c.text)
	c.text = append(c.text, s...)
	return c.text[start:len(c.text):len(c.text)]
}

// readBody returns the request's body, which lasts as long as the call.
func (c *call) readBody() (_ []byte, err error) {
	if c.r.ContentLength > maxRecycledBytes {
		c.body, err = c.r.ReadBody(maxBodyBytes)
	} else {
		c.body, err = c.r.ReadBodyInto(buffer.Get, maxBodyBytes)
	}
	if err != nil {
		return nil, err
	}
	const copies = 3 // Its entities, their command, and the frame that carries that.
	if err := c.r.ReserveToForward(copies * len(c.body)); err != nil {
		return nil, err
	}
	c.decoder.Grow(len(c.body))
	return c.body, nil
}

// withTable runs use on the named table, and again if that turns out to have
// been deleted and created anew.
func (c *call) withTable(name string, use func(table.Table) error) error {
	return c.catalog.With(c.r.Context(), c.r.Account, name, func(place *catalog.Place) error { return use(table.At(place)) })
}

// sendJSON makes body, which was appended to the response's, the answer.
func (c *call) sendJSON(body []byte) {
	c.w.SetHeader("Content-Type", c.encoder.Level.ContentType())
	c.w.SetHeader("Cache-Control", "no-cache")
	c.w.Body = body
}
