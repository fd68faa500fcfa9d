package credential

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/clock"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/test/must"
)

var keyScope = &access.Scope{Name: "acme/keys", Home: []byte("$accounts"), Within: access.AccountKeys("acme"), EmptyRead: access.EmptyRead}

// owner is the source of one credential, and the router to all the ranges of its scope.
type owner struct {
	version  uint64
	keys     []string // Of the commands that it has run.
	recycled int
}

func (o *owner) LookUp(context.Context, Version, bool) (Version, error) {
	return Version{Scope: keyScope, Number: o.version}, nil
}

// Execute gives recycled memory to another account's request at once.
func (o *owner) Execute(_ context.Context, _ *partition.Command, request partition.Request) ([]byte, error) {
	if err := request.CheckCredentials(func(c partition.Guard) bool { return c.Scope != keyScope.Name || c.Version >= o.version }, 0); err != nil {
		return nil, err
	}
	o.keys = append(o.keys, string(request.Key))
	o.recycled += copy(request.Recycle, bytes.Repeat([]byte("z"), len(request.Recycle)))
	return nil, nil
}

// send is the front-end's loop, as far as it concerns credentials.
func (o *owner) send(ctx context.Context, checker *Checker, set *Set, command *partition.Command, request partition.Request) (err error) {
	sent := Carried{From: set}
	for again := true; again; {
		if err = checker.Attach(ctx, &sent, &request); err != nil {
			break
		}
		_, err = o.Execute(ctx, command, request)
		again, err = sent.Review(ctx, command, &request, err)
	}
	return err
}

// writeRow sends a command whose key lies in the memory that it gives up, as that of a table's write does.
func (o *owner) writeRow(t *testing.T, admittedBy uint64) (*Checker, *Set) {
	checker, set := NewChecker(o, clock.NewDeadline(clock.Source{})), new(Set)
	set.Add(&Credential{Source: o}, Version{Scope: keyScope, Number: admittedBy})
	memory := []byte("acme/table/rows/1/p")
	must.Succeed(t, o.send(t.Context(), checker, set, &partition.Command{Effect: partition.Writes}, partition.Request{Key: memory, Recycle: memory}))
	return checker, set
}

func TestAKeyIsNotReadOnceItsMemoryHasBeenRecycled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &owner{version: 1}
		checker, set := o.writeRow(t, 1)
		must.Succeed(t, checker.ConfirmAgain(set))
		if asked := o.keys[1]; o.recycled == 0 || !keyScope.Covers([]byte(asked)) {
			t.Errorf("with %d bytes recycled, the range of %q confirmed the credential", o.recycled, asked)
		}
	})
}

// The router may have given up on an attempt before it was rejected, and only that call knew of it.
func TestACommandThatIsResentGivesUpNoMemory(t *testing.T) {
	o := &owner{version: 2}
	o.writeRow(t, 1)
	if len(o.keys) != 1 || o.recycled != 0 {
		t.Errorf("%d commands ran, and %d bytes were recycled", len(o.keys), o.recycled)
	}
}

var errRevoked = errors.New("revoked")

// slowRefusal is a Source that refuses after a while.
type slowRefusal struct{ lookUps atomic.Int64 }

func (s *slowRefusal) LookUp(_ context.Context, old Version, _ bool) (Version, error) {
	s.lookUps.Add(1)
	time.Sleep(time.Second)
	return old, errRevoked
}

// The parts of a batch, or the files of a rename, would otherwise wait for one look-up after another.
func TestCommandsThatAreRejectedTogetherShareARefusalOrLeaveInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, source, set := &owner{version: 2}, new(slowRefusal), new(Set)
		checker := NewChecker(o, clock.NewDeadline(clock.Source{}))
		set.Add(&Credential{Source: source}, Version{Scope: keyScope, Number: 1})
		send := func(ctx context.Context) error {
			return o.send(ctx, checker, set, access.EmptyRead, partition.Request{Key: []byte("acme")})
		}
		var commands sync.WaitGroup
		for range 32 {
			commands.Go(func() {
				if err := send(t.Context()); !errors.Is(err, errRevoked) {
					t.Errorf("got %v", err)
				}
			})
		}
		synctest.Wait()
		brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := send(brief); !errors.Is(err, errSlowLookUp) {
			t.Errorf("with little time it got %v", err)
		}
		commands.Wait()
		if lookUps := source.lookUps.Load(); lookUps != 1 {
			t.Errorf("%d look-ups", lookUps)
		}
	})
}
