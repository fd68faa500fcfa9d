package odata

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// base64Pairs holds the two characters for each twelve bits, the first in the low byte.
var base64Pairs = func() (pairs [1 << 12]uint16) {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	for i := range pairs {
		pairs[i] = uint16(alphabet[i>>6]) | uint16(alphabet[i&0x3f])<<8
	}
	return pairs
}()

// appendBase64 is base64.StdEncoding.AppendEncode, but takes six bytes at a step.
// Every read of a binary property pays for it.
func appendBase64(dst, data []byte) []byte {
	dst = slices.Grow(dst, base64.StdEncoding.EncodedLen(len(data)))
	room := dst[len(dst):cap(dst)]
	for ; len(data) >= 8 && len(room) >= 8; data, room = data[6:], room[8:] {
		word := binary.BigEndian.Uint64(data)
		binary.LittleEndian.PutUint64(room, uint64(base64Pairs[word>>52])|uint64(base64Pairs[word>>40&0xfff])<<16|
			uint64(base64Pairs[word>>28&0xfff])<<32|uint64(base64Pairs[word>>16&0xfff])<<48)
	}
	return base64.StdEncoding.AppendEncode(dst[:cap(dst)-len(room)], data)
}
