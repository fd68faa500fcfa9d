package odata

import (
	"bytes"
	"encoding/base64"
	"errors"

	"strake/internal/object/table/entity"
	"strake/internal/partition/keys"
)

const escapedColon = "%3A"

// AppendETag appends the ETag of an entity with the given timestamp. Clients
// that are sent no metadata work it out in just this way.
func AppendETag(dst []byte, timestamp entity.Ticks) []byte {
	return append(timestamp.Append(append(dst, `W/"datetime'`...), escapedColon), `'"`...)
}

// ParseETag returns the timestamp in a weak ETag. For one that no entity could
// have, that is a time before any write.
func ParseETag(etag []byte) (entity.Ticks, error) {
	const weak = `W/"`
	if len(etag) <= len(weak) || !equalFold(etag[:len(weak)], weak) || etag[len(etag)-1] != '"' {
		return 0, errors.New("the value of If-Match is not a valid ETag")
	}
	const usualBytes = 64
	text := appendUnescaped(make([]byte, 0, usualBytes), etag[len(weak):len(etag)-1])
	text, opened := bytes.CutPrefix(text, []byte("datetime'"))
	text, closed := bytes.CutSuffix(text, []byte("'"))
	if timestamp, ok := entity.ParseTicks(text); ok && opened && closed {
		return timestamp, nil
	}
	return entity.MinTicks, nil
}

// A continuation token is its version and a key. It depends on nothing else, so
// any front-end can follow it, however the ranges have changed.
const tokenVersion = "1!"

var errToken = errors.New("the continuation token is not valid")

// AppendToken appends the continuation token for a key or a table's name.
func AppendToken(dst, key []byte) []byte {
	return base64.RawURLEncoding.AppendEncode(append(dst, tokenVersion...), key)
}

// ParseToken reverses AppendToken. No token at all stands for the empty key.
func ParseToken(token []byte) ([]byte, error) {
	encoded, versioned := bytes.CutPrefix(token, []byte(tokenVersion))
	key, err := base64.RawURLEncoding.AppendDecode(nil, encoded)
	if err != nil || !versioned && len(token) > 0 {
		return nil, errToken
	}
	return key, nil
}

// ParsePosition returns the position in a table that a pair of tokens stands for.
func ParsePosition(partitionToken, rowToken []byte) ([]byte, error) {
	partition, partitionErr := ParseToken(partitionToken)
	row, rowErr := ParseToken(rowToken)
	if partitionErr != nil || rowErr != nil || len(keys.Boundary(partition)) < len(partition) {
		return nil, errToken
	}
	return keys.AppendRow(partition, row), nil
}
