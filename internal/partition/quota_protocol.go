package partition

import "strake/internal/rpc"

// WeighForQuota is Weigh for a caller that must know how far off the weights may be.
var WeighForQuota = rpc.Procedure[QuotaRequest, Weighing]{ID: 0x0468, Name: "range.weigh-for-quota"}

// QuotaRequest is the argument of WeighForQuota.
type QuotaRequest struct {
	Assignment Assignment `cbor:"Assignment"`
	Afresh     bool       `cbor:"Afresh"` // An old count is to be renewed, whatever that costs. The answer may not wait for it.
}

// Weighing is the result of WeighForQuota.
type Weighing struct {
	Weights        Weights `cbor:"Weights"`
	UncountedBytes int64   `cbor:"UncountedBytes"` // If the count of the blobs is old, the most that any weight may lack.
	Rows           Weights `cbor:"Rows,omitempty"` // The part of each weight that is not in blob extents.
}
