package httpd

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"strconv"
	"strings"
)

// This file finds where one HTTP/1.1 request ends and the next begins. It is
// strict, so that it cannot disagree about that with a proxy in front of it.

// MaxHeadBytes bounds a request's line and headers, also within a batch, and its trailers.
const MaxHeadBytes = 32 << 10

// Each lookup walks a request's headers, and each of them takes far more memory than it does bytes
// to send. Metadata may need many.
const maxHeaders = 2048

// Why a request cannot be served.
var (
	ErrMalformed   = errors.New("the request is not well-formed HTTP")
	ErrHeadTooLong = errors.New("the request's URL and headers are too long")
)

// readLines reads up to and including an empty line. It calls long, if that is set, as the lines grow beyond the reader's buffer.
// They are checked where they were read, and copied once if they arrived together.
func readLines(in *bufio.Reader, long func() error) (string, error) {
	var earlier []byte
	var line partialLine
	for {
		if _, err := in.Peek(1); err != nil {
			return "", err
		}
		part, _ := in.Peek(in.Buffered())
		n, ended, malformed := line.scan(part)
		_, _ = in.Discard(n) // They have just been seen, and stay where they are until the next read.
		if len(earlier)+n > MaxHeadBytes {
			return "", ErrHeadTooLong
		}
		if len(earlier)+n >= in.Size() && long != nil {
			if err := long(); err != nil {
				return "", err
			}
		}
		switch {
		case malformed:
			return "", ErrMalformed
		case !ended:
			earlier = append(earlier, part...)
		case earlier == nil:
			return string(part[:n]), nil
		default:
			return string(append(earlier, part[:n]...)), nil
		}
	}
}

// partialLine is as much of a line as has been scanned.
type partialLine struct {
	length int
	last   byte
}

// scan returns how much of b comes up to the end of an empty or malformed line, or all of it if there is none.
func (l *partialLine) scan(b []byte) (n int, ended, malformed bool) {
	for n < len(b) {
		text, end := b[n:], bytes.IndexByte(b[n:], '\n')
		if end >= 0 {
			text = text[:end]
		}
		n += len(text)
		if len(text) > 0 {
			l.length, l.last = l.length+len(text), text[len(text)-1]
		}
		if end < 0 {
			break
		}
		n++
		if l.length == 1 || l.last != '\r' {
			return n, true, l.last != '\r' // A proxy might not take a bare LF for the end of a line.
		}
		*l = partialLine{}
	}
	return n, false, false
}

// awaitRequest returns once a request has begun to arrive. Some clients follow a body with an empty line.
func awaitRequest(in *bufio.Reader) error {
	const maxBlankBytes = 4
	for range maxBlankBytes {
		next, err := in.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = in.Discard(1) // It has just been seen.
	}
	return nil
}

// requestLine is the first line of a request.
type requestLine struct {
	method, target string
	old            bool // HTTP/1.0.
}

// cutRequestLine divides a request's head into its first line and its headers.
func cutRequestLine(head string) (line requestLine, headers string, err error) {
	first, headers := cutAt(head, '\n')
	line.method, first = cutAt(strings.TrimSuffix(first, "\r"), ' ')
	line.target, first = cutAt(first, ' ')
	line.old = first == "HTTP/1.0"
	if !isWord(line.method) || !isWord(line.target) || !isVersionOne(first) || strings.IndexByte(headers, 0) >= 0 {
		return requestLine{}, "", ErrMalformed
	}
	return line, headers, nil
}

// isVersionOne accepts later minor versions too, which a server treats as the highest that it knows (RFC 9110, 2.5).
func isVersionOne(protocol string) bool {
	minor, found := strings.CutPrefix(protocol, "HTTP/1.")
	return found && len(minor) == 1 && '0' <= minor[0] && minor[0] <= '9'
}

// AppendHeaders parses the lines of a head that follow its first.
func AppendHeaders(headers []Field, block string) ([]Field, error) {
	for block != "" {
		var line string
		line, block = cutAt(block, '\n')
		line = strings.TrimSuffix(line, "\r")
		if line == "" {
			break
		}
		name, value := cutAt(line, ':')
		if len(name) == len(line) || !isWord(name) || strings.IndexByte(value, '\r') >= 0 {
			return headers, ErrMalformed
		}
		if len(headers) == maxHeaders {
			return headers, ErrHeadTooLong
		}
		headers = append(headers, Field{name, trimBlanks(value)})
	}
	return headers, nil
}

