package access

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// A renewal drops the rules of many resources, and may be paused at any point while the account is opened. So it reads some
// rules, then asks whether it is still due, and then has their owners drop each only if it has not been set again since.

// Permit fails unless rules that were read before the call are to be dropped. Ranges refuse its guard once the account has been opened.
type Permit func(context.Context) (partition.Guard, error)

// Seen is a resource whose rules granted something.
type Seen struct {
	Key   []byte
	SetAt time.Time // When the resource was last changed, or at least its rules.
}

// ErrOvertaken says that a drop was refused, and is to begin again if it is still due.
var ErrOvertaken = errors.New("the access rules, or the account, were changed meanwhile")

// Drop sends a command for each of the resources. That must go by CheckUnchanged.
func Drop(ctx context.Context, executor partition.Executor, command *partition.Command, permit Permit, resources []Seen) error {
	const atOnce = 16
	if len(resources) == 0 {
		return nil
	}
	guard, err := permit(ctx)
	if err != nil {
		return err
	}
	dropping, ctx := errgroup.WithContext(ctx)
	dropping.SetLimit(atOnce)
	for _, r := range resources {
		dropping.Go(func() error {
			_, err := executor.Execute(ctx, command, partition.Request{Key: r.Key, Guard: guard, Args: wire.AppendInt(nil, int64(base.TicksOf(r.SetAt)))})
			if rpc.CodeOf(err) == rpc.Stale {
				return ErrOvertaken
			}
			return err
		})
	}
	return dropping.Wait()
}

// CheckUnchanged is for the owner of rules that a request of Drop's would take. Release 0.9.0 sends no time.
func CheckUnchanged(request partition.Request, setAt time.Time) error {
	if seen := wire.NewReader(request.Args); seen.Len() > 0 && base.Ticks(seen.Int()) != base.TicksOf(setAt) {
		return rpc.Errorf(rpc.Stale, "the rules have been set again")
	}
	return nil
}
