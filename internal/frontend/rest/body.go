package rest

import (
	"context"
	"errors"
	"io"
	"strconv"

	"strake/internal/admission"
	"strake/internal/frontend/httpd"
)

// Body returns the body as a stream. It ends in io.EOF only if all of it
// arrived; any other error is fit to be returned by a Handler. What is left unread is discarded.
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
	if r.ContentLength > httpd.SmallBodyBytes && r.parent == nil {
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
func (r *Request) Reserve(bytes int64) error { return r.exchange.Reserve(r.ctx, bytes) }

// ReserveAnswer claims memory for a response, or for what a body decodes to, before that is built. It waits its
// turn for as long as Context allows. A write calls it before it is applied, since nothing may refuse it afterwards.
func (r *Request) ReserveAnswer(bytes int) error {
	if r.exchange == nil {
		return nil
	}
	return r.exchange.Room().Reserve(r.ctx, bytes)
}

// Step returns Context for one step of a long request. The memory of its replies is held only until release is called.
func (r *Request) Step() (_ context.Context, release func()) {
	if r.exchange == nil {
		return r.ctx, func() {}
	}
	return r.exchange.RoomApart(r.ctx)
}

// Cover claims memory for a response's body of that size, which it holds however slowly the client reads.
// It does not wait, since what the body is made from is in memory already. A handler that has changed
// nothing returns its error, and is run again once there is room.
func (r *Request) Cover(bytes int) error {
	if r.exchange != nil && !r.exchange.Room().Cover(bytes) {
		return noRoom(bytes)
	}
	return nil
}

// Covering runs read, which changes nothing, and runs it again once there is room if Cover found none. It is for a
// request with a body, whose handler cannot be run twice. A crowd of those could otherwise all refuse each other.
func (r *Request) Covering(read func() error) error {
	const steps = 3 // A page of entities, its JSON and the copy of that may each find no room.
	err := read()
	for range steps {
		size, short := errors.AsType[noRoom](err)
		if !short {
			break
		}
		r.exchange.Room().Keep(0)
		if err = r.ReserveAnswer(int(size)); err == nil {
			err = read()
		}
	}
	return err
}

// noRoom is the size of a response for which there was no memory.
type noRoom int64

func (noRoom) Error() string { return "too many long responses are waiting to be read" }
func (noRoom) Unwrap() error { return admission.ErrOverloaded }
