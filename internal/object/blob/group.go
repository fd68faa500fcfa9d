package blob

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	// The bounds of a group. A command whose request or reply is longer than maxGroupedBytes goes alone.
	maxGroupCommands = 256
	maxGroupedBytes  = 4 << 10

	// groupsInFlight is how many groups of one command are sent before others wait, and so gather.
	groupsInFlight = 6
)

// Grouper lets the commands of a directory's rename or delete, or of a rule's step, share their trips to an owner, and their log records. The owner
// runs each as it would alone. If any is refused it applies none, and each is then sent alone, so a caller cannot tell the difference.
// All callers must serve one request, since a group is sent with the context of any of them.
type Grouper struct {
	mu     sync.Mutex
	queues map[groupKind]*groupQueue
}

type groupKind struct {
	place   *catalog.Place
	command *partition.Command // The one for a group.
}

type groupQueue struct {
	inFlight int
	waiting  []*groupMember
}

type groupMember struct {
	request partition.Request
	outcome chan groupOutcome
}

// groupOutcome is a member's answer, unless it is to go alone or to send a group.
type groupOutcome struct {
	reply []byte
	err   error
	alone bool
	leads []*groupMember
}

// execute may be called on nil.
func (g *Grouper) execute(ctx context.Context, place *catalog.Place, command *partition.Command, request partition.Request) ([]byte, error) {
	if g == nil || groupCommands[command] == nil || request.Size() > maxGroupedBytes {
		return place.Execute(ctx, command, request)
	}
	kind, member := groupKind{place, groupCommands[command]}, &groupMember{request, make(chan groupOutcome, 1)}
	g.change(kind, func(q *groupQueue) { q.waiting = append(q.waiting, member) })
	outcome := <-member.outcome
	if outcome.leads != nil {
		g.send(ctx, kind, outcome.leads)
		outcome = <-member.outcome
	}
	if outcome.alone {
		return place.Execute(ctx, command, request)
	}
	return outcome.reply, outcome.err
}

// change edits a queue, and then has its first member send a group, if one may go.
func (g *Grouper) change(kind groupKind, edit func(*groupQueue)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queues == nil {
		g.queues = map[groupKind]*groupQueue{}
	}
	if g.queues[kind] == nil {
		g.queues[kind] = new(groupQueue)
	}
	q := g.queues[kind]
	edit(q)
	if n := min(len(q.waiting), maxGroupCommands); n > 0 && q.inFlight < groupsInFlight {
		q.waiting[0].outcome <- groupOutcome{leads: q.waiting[:n:n]}
		q.waiting, q.inFlight = q.waiting[n:], q.inFlight+1
	} else if q.inFlight == 0 {
		delete(g.queues, kind)
	}
}

// send gives every member its outcome. Each owner takes those that lie in its range.
func (g *Grouper) send(ctx context.Context, k groupKind, members []*groupMember) {
	var err error = rpc.Errorf(rpc.Unknown, "the sender of a group has failed")
	defer func() { // Even a panic must leave nobody waiting.
		for _, m := range members {
			m.outcome <- groupOutcome{err: err, alone: !isFailure(err)}
		}
		g.change(k, func(q *groupQueue) { q.inFlight-- })
	}()
	slices.SortFunc(members, func(a, b *groupMember) int { return bytes.Compare(a.request.Key, b.request.Key) })
	for len(members) > 0 {
		var args []byte
		for _, m := range members {
			args = wire.AppendBytes(wire.AppendBytes(args, m.request.Key), m.request.Args)
		}
		replies, sendErr := k.place.Execute(ctx, k.command, partition.Request{Key: members[0].request.Key, Args: args})
		if sendErr != nil {
			err = sendErr
			return
		}
		for r := wire.NewReader(replies); r.Len() > 0; members = members[1:] {
			members[0].outcome <- groupOutcome{reply: r.Bytes()}
		}
	}
}

