package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"strake/internal/buffer"
	"strake/internal/rpc"
)

// A file is a row of segments, all full but the last, so that any byte can be found by arithmetic.
// Each is sealed with AES-256-GCM, which also covers its number and the file's length.
//
//	nonce (12) | content | tag (16)
const (
	segmentBytes  = 64 << 10
	overheadBytes = 12 + 16
	sealedBytes   = segmentBytes + overheadBytes
)

func storedBytes(plain int64) int64 { return plain + (plain+segmentBytes-1)/segmentBytes*overheadBytes }

func plainBytes(stored int64) int64 { return stored - (stored+sealedBytes-1)/sealedBytes*overheadBytes }

func (a *Archive) cipher(name string) cipher.AEAD {
	block, _ := aes.NewCipher(a.key(name)) // These fail only for a key or a cipher of another kind.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func segmentLabel(number, fileBytes int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(number)), uint64(fileBytes))
}

// sealer reads as a file is stored.
type sealer struct {
	aead            cipher.AEAD
	content         io.Reader
	fileBytes, next int64
	plain           [segmentBytes]byte
	sealed          [sealedBytes]byte
	unread          []byte
}

func (s *sealer) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		left := s.fileBytes - s.next*segmentBytes
		if left <= 0 {
			return 0, io.EOF
		}
		plain := s.plain[:min(left, segmentBytes)]
		if _, err := io.ReadFull(s.content, plain); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, io.ErrShortWrite // Either of those could be taken for the file's proper end.
		} else if err != nil {
			return 0, err
		}
		s.unread = s.aead.Seal(s.sealed[:0], nil, plain, segmentLabel(s.next, s.fileBytes))
		s.next++
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (a *Archive) write(ctx context.Context, name string, fileBytes int64, content io.Reader) error {
	return a.place.Put(ctx, name, &sealer{aead: a.cipher(name), content: content, fileBytes: fileBytes})
}

// read gives use the pieces of one stretch of a file, in order. Each is valid only during its call.
func (a *Archive) read(ctx context.Context, name string, fileBytes, offset, length int64, use func([]byte)) error {
	if length <= 0 || offset+length > fileBytes {
		return a.damage(name, "is too short")
	}
	first, end := offset/segmentBytes, (offset+length+segmentBytes-1)/segmentBytes
	file, err := a.place.Open(ctx, name, first*sealedBytes, min(end*sealedBytes, storedBytes(fileBytes))-first*sealedBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return a.damage(name, "is missing")
	} else if err != nil {
		return err
	}
	defer file.Close()
	aead, scratch := a.cipher(name), buffer.Get(sealedBytes+segmentBytes)
	defer buffer.Put(scratch)
	for number := first; number < end; number++ {
		start := number * segmentBytes
		sealed := scratch[:min(segmentBytes, fileBytes-start)+overheadBytes]
		if _, err := io.ReadFull(file, sealed); err != nil {
			return err
		}
		plain, err := aead.Open(scratch[sealedBytes:sealedBytes], nil, sealed, segmentLabel(number, fileBytes))
		if err != nil {
			return a.damage(name, "fails its checksum")
		}
		use(plain[max(0, offset-start):min(int64(len(plain)), offset+length-start)])
	}
	return nil
}

func (a *Archive) readAt(ctx context.Context, name string, fileBytes int64, dst []byte, offset int64) error {
	return a.read(ctx, name, fileBytes, offset, int64(len(dst)), func(piece []byte) { dst = dst[copy(dst, piece):] })
}

func (a *Archive) damage(name, how string) error {
	return rpc.Errorf(rpc.Corrupt, "the backup is damaged: %s in %s %s", name, a.place, how)
}
