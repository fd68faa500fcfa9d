package rest

import (
	"bytes"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"strake/internal/buffer"
	"strake/internal/frontend/httpd"
)

// Response is what a handler fills in. Its zero value is an empty 200. If the
// handler returns an error, all that it has set is dropped.
type Response struct {
	Status int

	// Body starts empty, and Grow gives it room to append to. A body that is already in
	// memory goes to Send, so that it is neither copied nor reused.
	Body []byte

	code    string // Of a failure.
	headers []header
	lines   []byte // The headers, as they are sent.

	whole    []byte
	recycled []byte
	download Download
	length   int64 // Of download, or of the body that a HEAD describes.
}

// Download is a response's body that is produced while it is sent.
type Download interface {
	io.WriterTo
	io.Closer
}

type header struct {
	name     string
	from, to int // Where its value lies in lines.
}

// SetHeader adds a header, whose name is sent as given. Each is set only once,
// and Content-Length never.
func (w *Response) SetHeader(name, value string) {
	w.endText(name, append(w.beginLine(name), value...))
}

// SetBytes is like SetHeader. It copies value.
func (w *Response) SetBytes(name string, value []byte) {
	w.endText(name, append(w.beginLine(name), value...))
}

// SetInt adds a header that holds a number.
func (w *Response) SetInt(name string, n int64) {
	w.endLine(name, strconv.AppendInt(w.beginLine(name), n, 10))
}

// SetBool adds a header that holds true or false.
func (w *Response) SetBool(name string, b bool) {
	w.endLine(name, strconv.AppendBool(w.beginLine(name), b))
}

// SetTime adds a header that holds an HTTP date.
func (w *Response) SetTime(name string, t time.Time) {
	w.endLine(name, AppendTime(w.beginLine(name), t))
}

func (w *Response) beginLine(name string) []byte {
	if w.lines == nil {
		w.lines = buffer.Get(usualBytes)[:0]
	}
	return append(append(w.lines, name...), ": "...)
}

// endText is endLine for a value that may come from a URL, and must not be able to end its line.
func (w *Response) endText(name string, lines []byte) {
	value := lines[len(w.lines)+len(name):]
	for _, end := range [...]byte{'\r', '\n'} {
		for rest := value; bytes.IndexByte(rest, end) >= 0; {
			rest = rest[bytes.IndexByte(rest, end):]
			rest[0] = ' '
		}
	}
	w.endLine(name, lines)
}

// endLine takes what beginLine returned, with a value after it.
func (w *Response) endLine(name string, lines []byte) {
	from := len(w.lines) + len(name) + len(": ")
	w.lines, w.headers = append(lines, "\r\n"...), append(w.headers, header{name, from, len(lines)})
}

// DeleteHeader removes a header, so that it can be set again.
func (w *Response) DeleteHeader(name string) {
	old := Response{headers: w.headers, lines: w.lines}
	w.headers, w.lines = nil, nil
	for other, value := range old.Headers() {
		if !strings.EqualFold(other, name) {
			w.SetBytes(other, value)
		}
	}
}

// Headers yields the headers that have been set so far.
func (w *Response) Headers() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, h := range w.headers {
			if !yield(h.name, w.lines[h.from:h.to]) {
				return
			}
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

// Length is that of the body, or of the one that a HEAD describes.
func (w *Response) Length() int64 { return max(w.length, int64(len(w.content()))) }

// AppendMessage appends the response as an HTTP message, for a part of a batch.
func (w *Response) AppendMessage(b []byte) []byte {
	b = append(httpd.AppendStatusLine(b, w.status()), w.lines...)
	body := w.content()
	if len(body) > 0 {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
	}
	return append(append(b, "\r\n"...), body...)
}

// Grow makes room for n more bytes of Body, in recycled memory.
func (w *Response) Grow(n int) {
	if cap(w.Body)-len(w.Body) < n {
		w.Body = append(buffer.Get(max(len(w.Body)+n, usualBytes))[:0], w.Body...)
	}
}

// usualBytes holds the headers of most responses, or their bodies. Those are borrowed only once there is
// something to put in them, so that a request holds none while it waits for its owner.
const usualBytes = 2 << 10

// Reset empties the response for another request.
func (w *Response) Reset() {
	if w.download != nil {
		w.download.Close()
	}
	buffer.Put(w.recycled)
	buffer.Put(w.Body)
	buffer.Put(w.lines)
	*w = Response{headers: w.headers[:0]}
}

func (w *Response) answer() httpd.Answer {
	return httpd.Answer{Status: w.status(), Headers: w.lines, Body: w.content(), Download: w.download, Length: w.length}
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
