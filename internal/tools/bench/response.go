package bench

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"

	"strake/internal/buffer"
)

// maxHeadBytes is also the size of the first read, which takes most answers whole.
const maxHeadBytes = 20 << 10

// maxBodyBytes is beyond any answer to a workload.
const maxBodyBytes = 4 * MaxBlobBytes

var errMalformed = errors.New("the answer is not HTTP/1.1")

// response is an answer, parsed where it was read. Its memory is recycled, and is taken only once the answer
// has come, so that it is the same few buffers that every request uses, and they stay in the processor's cache.
type response struct {
	status  int
	length  int // By its header, or -1.
	closes  bool
	headers []byte
	body    []byte

	first, large []byte // Recycled memory.
}

// read takes one answer, which has no body if it is to a HEAD.
func (r *response) read(from io.Reader, isToHead bool) error {
	r.release()
	r.first = buffer.Get(maxHeadBytes)
	have, end := 0, -1
	for end < 0 {
		if have == len(r.first) {
			return errMalformed
		}
		n, err := io.ReadAtLeast(from, r.first[have:], 1)
		if err != nil {
			return err
		}
		have += n
		if end, err = r.parseHead(r.first[:have]); err != nil {
			return err
		}
	}
	r.body = r.first[end:have]
	switch {
	case isToHead || r.status == http.StatusNoContent || r.status == http.StatusNotModified:
		return r.readBody(from, 0)
	case r.length < 0:
		return r.readUnmeasured(io.MultiReader(bytes.NewReader(r.first[:have]), from))
	}
	return r.readBody(from, r.length)
}

// parseHead returns where the body begins, or -1 if the head is not yet complete.
func (r *response) parseHead(b []byte) (end int, err error) {
	const statusAt, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	line, rest, complete := cutLine(b)
	if !complete {
		return -1, nil
	}
	if len(line) < statusEnd || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return 0, errMalformed
	}
	if r.status, err = strconv.Atoi(string(line[statusAt:statusEnd])); err != nil {
		return 0, errMalformed
	}
	r.length, r.closes = -1, line[statusAt-2] == '0'
	for headers := rest; ; {
		line, rest, complete = cutLine(rest)
		switch {
		case !complete:
			return -1, nil
		case len(line) == 0:
			r.headers = headers[:len(headers)-len(rest)]
			return len(b) - len(rest), nil
		case !r.noteHeader(line):
			return 0, errMalformed
		}
	}
}

func (r *response) noteHeader(line []byte) (wellFormed bool) {
	if value, is := valueOf(line, "Connection"); is {
		r.closes = bytes.EqualFold(value, []byte("close"))
	}
	if value, is := valueOf(line, "Content-Length"); is {
		length, err := strconv.Atoi(string(value))
		r.length = length
		return err == nil && 0 <= length && length <= maxBodyBytes
	}
	return bytes.IndexByte(line, ':') > 0
}

func cutLine(b []byte) (line, rest []byte, complete bool) {
	end := bytes.IndexByte(b, '\n')
	if end < 0 {
		return nil, nil, false
	}
	return bytes.TrimSuffix(b[:end], []byte{'\r'}), b[end+1:], true
}

func valueOf(line []byte, name string) (value []byte, is bool) {
	if len(line) <= len(name) || line[len(name)] != ':' || !bytes.EqualFold(line[:len(name)], []byte(name)) {
		return nil, false
	}
	return bytes.TrimSpace(line[len(name)+1:]), true
}

// readBody completes a body that began with the head. Nothing may follow it, since no other request has been sent.
func (r *response) readBody(from io.Reader, length int) (err error) {
	have := len(r.body)
	switch {
	case have > length:
		return errMalformed
	case length > cap(r.body):
		r.large = buffer.Get(length)
		r.body = r.large[:copy(r.large, r.body)]
	}
	r.body = r.body[:length]
	_, err = io.ReadFull(from, r.body[have:])
	return err
}

// readUnmeasured reads again an answer that comes in chunks, or ends with its connection.
func (r *response) readUnmeasured(whole io.Reader) error {
	parsed, err := http.ReadResponse(bufio.NewReader(whole), nil)
	if err != nil {
		return err
	}
	r.closes = parsed.Close
	r.body, err = io.ReadAll(parsed.Body)
	return err
}

// header returns the value of a header, or nil.
func (r *response) header(name string) []byte {
	for line, rest, more := cutLine(r.headers); more; line, rest, more = cutLine(rest) {
		if value, is := valueOf(line, name); is {
			return value
		}
	}
	return nil
}

// release gives up the answer.
func (r *response) release() {
	buffer.Put(r.first)
	buffer.Put(r.large)
	*r = response{}
}
