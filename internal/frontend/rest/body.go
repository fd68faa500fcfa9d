package rest

import (
	"io"
	"strconv"
)

// Body returns the body as a stream. It ends in io.EOF only if all of it
// arrived; any other error is an *Error. What is left unread is discarded.
func (r *Request) Body() io.Reader { return r.body }

// ReadBody returns the whole body, in memory of its own, or refuses one that is
// longer than limit.
func (r *Request) ReadBody(limit int) ([]byte, error) { return r.ReadBodyInto(nil, limit) }

// ReadBodyInto is like ReadBody, but reuses room if the body fits there.
func (r *Request) ReadBodyInto(room []byte, limit int) ([]byte, error) {
	if r.ContentLength > int64(limit) {
		return nil, BodyTooLarge(int64(limit))
	}
	if r.ContentLength < 0 {
		return r.readChunkedBody(limit)
	}
	if r.ContentLength > smallBodyBytes && r.parent == nil {
		if err := r.Reserve(r.ContentLength); err != nil {
			return nil, err
		}
		defer r.Renew()
	}
	body := room[:min(int64(cap(room)), r.ContentLength)]
	if room == nil || int64(len(body)) < r.ContentLength {
		body = make([]byte, r.ContentLength)
	}
	if _, err := io.ReadFull(r.body, body); err != nil {
		return nil, err
	}
	return body, nil
}

func (r *Request) readChunkedBody(limit int) ([]byte, error) {
	if err := r.Reserve(int64(limit)); err != nil {
		return nil, err
	}
	defer r.Renew()
	body, err := io.ReadAll(io.LimitReader(r.body, int64(limit)+1))
	if err == nil && len(body) > limit {
		return nil, BodyTooLarge(int64(limit))
	}
	return body, err
}

// BodyTooLarge refuses a body that is longer than limit.
func BodyTooLarge(limit int64) error {
	return &Error{Code: "RequestBodyTooLarge", Fields: []Field{{"MaxLimit", strconv.FormatInt(limit, 10)}}}
}

// Reserve claims memory for the request's buffers until its response has been
// sent. It waits its turn for as long as Context allows. The memory is charged
// to the request's tenant, so the request must have been authenticated.
func (r *Request) Reserve(bytes int64) error {
	if r.parent != nil {
		return r.parent.Reserve(bytes)
	}
	if r.server.memory.acquire(r.ctx, r.tenant(), bytes) != nil {
		return errNoMemory
	}
	r.reserved += bytes
	return nil
}

var errNoMemory = Fail("ServerBusy", "Too many large transfers are under way.")

// Cover reserves, without waiting, the memory that w's body has grown to, and reports whether it could.
func (r *Request) Cover(w *Response) bool {
	lacking := int64(cap(w.content())) - r.reserved
	if len(w.content()) <= smallBodyBytes || lacking <= 0 {
		return true
	}
	if !r.server.memory.tryAcquire(r.tenant(), lacking) {
		return false
	}
	r.reserved += lacking
	return true
}

// tenant is who pays for the request. Callers without a credential are a tenant of their own, so that
// they cannot spend the share of the account whose public blobs they read.
func (r *Request) tenant() string {
	if r.Signed {
		return r.Account
	}
	return ""
}
