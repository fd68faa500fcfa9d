package stream

import "strake/internal/rpc"

// Sift asks the partition server beside a replica for what some appends of a shared log have for some keys. It is from format 10.
var Sift = rpc.Procedure[SiftRequest, Sifted]{ID: 0x0380, Name: "streams.sift", Lane: rpc.Bulk}

// Keys are those from Start up to End, which is empty if there is no bound. This layer only passes them on.
type Keys struct {
	Start []byte `cbor:"Start"`
	End   []byte `cbor:"End"`
}

// SiftRequest is the argument of Sift.
type SiftRequest struct {
	Extent Extent `cbor:"Extent"`
	Offset int64  `cbor:"Offset"` // Where an append begins.
	End    int64  `cbor:"End"`    // Where one ends that all three replicas have.
	Keys   Keys   `cbor:"Keys"`
	Bytes  int64  `cbor:"Bytes"` // About how long the answer may be.
}

// Sifted answers Sift.
type Sifted struct {
	Batches [][]byte `cbor:"Batches"` // In the log's own forms.
	Read    int64    `cbor:"Read"`    // The stored bytes of the appends that they stand for.
}
