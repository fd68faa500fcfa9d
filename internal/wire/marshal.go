package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

const maxCollectionItems = 1 << 22

var decoding = func() cbor.DecMode {
	mode, err := cbor.DecOptions{
		MaxArrayElements: maxCollectionItems,
		MaxMapPairs:      maxCollectionItems,
		UTF8:             cbor.UTF8DecodeInvalid, // Keys are arbitrary bytes.
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

// Marshal encodes v as CBOR. A type that cannot be encoded is a bug.
func Marshal(v any) []byte {
	b, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("wire: cannot encode %T: %v", v, err))
	}
	return b
}

// Unmarshal decodes the output of Marshal into v, which keeps no part of b.
func Unmarshal(b []byte, v any) error {
	if err := decoding.Unmarshal(b, v); err != nil {
		return fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	return nil
}