var (
	lockGroupCommand    = defineGroup(0x7d, lockCommand)
	movableGroupCommand = defineGroup(0x7e, movableCommand)
	copyGroupCommand    = defineGroup(0x7f, copyCommand)
	deleteGroupCommand  = defineGroup(0xb0, deleteCommand)
	expireGroupCommand  = defineGroup(0xe9, deleteIdleCommand) // It needs format 9,
	coolGroupCommand    = defineGroup(0xee, coolCommand)       // as does this.

	groupCommands = map[*partition.Command]*partition.Command{
		lockCommand: lockGroupCommand, movableCommand: movableGroupCommand, copyCommand: copyGroupCommand, deleteCommand: deleteGroupCommand,
		deleteIdleCommand: expireGroupCommand, coolCommand: coolGroupCommand,
	}
)

var errGoAlone = refuse("NotForAGroup")

func defineGroup(op partition.Op, single *partition.Command) *partition.Command {
	group := *single
	group.Op, group.Name, group.Bulk, group.Long = op, single.Name+"-group", true, true
	group.Run = func(tx partition.Tx, request partition.Request) (replies []byte, err error) {
		members, err := membersIn(tx, request.Args)
		if err == nil && single.Effect != partition.Reads {
			err = prepareGroup(tx, single, members)
		}
		member := &memberTx{Tx: tx}
		for i := 0; i < len(members) && err == nil; i++ {
			member.written = 0
			var reply []byte
			reply, err = single.Run(member, members[i])
			if err == nil && (len(reply) > maxGroupedBytes || member.overdrawn()) {
				err = errGoAlone
			}
			replies = wire.AppendBytes(replies, reply)
		}
		if err != nil {
			return nil, err
		}
		return replies, nil
	}
	return &group
}

// membersIn returns the requests of a group that lie in the range.
func membersIn(tx partition.Tx, args []byte) (members []partition.Request, err error) {
	for r := wire.NewReader(args); r.Len() > 0; {
		member := partition.Request{Key: r.Bytes(), Args: r.Bytes()}
		switch {
		case r.Err() != nil:
			return nil, rpc.Errorf(rpc.Invalid, "a group of blob commands is malformed")
		case !tx.Bounds().Contains(member.Key):
			return members, nil
		case len(members) > 0 && bytes.Equal(member.Key, members[len(members)-1].Key): // The second would not see the first one's writes.
			return nil, errGoAlone
		}
		members = append(members, member)
	}
	return members, nil
}

// prepareGroup does for all the members what each would do before its first read.
func prepareGroup(tx partition.Tx, single *partition.Command, members []partition.Request) error {
	var names [][]byte
	var all copied
	for _, member := range members {
		names = append(names, member.Key)
		if single == copyCommand {
			var a copyArgs
			if _, err := begin(tx, member, &a); err != nil || a.carriedID != "" {
				return errGoAlone
			}
			all.pieces = append(append(all.pieces, a.pieces...), a.staged...)
		}
	}
	if err := newRows(tx, nil).adopt(&all); err != nil {
		return err
	}
	tx.Lock(names...)
	return nil
}

// memberTx is a member's view of its group's transaction. It holds the member to its share of what one command may write.
type memberTx struct {
	partition.Tx
	written int
	raised  partition.Guard
}

func (*memberTx) Lock(...[]byte)            {}
func (*memberTx) Adopt([]stream.Span) error { return nil }

// RaiseMinVersion may be called only once in a transaction. The members all note the same move.
func (t *memberTx) RaiseMinVersion(minVersion partition.Guard) {
	if minVersion != t.raised {
		t.raised = minVersion
		t.Tx.RaiseMinVersion(minVersion)
	}
}

func (t *memberTx) overdrawn() bool { return t.written > partition.MaxWriteBytes/2/maxGroupCommands }

func (t *memberTx) Put(key []byte, row partition.Row) {
	t.written += chargeFor(key, row)
	if !t.overdrawn() {
		t.Tx.Put(key, row)
	}
}

func (t *memberTx) Delete(key []byte) {
	t.written += chargeFor(key, partition.Row{})
	if !t.overdrawn() {
		t.Tx.Delete(key)
	}
}
