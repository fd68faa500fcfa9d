package table

import (
	"context"

	"strake/internal/object/table/entity"
	"strake/internal/partition"
	"strake/internal/wire"
)

// Load inserts or replaces entities of any partition keys, by one command. It stops before the first that it may not write, or that
// lies in another range than the first of all, and returns how many it has stored.
func (t Table) Load(ctx context.Context, entities []entity.Entity) (stored int, err error) {
	const framingBytes = 16
	size := 0
	for i := range entities {
		size += framingBytes + len(t.Prefix) + len(entities[i].PartitionKey) + len(entities[i].RowKey) + len(entities[i].Properties)
	}
	body, key := make([]byte, 0, size), []byte(nil)
	for i, e := range entities {
		key = t.appendKey(key[:0], e.PartitionKey, e.RowKey)
		if err := t.admitWrite(ctx, key); err != nil && i == 0 {
			return 0, err
		} else if err != nil {
			break
		}
		body = wire.AppendBytes(wire.AppendBytes(body, key), e.Properties)
	}
	reply, err := t.Executor.Execute(ctx, loadCommand, partition.Request{Key: t.appendKey(nil, entities[0].PartitionKey, nil), Body: body})
	if err != nil {
		return 0, err
	}
	r := wire.NewReader(reply)
	return int(r.Uint()), r.Err()
}

func runLoad(tx partition.Tx, request partition.Request) ([]byte, error) {
	var rowKeys, properties [][]byte
	for r := wire.NewReader(request.Body); r.Len() > 0; {
		key, encoded := r.Bytes(), r.Bytes()
		if r.Err() != nil {
			return nil, wire.ErrMalformed
		}
		if !tx.Bounds().Contains(key) {
			break
		}
		rowKeys, properties = append(rowKeys, key), append(properties, encoded)
	}
	tx.Lock(rowKeys...)
	value := entity.AppendHead(nil, entity.TicksOf(tx.Now()))
	for i, key := range rowKeys {
		value = append(value[:entity.HeadBytes], properties[i]...)
		tx.Put(key, partition.Row{Value: value})
	}
	return wire.AppendUint(nil, uint64(len(rowKeys))), nil
}
