package importer

import (
	"context"
	"iter"

	"strake/internal/object/catalog"
	"strake/internal/object/table"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition/keys"
)

// localTable is a table of this cluster's. Its methods persist.
type localTable struct {
	tables        *catalog.Catalog
	account, name string
}

func (l localTable) use(ctx context.Context, command func(context.Context, table.Table) error) error {
	return persist(ctx, func(ctx context.Context) error {
		return l.tables.With(ctx, l.account, l.name, func(place *catalog.Place) error { return command(ctx, table.At(place)) })
	})
}

func (l localTable) create(ctx context.Context) error {
	return persist(ctx, func(ctx context.Context) error {
		_, err := l.tables.Create(ctx, l.account, catalog.Entry{Name: l.name})
		return unless(catalog.Tables.Exists, err)
	})
}

func (l localTable) write(ctx context.Context, partitionKey []byte, change table.Change) error {
	return l.use(ctx, func(ctx context.Context, t table.Table) error {
		_, err := t.Write(ctx, partitionKey, change)
		return err
	})
}

// load stores the first of the entities, and those after it that lie in the same range.
func (l localTable) load(ctx context.Context, entities []entity.Entity) (stored int, err error) {
	err = l.use(ctx, func(ctx context.Context, t table.Table) (err error) {
		stored, err = t.Load(ctx, entities)
		return err
	})
	return stored, err
}

// get returns nil if there is no such entity.
func (l localTable) get(ctx context.Context, partitionKey, rowKey []byte) (e *entity.Entity, err error) {
	err = l.use(ctx, func(ctx context.Context, t table.Table) error {
		found, err := t.Get(ctx, partitionKey, rowKey, nil)
		if err == nil {
			e = &found.Entity
		}
		return unless(table.NotFound, err)
	})
	return e, err
}

// entities yields those whose PartitionKey has a prefix, in order.
func (l localTable) entities(ctx context.Context, prefix string) iter.Seq2[*entity.Entity, error] {
	return func(yield func(*entity.Entity, error) bool) {
		everything, _ := filter.Parse(nil) // The empty filter is valid.
		for within := keys.Prefixed([]byte(prefix)); ; {
			var page table.Page
			err := l.use(ctx, func(ctx context.Context, t table.Table) (err error) {
				page, err = t.Query(ctx, table.Query{Filter: everything, Within: within, Limit: table.MaxPageEntities})
				return err
			})
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range page.Entities {
				if !yield(&page.Entities[i], nil) {
					return
				}
			}
			if page.Next == nil {
				return
			}
			within.Start = page.Next
		}
	}
}
