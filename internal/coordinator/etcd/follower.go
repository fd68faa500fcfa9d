package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/wait"
)

const (
	followInterval = 50 * time.Millisecond

	// reloadPause follows a failure to load, which most likely lasts until an operator acts.
	reloadPause = 10 * time.Second
)

// follower keeps a coordinator.Standby up to date from a member's own store.
type follower struct {
	member     *member
	newStandby func() coordinator.Standby
	cancel     context.CancelFunc
	stopped    chan struct{}

	warm    atomic.Bool
	failure atomic.Pointer[error] // Of the last attempt to catch up.

	// These belong to run until it has stopped.
	standby    *coordinator.Standby // Nil until it has been loaded.
	recoveries recoveryRecords
	reached    guard
}

func startFollower(ctx context.Context, m *member, newStandby func() coordinator.Standby) *follower {
	f := &follower{member: m, newStandby: newStandby, stopped: make(chan struct{})}
	running, cancel := context.WithCancel(ctx)
	f.cancel = cancel
	go f.run(ctx, running)
	return f
}

// run catches up within ctx, so that the end of running leaves no change half applied.
func (f *follower) run(ctx, running context.Context) {
	defer close(f.stopped)
	for pause := time.Duration(0); wait.Sleep(running, pause) == nil; {
		err := f.catchUp(ctx)
		if err == nil && f.standby.Check != nil {
			err = f.standby.Check()
		}
		f.warm.Store(err == nil)
		f.failure.Store(&err)
		f.member.noteDamage(err)
		pause = followInterval
		if err != nil {
			pause = reloadPause
		}
	}
}

// catchUp applies the changes that are new, or else loads everything afresh.
func (f *follower) catchUp(ctx context.Context) error {
	for {
		g, err := f.member.readGuard(ctx)
		switch {
		case err != nil:
		case f.standby == nil:
			f.warm.Store(false)
			f.standby, f.recoveries = new(f.newStandby()), recoveryRecords{}
			f.standby.Followers = append(slices.Clip(f.standby.Followers), f.recoveries)
			err = f.member.scan(ctx, g, f.standby.Apply)
		case g.Sequence < f.reached.Sequence:
			err = fmt.Errorf("%w: it has gone back from change %d to %d", errDamaged, f.reached.Sequence, g.Sequence)
		case g.Sequence == f.reached.Sequence:
			return nil
		default:
			if err = f.member.readChanges(ctx, f.reached, g, f.standby.Apply); err == nil {
				f.reached = g
				return nil
			}
		}
		f.reached = g
		if err != nil {
			f.standby = nil
		}
		if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// finish returns the standby, which has all that the member has applied by now.
func (f *follower) finish(ctx context.Context) (coordinator.Standby, error) {
	f.cancel()
	if !wait.For(ctx, f.stopped) {
		return coordinator.Standby{}, context.Cause(ctx)
	}
	if err := f.catchUp(ctx); err != nil {
		return coordinator.Standby{}, err
	}
	return *f.standby, nil
}

// trouble says why the managers' state cannot be loaded, if it cannot.
func (f *follower) trouble() string {
	if failure := f.failure.Load(); failure != nil && *failure != nil {
		return fmt.Sprintf("its managers cannot load their state: %v", *failure)
	}
	return ""
}
