package account

import (
	"context"

	"strake/internal/format"
	"strake/internal/partition"
)

// Limit is what an account may hold, as in Account. Package quota enforces it.
type Limit struct {
	Quota         int64
	Full, Deleted bool
}

// Limits has that of every account that has a row.
func (s Snapshot) Limits() map[string]Limit {
	limits := map[string]Limit{}
	for _, r := range s.records {
		limits[r.Name] = Limit{Quota: r.Quota, Full: r.Full, Deleted: r.Deleted != 0}
	}
	return limits
}

// IsShared reports whether there is an account besides the cluster's own, which has no row before format 9.
func (s Snapshot) IsShared() bool {
	accounts := len(s.Accounts(nil))
	return accounts > 1 || accounts == 1 && s.Format() < format.V9
}

// MarkFull sets an account's Full, unless another has changed the rows since the snapshot. One without a row is a configured one.
func (s *Snapshot) MarkFull(ctx context.Context, executor partition.Executor, name string, full bool) error {
	r, found := s.find(name)
	r.Name, r.Amends, r.Full = name, r.Amends || !found, full
	err := s.store(ctx, executor, r)
	if err == nil {
		s.Version++
	}
	return err
}

// HomeKey lies in the range that has the accounts' rows.
func HomeKey() []byte { return rowKey(versionRow) }
