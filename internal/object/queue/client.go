package queue

import (
	"context"
	"time"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Client runs the commands from a front-end. Where a queue or a message is
// missing, its methods fail with a *partition.Refusal that has Azure's code.
type Client struct{ Executor partition.Executor }

// Name is a queue's full name.
type Name struct{ Account, Queue string }

const service = "/queue/"

// Prefix starts the keys of all of an account's queues.
func Prefix(account string) []byte { return keys.AppendEscaped(nil, account+service) }

// maxArgsBytes is the room that a request leaves for its arguments.
const maxArgsBytes = 48

// request starts a request to the queue, with its key and its arguments in one allocation.
func (n Name) request() partition.Request {
	b := make([]byte, 0, len(n.Account)+len(service)+len(n.Queue)+maxArgsBytes)
	b = keys.AppendEscaped(append(keys.AppendEscaped(b, n.Account), service...), n.Queue)
	return partition.Request{Key: b[:len(b):len(b)], Args: b[len(b):]}
}

// Boundary is the queue's partition key.
func (n Name) Boundary() []byte { return n.request().Key }

func (c Client) run(ctx context.Context, command *partition.Command, name Name, args, body []byte) ([]byte, error) {
	request := name.request()
	request.Args, request.Body = append(request.Args, args...), body
	return c.Executor.Execute(ctx, command, request)
}

func appendDuration(b []byte, d time.Duration) []byte { return wire.AppendInt(b, int64(d/tick)) }

// Create makes a queue. If there is one already, it returns that one's metadata.
func (c Client) Create(ctx context.Context, name Name, metadata []byte) (created bool, existing []byte, err error) {
	reply, err := c.run(ctx, create, name, nil, metadata)
	r := wire.NewReader(reply)
	return r.Bool(), r.Rest(), err
}

// Describe returns a queue's properties, and how many messages it has, counting
// any that have expired and are yet to be collected.
func (c Client) Describe(ctx context.Context, name Name) (p Properties, messages int64, err error) {
	d, err := c.Inspect(ctx, name)
	return d.Properties, d.Messages, err
}

// Description is all that can be told of a queue without its messages.
type Description struct {
	Properties
	Messages int64

	// Incarnation changes whenever the queue is created or cleared. It may be zero before format 7.
	Incarnation uint64
}

// Inspect is Describe, with the queue's incarnation.
func (c Client) Inspect(ctx context.Context, name Name) (Description, error) {
	reply, err := c.run(ctx, describe, name, nil, nil)
	if err != nil {
		return Description{}, err
	}
	r := wire.NewReader(reply)
	d := Description{Messages: int64(r.Uint()), Properties: readProperties(&r)}
	if r.Len() > 0 {
		d.Incarnation = r.Uint()
	}
	if r.Len() > 0 {
		d.accessSetAt = base.Ticks(r.Int())
	}
	return d, r.Err()
}

// SetMetadata replaces a queue's metadata.
func (c Client) SetMetadata(ctx context.Context, name Name, metadata []byte) error {
	_, err := c.run(ctx, setMetadata, name, nil, metadata)
	return err
}

// SetAccess replaces a queue's stored access policies.
func (c Client) SetAccess(ctx context.Context, name Name, rules access.Rules) error {
	_, err := c.run(ctx, setAccess, name, rules.Append(nil), nil)
	return err
}

// Delete removes a queue and its messages.
func (c Client) Delete(ctx context.Context, name Name) error {
	_, err := c.run(ctx, drop, name, nil, nil)
	return err
}

// Clear removes all of a queue's messages.
func (c Client) Clear(ctx context.Context, name Name) error {
	_, err := c.run(ctx, empty, name, nil, nil)
	return err
}

// Forever is the time to live of a message that never expires.
const Forever time.Duration = -1 * time.Second

// Put adds a message, which stays hidden for delay. The result has no Text.
func (c Client) Put(ctx context.Context, name Name, text []byte, delay, timeToLive time.Duration) (Message, error) {
	var args [maxArgsBytes]byte
	return oneMessage(c.run(ctx, put, name, appendDuration(appendDuration(args[:0], delay), timeToLive), text))
}

// Deliver adds all of some messages, in order, or none. They never expire.
func (c Client) Deliver(ctx context.Context, name Name, texts [][]byte) error {
	var body []byte
	for _, text := range texts {
		body = wire.AppendBytes(body, text)
	}
	_, err := c.run(ctx, deliver, name, nil, body)
	return err
}

// IsDelivery reports whether a command is that of Deliver.
func IsDelivery(command *partition.Command) bool { return command == deliver }

// Update hides a message afresh, and replaces its text unless that is nil. The
// result has the new Receipt and Visible.
func (c Client) Update(ctx context.Context, name Name, id ID, receipt Receipt, hideFor time.Duration, text []byte) (Message, error) {
	args := wire.AppendBool(appendDuration(append(id[:], receipt[:]...), hideFor), text != nil)
	return oneMessage(c.run(ctx, update, name, args, text))
}

func oneMessage(reply []byte, err error) (Message, error) {
	if err != nil {
		return Message{}, err
	}
	r := wire.NewReader(reply)
	return readDelivery(&r), r.Err()
}

// DeleteMessage removes a message, given its latest receipt.
func (c Client) DeleteMessage(ctx context.Context, name Name, id ID, receipt Receipt) error {
	var args [maxArgsBytes]byte
	_, err := c.run(ctx, remove, name, append(append(args[:0], id[:]...), receipt[:]...), nil)
	return err
}

// Listed is one queue in a listing.
type Listed struct {
	Name     string
	Metadata []byte
}

// List returns up to limit of an account's queues whose names start with prefix
// and are not before from, in order. Next is the name to go on from, or "" at the end.
func (c Client) List(ctx context.Context, account, prefix, from string, limit int, withMetadata bool) (found []Listed, next string, err error) {
	left := keys.Prefixed(Name{account, prefix}.Boundary()).Intersect(keys.Interval{Start: Name{account, from}.Boundary()})
	nameStart, size := len(Name{Account: account}.Boundary()), 0
	// One more than a page shows whether there is another page.
	for len(left.Start) > 0 && !left.Empty() && len(found) <= limit {
		args := wire.AppendBool(wire.AppendUint(wire.AppendBytes(nil, left.End), uint64(limit+1-len(found))), withMetadata)
		reply, err := c.Executor.Execute(ctx, list, partition.Request{Key: left.Start, Args: args})
		if err != nil {
			return nil, "", err
		}
		r := wire.NewReader(reply)
		for boundary := r.Bytes(); len(boundary) > 0; boundary = r.Bytes() {
			found = append(found, Listed{string(boundary[nameStart:]), r.Bytes()})
		}
		left.Start = r.Rest()
		if r.Err() != nil {
			return nil, "", r.Err()
		}
		size += len(reply)
		if size > maxListBytes {
			limit = min(limit, len(found)-1)
		}
	}
	if len(found) > limit {
		return found[:limit], found[limit].Name, nil
	}
	return found, "", nil
}
