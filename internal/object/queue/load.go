package queue

import (
	"bytes"
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// A restore writes a queue's rows in many commands, any of which it may repeat, so meanwhile the header
// does not count them truly. It is marked as loading, and nothing but a delete changes such a queue.

var (
	errLoading = rpc.Errorf(rpc.Busy, "the queue is being restored")

	endLoad = &partition.Command{Op: 0x3f, Name: "queue.end-load", Effect: partition.Deletes, Run: runEndLoad}
)

// AsLoading returns a row, of any kind, as a restore must write it.
func AsLoading(key []byte, row partition.Row) (partition.Row, error) {
	boundary, name := keys.Split(key)
	if len(name) != 1 || name[0] != headerRow || !bytes.HasPrefix(boundary[len(keys.Tenant(boundary)):], []byte(service)) {
		return row, nil
	}
	var h header
	err := h.parse(row)
	h.loading = true
	return partition.Row{Value: h.append(nil)}, err
}

// EndLoad puts a restored queue into service. Nothing may be able to load its rows any more.
func (c Client) EndLoad(ctx context.Context, name Name) error {
	_, err := c.run(ctx, endLoad, name, nil, nil)
	return err
}

func runEndLoad(tx partition.Tx, request partition.Request) ([]byte, error) {
	q, exists, err := open(tx, request.Key, partition.Deletes)
	defer q.close()
	if err == nil && exists && q.loading {
		q.loading = false
		// The expiry only brings the collector back, for the messages that it has had to pass over.
		tx.Put(q.rowKey(headerRow), partition.Row{Value: q.header.append(nil), ExpiresAt: tx.Now()})
	}
	return nil, err
}
