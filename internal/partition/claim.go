package partition

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/partition/credit"
	"strake/internal/partition/keys"
)

// Class says with which requests one of that size shares its credit.
func (c *Command) Class(requestBytes int) credit.Class {
	switch {
	case c.Effect != Reads:
		return credit.WriteClass(requestBytes)
	case c.Bulk || requestBytes > credit.SmallBytes:
		return credit.LongReads
	}
	return credit.Reads
}

// Claim says whose the request is, so that credit is shared fairly. All anonymous callers are one tenant.
func (r *Request) Claim(since, deadline time.Duration) credit.Claim {
	boundary := keys.Boundary(r.Key)
	claim := credit.Claim{Key: xxhash.Sum64(boundary), Size: r.Size(), Since: since, Deadline: deadline, Finishing: r.Finishing}
	if !r.Anonymous {
		claim.Tenant = xxhash.Sum64(keys.Tenant(boundary))
	}
	return claim
}
