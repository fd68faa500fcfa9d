package account

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"strake/internal/object/catalog"
	"strake/internal/object/table/entity"
	"strake/internal/partition/clustertime"
)

// RowRule expires a table's entities.
type RowRule struct {
	Table string        `cbor:"Table"`
	Age   time.Duration `cbor:"Age"` // Since an entity was last written.

	// Offset is how far the calendar was ahead of run time when the rule was set. It is all
	// that format 7 stores of the cluster's Offsets.
	Offset time.Duration `cbor:"Offset"`
}

// SetRowRule replaces a table's rule or, for an age of zero, removes it. The old rule deletes nothing after the return.
func (g Registry) SetRowRule(ctx context.Context, name, tableName string, age time.Duration) (Account, error) {
	if err := g.Settle(ctx); err != nil {
		return Account{}, err
	}
	changed, err := g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.ownRecord(s, name)
		had := len(r.RowRules)
		r.RowRules = slices.DeleteFunc(slices.Clone(r.RowRules), func(old RowRule) bool { return strings.EqualFold(old.Table, tableName) })
		switch {
		case err != nil:
		case age <= 0 && len(r.RowRules) == had: // An earlier removal may have been stored, and then failed to be put in force.
			err = cmp.Or(g.enforce(ctx, name, catalog.Tables), fmt.Errorf("the account %s has no rule for the table %s", name, tableName))
		case age > 0:
			r.RowRules = append(r.RowRules, RowRule{Table: tableName, Age: age, Offset: s.Offset()})
		}
		return r, cmp.Or(err, RowRules.Check(len(r.RowRules)))
	})
	if err != nil {
		return Account{}, err
	}
	return changed, g.enforce(ctx, name, catalog.Tables)
}

// Cutoff is the timestamp below which entities are old enough by run time, by the calendar, and by most machines' clocks.
func (r RowRule) Cutoff(s Snapshot, account string) entity.Ticks {
	owner, _ := s.find(account)
	now := s.runTimeOf(owner)
	offset := s.offsetsOf(owner).LeastSince(now.Add(-r.Age).UnixNano())
	times := []time.Time{now.Add(offset), s.present, s.present.Add(s.uncertainty)}
	return entity.TicksOf(slices.MinFunc(times, time.Time.Compare).Add(-r.Age - clustertime.MaxLag)) // An entity may be so much younger than its timestamp.
}