// cutAt is strings.Cut, which takes two more calls to find that its separator is one byte.
func cutAt(s string, separator byte) (before, after string) {
	if i := strings.IndexByte(s, separator); i >= 0 {
		return s[:i], s[i+1:]
	}
	return s, ""
}

func trimBlanks(s string) string {
	for s != "" && (s[0] == ' ' || s[0] == '\t') {
		s = s[1:]
	}
	for s != "" && (s[len(s)-1] == ' ' || s[len(s)-1] == '\t') {
		s = s[:len(s)-1]
	}
	return s
}

// SameName compares the names of headers. It ignores case, though they are usually sent as they are asked for.
func SameName(a, b string) bool { return len(a) == len(b) && (a == b || strings.EqualFold(a, b)) }

// isWord reports whether text is not empty, and has no blanks or control characters.
func isWord(text string) bool {
	for i := range len(text) {
		if text[i] <= ' ' || text[i] == 0x7f {
			return false
		}
	}
	return text != ""
}

// framing is what a request's headers say about its body and its connection.
type framing struct {
	length          int64 // -1 if the body is chunked.
	lengthless      bool  // Neither a length nor chunks are declared, so there is no body.
	expectsContinue bool  // The client sends no body until it has had a 100 Continue.
	persistence     persistence
}

// persistence is what becomes of a connection after a response.
type persistence uint8

const (
	staysOpen persistence = iota
	keptAlive             // It stays open, and an HTTP/1.0 client must be told so.
	closes
)

func frame(line requestLine, headers []Field) (f framing, err error) {
	var hosts, lengths int
	var asksToClose, asksToKeep bool
	for _, h := range headers {
		switch {
		case SameName(h.Name, "Host"):
			hosts++
		case SameName(h.Name, "Content-Length"):
			length, err := strconv.ParseUint(h.Value, 10, 63)
			if err != nil {
				return framing{}, ErrMalformed
			}
			f.length, lengths = int64(length), lengths+1
		case SameName(h.Name, "Transfer-Encoding"):
			if line.old || !strings.EqualFold(h.Value, "chunked") {
				return framing{}, ErrMalformed
			}
			f.length, lengths = -1, lengths+1
		case SameName(h.Name, "Expect"):
			f.expectsContinue = !line.old && strings.EqualFold(h.Value, "100-continue")
		case SameName(h.Name, "Connection"):
			for option := range strings.SplitSeq(h.Value, ",") {
				option = trimBlanks(option)
				asksToClose, asksToKeep = asksToClose || SameName(option, "close"), asksToKeep || SameName(option, "keep-alive")
			}
		}
	}
	if lengths > 1 || hosts > 1 || hosts == 0 && !line.old {
		return framing{}, ErrMalformed
	}
	f.lengthless = lengths == 0
	if asksToClose || line.old && !asksToKeep {
		f.persistence = closes
	} else if line.old {
		f.persistence = keptAlive
	}
	return f, nil
}

// chunkedBody ends in io.EOF once it has passed over the trailers too. It must not
// be read again after any other error, which may have left it within a line.
type chunkedBody struct {
	in     *bufio.Reader
	chunks io.Reader
}

func newChunkedBody(in *bufio.Reader) chunkedBody {
	return chunkedBody{in, httputil.NewChunkedReader(in)}
}

func (c chunkedBody) Read(b []byte) (int, error) {
	// Within a chunk, the reader returns only once b is full. The slowest client
	// that is tolerated must be able to fill it well within one deadline.
	const stepBytes = 8 * minBytesPerSecond
	n, err := c.chunks.Read(b[:min(len(b), stepBytes)])
	if err != io.EOF {
		return n, err
	}
	switch _, err := readLines(c.in, nil); err {
	case nil:
		return n, io.EOF
	case io.EOF:
		return n, io.ErrUnexpectedEOF
	default:
		return n, err
	}
}
