package client

import (
	"slices"

	"strake/internal/base"
	"strake/internal/stream"
)

// Encrypted reports whether every extent of the cluster was lately encrypted.
func (c *Client) Encrypted() bool { return c.encrypted.Load() }

// Outdate has Log.Roll and BlobWriter.Roll also replace the unused extents that have an earlier data key, or none.
func (s *Set) Outdate(below stream.KeyNumber) { base.Raise(&s.wantedKey, uint64(below)) }

// IsOutdated goes by the latest call of Outdate.
func (s *Set) IsOutdated(e stream.Extent) bool { return uint64(e.KeyNumber) < s.wantedKey.Load() }

// HasOutdated reports whether the set lists such an extent of that kind.
func (s *Set) HasOutdated(kind stream.Kind) bool {
	return slices.ContainsFunc(s.Extents(kind), s.IsOutdated)
}
