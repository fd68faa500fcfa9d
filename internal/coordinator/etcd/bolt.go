package etcd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// Etcd's database is a bbolt file: a B+tree of buckets, each a B+tree of keys.
// Bbolt's own reader trusts it, and one flipped bit in a page number can make that
// read stray memory, or never return. This one checks each step.
//
//	page:    number (8) | flags (2) | elements (2) | further pages (4) | elements...
//	branch:  key's offset (4) | key's length (4) | child page (8)
//	leaf:    flags (4) | key's offset (4) | key's length (4) | value's length (4)
//	bucket:  root page (8) | sequence (8) | its one page, if root is 0
//	meta:    magic (4) | format (4) | page size (4) | flags (4) | bucket (16) |
//	         free list (8) | pages (8) | transaction (8) | checksum (8)
const (
	boltFormat   = 2
	headerBytes  = 16 // Of a page, an element and a bucket alike.
	metaBytes    = 64
	branchFlags  = 1
	leafFlags    = 2
	maxTreeDepth = 32

	// Where the fields lie.
	pageFlagsAt, pageElementsAt, pageFurtherAt        = 8, 10, 12
	branchKeyOffsetAt, branchChildAt                  = 0, 8
	leafKeyOffsetAt, leafKeyBytesAt, leafValueBytesAt = 4, 8, 12
	metaFormatAt, metaPageBytesAt, metaBucketAt       = 4, 8, 16
	metaPagesAt, metaTransactionAt, metaChecksumAt    = 40, 48, 56
)

var native = binary.NativeEndian

// boltFile reads a database that nothing is writing. It panics on a length that
// reaches outside its page.
type boltFile struct {
	file      io.ReaderAt
	pageBytes int64
	pages     uint64
	root      []byte // The bucket of buckets.
}

// openBolt uses the later of the two meta pages. If either is bad, the other may
// describe an earlier state, which the log then brings up to date.
func openBolt(file io.ReaderAt) (*boltFile, error) {
	b := &boltFile{file: file}
	var latest uint64
	for _, offset := range []int{0, os.Getpagesize()} {
		meta := make([]byte, metaBytes)
		if _, err := file.ReadAt(meta, int64(offset+headerBytes)); err != nil {
			return nil, err
		}
		checksum := fnv.New64a()
		checksum.Write(meta[:metaChecksumAt])
		sound := checksum.Sum64() == native.Uint64(meta[metaChecksumAt:]) && native.Uint32(meta[metaFormatAt:]) == boltFormat
		if transaction := native.Uint64(meta[metaTransactionAt:]); sound && (b.root == nil || transaction > latest) {
			latest = transaction
			b.pageBytes = int64(native.Uint32(meta[metaPageBytesAt:]))
			b.pages = native.Uint64(meta[metaPagesAt:])
			b.root = meta[metaBucketAt:][:headerBytes]
		}
	}
	if b.root == nil {
		return nil, errors.New("neither meta page is sound")
	}
	return b, nil
}

// each visits the keys of the bucket with that name, in order.
func (b *boltFile) each(name []byte, visit func(key, value []byte) error) error {
	var bucket []byte
	err := b.walkBucket(b.root, func(key, value []byte) error {
		if string(key) == string(name) {
			bucket = value
		}
		return nil
	})
	if err != nil || bucket == nil {
		return errors.Join(err, fmt.Errorf("the bucket %q is missing", name))
	}
	return b.walkBucket(bucket, visit)
}

func (b *boltFile) walkBucket(bucket []byte, visit func(key, value []byte) error) error {
	var previous []byte
	inOrder := func(key, value []byte) error { // This also ends a walk that meets a page twice.
		if string(key) <= string(previous) {
			return errors.New("keys are out of order")
		}
		previous = key
		return visit(key, value)
	}
	if root := native.Uint64(bucket); root != 0 {
		return b.walkPage(root, 0, inOrder)
	}
	return walkLeaf(bucket[headerBytes:], inOrder)
}

func (b *boltFile) walkPage(number uint64, depth int, visit func(key, value []byte) error) error {
	page, err := b.readPage(number, 1)
	if err != nil {
		return err
	}
	if further := native.Uint32(page[pageFurtherAt:]); further > 0 {
		if page, err = b.readPage(number, 1+uint64(further)); err != nil {
			return err
		}
	}
	switch flags := native.Uint16(page[pageFlagsAt:]); {
	case depth > 0 && countElements(page) == 0:
		return fmt.Errorf("page %d is empty", number)
	case flags == leafFlags:
		return walkLeaf(page, visit)
	case flags != branchFlags || depth > maxTreeDepth:
		return fmt.Errorf("page %d is no part of a tree", number)
	}
	if err := checkCount(page, branchKeyOffsetAt); err != nil {
		return err
	}
	for i := range countElements(page) {
		if err := b.walkPage(native.Uint64(elementOf(page, i)[branchChildAt:]), depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

func (b *boltFile) readPage(number, count uint64) ([]byte, error) {
	if number >= b.pages || count > b.pages-number {
		return nil, fmt.Errorf("page %d lies outside the file", number)
	}
	page := make([]byte, int64(count)*b.pageBytes)
	if _, err := b.file.ReadAt(page, int64(number)*b.pageBytes); err != nil {
		return nil, err
	}
	if native.Uint64(page) != number {
		return nil, fmt.Errorf("page %d bears another number", number)
	}
	return page, nil
}

func walkLeaf(page []byte, visit func(key, value []byte) error) error {
	if err := checkCount(page, leafKeyOffsetAt); err != nil {
		return err
	}
	for i := range countElements(page) {
		element := elementOf(page, i)
		both := element[native.Uint32(element[leafKeyOffsetAt:]):]
		keyBytes, valueBytes := native.Uint32(element[leafKeyBytesAt:]), native.Uint32(element[leafValueBytesAt:])
		if err := visit(both[:keyBytes], both[keyBytes:][:valueBytes]); err != nil {
			return err
		}
	}
	return nil
}

// checkCount relies on the first key lying right behind the last element.
func checkCount(page []byte, keyOffsetAt int) error {
	if count := countElements(page); count > 0 && int(native.Uint32(elementOf(page, 0)[keyOffsetAt:])) != count*headerBytes {
		return errors.New("a page miscounts its elements")
	}
	return nil
}

func countElements(page []byte) int { return int(native.Uint16(page[pageElementsAt:])) }

// elementOf returns the page from its ith element on.
func elementOf(page []byte, i int) []byte { return page[headerBytes*(1+i):] }
