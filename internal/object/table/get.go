package table

import (
	"context"

	"strake/internal/buffer"
	"strake/internal/object/table/entity"
	"strake/internal/partition"
	"strake/internal/wire"
)

var errNotFound = &partition.Refusal{Code: NotFound}

// Found is an entity, and the memory that its properties lie in.
type Found struct {
	entity.Entity
	reply []byte
}

// Recycle gives up that memory, after which the entity may not be used.
func (f *Found) Recycle() {
	buffer.Put(f.reply)
	*f = Found{}
}

// Get returns one entity, with the selected properties, or refuses with NotFound.
func (t Table) Get(ctx context.Context, partitionKey, rowKey []byte, selection entity.Selection) (Found, error) {
	key := t.appendKey(make([]byte, 0, len(t.Prefix)+len(partitionKey)+1+len(rowKey)), partitionKey, rowKey)
	value, err := t.Executor.Execute(ctx, getCommand, partition.Request{Key: key, Args: appendSelection(nil, selection)})
	if err != nil {
		return Found{}, err
	}
	e, err := entity.Decode(partitionKey, rowKey, value)
	return Found{e, value}, err
}

func runGet(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	selection := readSelection(&args)
	if err := args.Err(); err != nil {
		return nil, err
	}
	row, found, err := tx.Get(request.Key)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, errNotFound
	}
	stored, err := entity.Decode(nil, nil, row.Value)
	if err != nil {
		return nil, err
	}
	if len(selection) == 0 && len(row.Value) < partition.LongReplyBytes { // A longer reply would be recycled.
		return row.Value, nil
	}
	return appendSelected(buffer.Get(len(row.Value))[:0], &stored, selection), nil
}
