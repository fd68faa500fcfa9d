package blob

import (
	"context"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Commands returns every blob command, for a partition server to run.
func Commands() []*partition.Command {
	return []*partition.Command{
		statCommand, readCommand, listCommand,
		putCommand, uploadCommand, abandonCommand, deleteCommand, deleteIdleCommand, advanceSweepCommand, undeleteCommand, purgeCommand,
		reviseCommand, setMetadataCommand, setTagsCommand, setTierCommand, leaseCommand,
		putBlockCommand, putBlockListCommand, blockListCommand, outlineCommand, assembleCommand, commitAssemblyCommand,
		appendCommand, sealCommand, planPackCommand, packCommand,
		appendToFileCommand, flushCommand, describeCommand, deletableCommand, notePartialCommand, isPartialCommand,
		putPagesCommand, pageRangesCommand,
		snapshotCommand, copyCommand, putCopyCommand, putPartedCopyCommand, noteAbsenceCommand, lockCommand, unlockCommand, unlockedCommand, movableCommand,
		receivePartCommand, commitTransferCommand, abortTransferCommand, importBlockCommand, importBlockListCommand,
		putRenameCommand, dropRenameCommand, dueRenamesCommand, takeRenameCommand, listRenamesCommand, restoreRenameCommand, suspendRenameCommand, crossedCommand, replaceableCommand, getRenameCommand, lockPastCommand, claimCommand, claimsCommand,
		deleteContainerCommand, setContainerMetadataCommand, setContainerAccessCommand, leaseContainerCommand,
		setLegalHoldCommand, setPolicyCommand, retainCommand, inspectCommand, completeImportCommand,
		checkCommand, beginBuildCommand, finishBuildCommand, findDeadCommand, turnCommand,
		lockGroupCommand, movableGroupCommand, copyGroupCommand, deleteGroupCommand, expireGroupCommand, coolCommand, coolGroupCommand, listDueCommand,
	}
}

// lockIfDue locks a row's blob. It returns nil unless the row may expire now.
func lockIfDue(tx partition.Tx, key []byte) (*rows, partition.Row, error) {
	b := newRows(tx, keys.Boundary(key))
	b.lock()
	row, found, err := tx.Get(key)
	if err != nil || !found || row.ExpiresAt.IsZero() || row.ExpiresAt.After(tx.RunTime()) {
		return nil, row, err
	}
	if loading, err := b.outwaitLoad(key); loading || err != nil {
		return nil, row, err
	}
	return b, row, nil
}

// Expire removes an abandoned upload or transfer, blocks that were never committed, or what has been soft-deleted for long enough.
func Expire(tx partition.Tx, key []byte) error {
	b, row, err := lockIfDue(tx, key)
	if b == nil {
		return err
	}
	switch _, name := keys.Split(key); name[0] {
	case departureRow: // See Departures.
	case stageRow:
		_, err = b.stages.dropStage()
	case intentLockRow, partialRow:
		b.delete(key)
	case sweepRow:
		_, err = advanceSweep(b)
	case uploadRow:
		err = b.uploads.dropUpload(key)
	case transferRow:
		err = b.dropTransfer(key)
	default:
		h := &head{key: key}
		if _, err = parseRow(row, h); err == nil {
			err = b.history().destroy(h)
		}
	}
	return err
}

// Ref names a blob, or one version of it.
type Ref struct {
	Container Container
	Name      string
	Version   Ticks // If not zero, only what may be done to a snapshot may be done.

	precondition precondition
	lockID       string
	carriedID    string
	delivery     string
	resumes      Ticks
	immutability Immutability
	tags         []Tag // See giving.

	formerLockID string
	neverWaits   bool
	renew        func() (context.Context, error) // See Renewing.
	baseline     *baseline                       // See WithBaseline.
}

// addressing is what a Ref adds to every command, ahead of its own arguments.
type addressing struct {
	version      Ticks
	protection   Protection
	precondition precondition
	lockID       string
}

func (a *addressing) code(c *codec) {
	number(c, &a.version)
	a.protection.code(c)
	a.precondition.code(c)
	text(c, &a.lockID)
}

// trailer follows a command's own arguments.
type trailer struct {
	delivery string // For the Origin of a blob that Put makes.
	resumes  Ticks  // See Ref.Resuming.

	policy       ContainerPolicy
	immutability Immutability // What the request asks for.
	capture      capture
	indexed      indexedTags
	baseline     string // See WithBaseline. It is left out if it is empty.
}

func (t *trailer) code(c *codec) {
	text(c, &t.delivery)
	number(c, &t.resumes)
	t.policy.code(c)
	t.immutability.code(c)
	t.capture.code(c)
	t.indexed.code(c)
	if t.baseline != "" || c.decoding && c.in.Len() > 0 {
		text(c, &t.baseline)
	}
}

// Locate returns the boundary of a blob's rows. Only its container need exist.
func Locate(ctx context.Context, executor partition.Executor, account, container, name string) ([]byte, error) {
	place, err := catalog.New(catalog.Containers, executor).Refresh(ctx, account, container)
	if err != nil {
		return nil, err
	}
	return keys.AppendEscaped(place.Prefix, name), nil
}

// execute gives up body, which may be recycled if the command succeeds.
func (r Ref) execute(ctx context.Context, command *partition.Command, args message, body []byte) ([]byte, error) {
	key := keys.AppendEscaped(make([]byte, 0, len(r.Name)), r.Name)
	tags := tagging{indexedTags: indexedTags{tags: r.tags}}
	encode := func(settings Settings, policy ContainerPolicy) []byte {
		c := codec{out: make([]byte, 0, usualMessageBytes)}
		(&addressing{r.Version, settings.Protection, r.precondition, r.lockID}).code(&c)
		args.code(&c)
		(&trailer{r.delivery, r.resumes, policy, r.immutability, r.Container.capture(settings.Watches), tags.indexedTags, r.baseline.demanded()}).code(&c)
		return c.out
	}
	send := func() ([]byte, error) {
		return r.Container.execute(ctx, command, partition.Request{Key: key, Body: body, Recycle: body}, &tags, encode)
	}
	if r.neverWaits {
		return send()
	}
	return awaitingLocks(ctx, send)
}

// RangeStart is catalog.Catalog.RangeStart for a blob.
func RangeStart(r Ref) []byte {
	return r.Container.Catalog.RangeStart(r.Container.Account, r.Container.Name, keys.AppendEscaped(nil, r.Name))
}

func (r Ref) call(ctx context.Context, command *partition.Command, args message, body []byte, reply message) error {
	answer, err := r.execute(ctx, command, args, body)
	if err != nil {
		return err
	}
	_, err = decode(answer, reply)
	return err
}

func (r Ref) write(ctx context.Context, command *partition.Command, args message, body []byte) (receipt Receipt, err error) {
	err = r.call(ctx, command, args, body, &receipt)
	return receipt, err
}

// pointer is satisfied by *T when that is a message.
type pointer[T any] interface {
	*T
	message
}

// define completes c with a Run that decodes arguments and encodes the reply.
// A run that writes must lock the blob.
func define[A, R any, PA pointer[A], PR pointer[R]](c partition.Command, run func(*rows, *A) (R, error)) *partition.Command {
	c.Run = func(tx partition.Tx, request partition.Request) ([]byte, error) {
		var args A
		b, err := begin(tx, request, PA(&args))
		if err != nil {
			return nil, err
		}
		reply, err := run(b, &args)
		switch {
		case err != nil:
			return nil, err
		case b.tagGuard.refusal != nil:
			return nil, b.tagGuard.refusal
		case b.overdrawn():
			return nil, errTooFragmented
		}
		return encode(PR(&reply)), nil
	}
	return &c
}

func begin(tx partition.Tx, request partition.Request, args message) (*rows, error) {
	b := newRows(tx, keys.Boundary(request.Key))
	b.body = request.Body
	if len(request.Args) > partition.SmallRequestBytes { // Only a list of pieces or of blocks is so long.
		if err := tx.Reserve(pieceGrowth * len(request.Args)); err != nil {
			return nil, err
		}
	}
	c := codec{decoding: true, in: wire.NewReader(request.Args)}
	b.addressing.code(&c)
	args.code(&c)
	b.trailer.code(&c)
	if c.in.Err() != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a blob command's arguments are malformed")
	}
	return b, nil
}

// target picks a blob, or one of its snapshots, if conditions hold.
type target struct {
	Conditions
	snapshot Ticks
}

func (t *target) code(c *codec) {
	t.Conditions.code(c)
	number(c, &t.snapshot)
}
