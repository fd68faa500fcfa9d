package blob

import (
	"context"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// Commands returns every blob command, for a partition server to run.
func Commands() []*partition.Command {
	return []*partition.Command{
		statCommand, readCommand, listCommand,
		putCommand, uploadCommand, abandonCommand, deleteCommand,
		reviseCommand, setMetadataCommand, setTagsCommand, setTierCommand, leaseCommand,
		putBlockCommand, putBlockListCommand, blockListCommand,
		appendCommand, sealCommand,
		flushCommand, describeCommand, deletableCommand,
		putPagesCommand, pageRangesCommand,
		snapshotCommand, copyCommand,
		deleteContainerCommand, setContainerMetadataCommand, setContainerAccessCommand, leaseContainerCommand,
	}
}

// Expire removes an abandoned upload, or blocks that were never committed.
func Expire(tx partition.Tx, key []byte) error {
	boundary, name := keys.Split(key)
	b := &rows{tx: tx, boundary: boundary}
	b.lock()
	row, found, err := tx.Get(key)
	if err != nil || !found || row.ExpiresAt.IsZero() || row.ExpiresAt.After(tx.Now()) {
		return err
	}
	if name[0] == stageRow {
		_, err = b.dropStage()
	} else {
		_, err = b.takeUpload(key)
	}
	return err
}

// Ref names a blob.
type Ref struct {
	Container Container
	Name      string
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
	return r.Container.execute(ctx, command, partition.Request{Key: key, Args: encode(args), Body: body, Recycle: body})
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
		case b.overdrawn():
			return nil, errTooFragmented
		}
		return encode(PR(&reply)), nil
	}
	return &c
}

func begin(tx partition.Tx, request partition.Request, args message) (*rows, error) {
	if _, err := decode(request.Args, args); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a blob command's arguments are malformed")
	}
	return &rows{tx: tx, boundary: keys.Boundary(request.Key), body: request.Body}, nil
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
