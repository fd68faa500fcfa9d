package load

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"

	"strake/internal/tools/chaos/history"
)

// headerBytes is a content's value and its size, from which all the rest follows.
const headerBytes = 12

// marker follows the header, where there is room. Both are whole groups of Base64.
const marker = "in-clear!"

// Markers are what a disk would hold of nearly every content, if that were not encrypted.
var Markers = [][]byte{[]byte(marker), base64.StdEncoding.AppendEncode(nil, []byte(marker))}

// content returns incompressible bytes that stand for value.
func content(value history.Value, size int) []byte {
	b := make([]byte, max(size, headerBytes))
	binary.BigEndian.PutUint64(b, uint64(value))
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)))
	var seed [32]byte
	copy(seed[:], b[:headerBytes])
	_, _ = rand.NewChaCha8(seed).Read(b[headerBytes:]) // It never fails.
	copy(b[headerBytes:], marker)
	return b
}

// identifyFirst returns the value that b begins with, and what follows that.
func identifyFirst(b []byte) (value history.Value, rest []byte) {
	if len(b) < headerBytes {
		return history.Garbled, nil
	}
	value, size := history.Value(binary.BigEndian.Uint64(b)), int(binary.BigEndian.Uint32(b[8:]))
	if size > len(b) || !bytes.Equal(b[:size], content(value, size)) {
		return history.Garbled, nil
	}
	return value, b[size:]
}

func identify(b []byte) history.Value {
	if value, rest := identifyFirst(b); len(rest) == 0 {
		return value
	}
	return history.Garbled
}

// text is content, for a row, a message or a blob's metadata.
func text(value history.Value, size int) string {
	return base64.StdEncoding.EncodeToString(content(value, size))
}

func identifyText(s *string) history.Value {
	if s == nil {
		return history.Garbled
	}
	b, err := base64.StdEncoding.DecodeString(*s)
	if err != nil {
		return history.Garbled
	}
	return identify(b)
}

// orZero reads a field of an answer. One that is missing then fails some check.
func orZero[T any](field *T) (value T) {
	if field != nil {
		value = *field
	}
	return value
}
