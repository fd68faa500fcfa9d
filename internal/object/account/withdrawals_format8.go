package account

import (
	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/wire"
)

// During an upgrade, front-ends of 0.8.0 send these around each change of access rules, and fail the change without an answer.
// They would share notes of what has been withdrawn. This build closes the accounts after a loss, so it keeps none.
var withdrawalCommands = []*partition.Command{
	{Op: 0xd4, Name: "withdrawal.add", Effect: partition.Deletes, Run: replyWithNothing},
	{Op: 0xd5, Name: "withdrawal.get", Effect: partition.Reads, Run: replyWithNothing},
	{Op: 0xd6, Name: "withdrawal.list", Effect: partition.Reads, Run: runListWithdrawals},
	{Op: 0xd7, Name: "withdrawal.read-range", Effect: partition.Reads, Run: runReadRange},
}

func replyWithNothing(partition.Tx, partition.Request) ([]byte, error) { return nil, nil }

// runListWithdrawals replies with the notes' version, the least version, and the empty field that ends the notes.
func runListWithdrawals(tx partition.Tx, _ partition.Request) ([]byte, error) {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(nil, tx.LeastVersion()), tx.LeastVersion()), ""), nil
}

func runReadRange(tx partition.Tx, request partition.Request) ([]byte, error) {
	name := string(request.Args)
	siteRole := tx.SiteRole(name)
	reply := wire.AppendUint(wire.AppendInt(nil, int64(base.TicksOf(tx.Now()))), tx.LeastVersion())
	reply = wire.AppendUint(wire.AppendUint(wire.AppendUint(reply, uint64(siteRole.Term)), uint64(siteRole.Role)), tx.MinVersions().Of("$noted/"+name))
	return append(reply, tx.Bounds().End...), nil
}
