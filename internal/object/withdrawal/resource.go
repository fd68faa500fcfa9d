package withdrawal

import (
	"context"
	"errors"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/wire"
)

// Resource is a container, a table or a queue.
type Resource struct {
	Service string // As it appears in keys.
	Account string
	Name    string // In lower case.
}

var catalogs = map[string]catalog.Service{catalog.Containers.Name: catalog.Containers, catalog.Tables.Name: catalog.Tables}

func (r Resource) asQueue() queue.Name { return queue.Name{Account: r.Account, Queue: r.Name} }

// read returns the stored rules, and a time that is not before they were set. A resource that does not exist has none.
func (r Resource) read(ctx context.Context, executor partition.Executor) (access.Rules, base.Ticks, error) {
	if service, found := catalogs[r.Service]; found {
		entry, err := catalog.New(service, executor).Get(ctx, r.Account, r.Name)
		return entry.Access, base.TicksOf(entry.Modified), r.unlessMissing(err)
	}
	d, err := queue.Client{Executor: executor}.Inspect(ctx, r.asQueue())
	return d.Access, d.AccessSetAt, r.unlessMissing(err)
}

func (r Resource) narrow(ctx context.Context, executor partition.Executor, to access.Kept) error {
	if service, found := catalogs[r.Service]; found {
		return r.unlessMissing(catalog.New(service, executor).NarrowAccess(ctx, r.Account, r.Name, to))
	}
	return r.unlessMissing(queue.Client{Executor: executor}.NarrowAccess(ctx, r.asQueue(), to))
}

func (r Resource) unlessMissing(err error) error {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	if refused && (refusal.Code == catalogs[r.Service].NotFound || refusal.Code == "QueueNotFound") {
		return nil
	}
	return err
}

var readRangeCommand = &partition.Command{Op: 0xd7, Name: "withdrawal.read-range", Effect: partition.Reads, Run: runReadRange}

func runReadRange(tx partition.Tx, request partition.Request) ([]byte, error) {
	reply := wire.AppendUint(wire.AppendInt(nil, int64(base.TicksOf(tx.Now()))), tx.LeastVersion())
	account := string(request.Args)
	standing := tx.Standing(account)
	reply = wire.AppendUint(wire.AppendUint(wire.AppendUint(reply, uint64(standing.Term)), uint64(standing.Role)), tx.MinVersion(markScope(account)))
	return append(reply, tx.Bounds().End...), nil
}

// rangeState describes the range that has a resource's rules.
type rangeState struct {
	now   base.Ticks
	least uint64 // As partition.Tx.LeastVersion gives it.
	term  uint32
	role  partition.Role
	mark  base.Ticks // The highest that it has logged.
	end   []byte

	inDoubt bool // The roll call has not ended.
}

func (r Resource) readRange(ctx context.Context, executor partition.Executor) (rangeState, error) {
	home := r.asQueue().Boundary()
	if service, found := catalogs[r.Service]; found {
		home = service.RulesScope(r.Account, r.Name).Home
	}
	return readRangeAt(ctx, executor, r.Account, home)
}

func readRangeAt(ctx context.Context, executor partition.Executor, account string, key []byte) (rangeState, error) {
	reply, err := executor.Execute(ctx, readRangeCommand, partition.Request{Key: key, Args: []byte(account)})
	in := wire.NewReader(reply)
	return rangeState{base.Ticks(in.Int()), in.Uint(), uint32(in.Uint()), partition.Role(in.Uint()), base.Ticks(in.Uint()), in.Rest(), false}, err
}
