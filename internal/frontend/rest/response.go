package rest

import (
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"strake/internal/buffer"
)

// Response is what a handler fills in. Its zero value is an empty 200. If the
// handler returns an error, all that it has set is dropped.
type Response struct {
	Status int

	// Body starts empty, with room to append to. A body that is already in
	// memory goes to Send, so that it is neither copied nor reused.
	Body []byte

	headers []header
	values  []byte // The headers' values, end to end.

	whole    []byte
	recycled []byte
	download Download
	length   int64 // Of download, or of the body that a HEAD describes.
}

type header struct {
	name string
	end  int // Of its value in values, where the next one starts.
}

// SetHeader adds a header, whose name is sent as given. Each is set only once,
// and Content-Length never.
func (w *Response) SetHeader(name, value string) { w.add(name, append(w.values, value...)) }

// SetBytes is like SetHeader. It copies value.
func (w *Response) SetBytes(name string, value []byte) { w.add(name, append(w.values, value...)) }

// SetInt adds a header that holds a number.
func (w *Response) SetInt(name string, n int64) { w.add(name, strconv.AppendInt(w.values, n, 10)) }

// SetBool adds a header that holds true or false.
func (w *Response) SetBool(name string, b bool) { w.add(name, strconv.AppendBool(w.values, b)) }

// SetTime adds a header that holds an HTTP date.
func (w *Response) SetTime(name string, t time.Time) { w.add(name, AppendTime(w.values, t)) }

func (w *Response) add(name string, values []byte) {
	// A value may come from a URL, and must not be able to end its line.
	for i := len(w.values); i < len(values); i++ {
		if values[i] == '\r' || values[i] == '\n' {
			values[i] = ' '
		}
	}
	w.values, w.headers = values, append(w.headers, header{name, len(values)})
}

// DeleteHeader removes a header, so that it can be set again.
func (w *Response) DeleteHeader(name string) {
	old := Response{headers: w.headers, values: w.values}
	w.headers, w.values = nil, nil
	for other, value := range old.Headers() {
		if !strings.EqualFold(other, name) {
			w.SetBytes(other, value)
		}
	}
}

// Headers yields the headers that have been set so far.
func (w *Response) Headers() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		start := 0
		for _, h := range w.headers {
			if !yield(h.name, w.values[start:h.end]) {
				return
			}
			start = h.end
		}
	}
}

// Send makes body the response's body. It must not change afterwards.
func (w *Response) Send(body []byte) { w.whole = body }

// Recycle gives b to the buffer pool once the response has been sent.
func (w *Response) Recycle(b []byte) { w.recycled = b }

// Stream makes the body the length bytes that source writes after the handler has
// returned; the Request is still good then. If source fails, the connection is
// cut. It is closed in any case.
func (w *Response) Stream(length int64, source Download) { w.length, w.download = length, source }

// SetLength gives the Content-Length of the answer to a HEAD.
func (w *Response) SetLength(length int64) { w.length = length }

// AppendMessage appends the response as an HTTP message, for a part of a batch.
func (w *Response) AppendMessage(b []byte) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(w.status()), 10)
	b = append(append(append(b, ' '), http.StatusText(w.status())...), "\r\n"...)
	for name, value := range w.Headers() {
		b = append(append(append(append(b, name...), ": "...), value...), "\r\n"...)
	}
	body := w.content()
	if len(body) > 0 {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
	}
	return append(append(b, "\r\n"...), body...)
}

// Reset empties the response, keeping its memory.
func (w *Response) Reset() {
	if w.download != nil {
		w.download.Close()
	}
	buffer.Put(w.recycled)
	*w = Response{Body: w.Body[:0], headers: w.headers[:0], values: w.values[:0]}
}

func (w *Response) status() int {
	if w.Status == 0 {
		return http.StatusOK
	}
	return w.Status
}

func (w *Response) content() []byte {
	if w.whole != nil {
		return w.whole
	}
	return w.Body
}
