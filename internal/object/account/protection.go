package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// MaxKeep is the longest that Azure keeps what has been deleted.
	MaxKeep = 365 * 24 * time.Hour

	// protectionPause lies between two changes of an account's protection. Whoever holds its key can make
	// those, and each overtakes any other change of the accounts, such as the replacement of that key.
	protectionPause = time.Second
)

// Protect changes what an account keeps of the things that it deletes and overwrites. The change is in force on return.
func (g Registry) Protect(ctx context.Context, name string, edit func(*blob.Protection)) (Account, error) {
	return g.amendInForce(ctx, name, func(r *record, now time.Time) error {
		edit(&r.Protection)
		if p := r.Protection; min(p.KeepBlobs, p.KeepContainers) < 0 || max(p.KeepBlobs, p.KeepContainers) > MaxKeep {
			return fmt.Errorf("what is deleted can be kept for at most %d days", MaxKeep/(24*time.Hour))
		}
		pause := min(max(0, time.Unix(0, r.Protected).Add(protectionPause).Sub(now)), protectionPause)
		r.Protected = now.Add(pause).UnixNano()
		return wait.Sleep(ctx, pause)
	})
}

// SetRule adds a rule, in place of any for the same container and prefix. One with no ages only removes that.
// The old rule deletes nothing after the return.
func (g Registry) SetRule(ctx context.Context, name string, rule blob.Rule) (Account, error) {
	if err := g.Settle(ctx); err != nil {
		return Account{}, err
	}
	if rule.CoolAge > 0 {
		if s, err := Load(ctx, g.Executor, Snapshot{}); err != nil || s.Format() < format.V9 {
			return Account{}, cmp.Or(err, errors.New("a rule that changes tiers needs format 9; run strake upgrade finalize first"))
		}
	}
	return g.amendInForce(ctx, name, func(r *record, _ time.Time) error {
		others := slices.DeleteFunc(slices.Clone(r.Rules), func(old blob.Rule) bool { return old.Container == rule.Container && old.Prefix == rule.Prefix })
		switch removal := rule.BlobAge <= 0 && rule.VersionAge <= 0 && rule.CoolAge <= 0; {
		case removal && len(others) == len(r.Rules):
			// An earlier removal may have been stored, and then failed to be put in force.
			return cmp.Or(g.Enforce(ctx, name), fmt.Errorf("the account %s has no rule for %s/%s", name, rule.Container, rule.Prefix))
		case removal:
			r.Rules = others
		default:
			r.Rules = append(others, rule)
		}
		return Rules.Check(len(r.Rules))
	})
}

// Settle returns once every change that has failed is visible, or never will be. One may be waiting in a log
// that is stuck, so whoever would conclude from the rows that there is nothing to change calls this first.
func (g Registry) Settle(ctx context.Context) error {
	// This is refused, and a write's refusal is given only once all earlier writes are durable.
	err := Snapshot{Version: math.MaxUint64}.raiseVersion(partition.WithCaller(ctx, nil), g.Executor)
	if _, refused := errors.AsType[*partition.Refusal](err); !refused {
		return rpc.Errorf(rpc.Unavailable, "the accounts cannot be changed at present: %v", err)
	}
	return nil
}

func (g Registry) amendInForce(ctx context.Context, name string, edit func(r *record, now time.Time) error) (Account, error) {
	changed, err := g.amend(ctx, name, edit)
	if err != nil {
		return Account{}, err
	}
	return changed, g.Enforce(ctx, name)
}

// Enforce puts an account's protection and rules in force, as they are stored now. Both travel with commands
// from copies of any age, so the ranges of its blobs are made to turn away those that go by older ones.
func (g Registry) Enforce(ctx context.Context, name string) error {
	return g.enforce(ctx, name, catalog.Containers)
}

func (g Registry) enforce(ctx context.Context, name string, services ...catalog.Service) error {
	s, err := Load(ctx, g.Executor, *cmp.Or(g.latest, new(Snapshot)))
	if err == nil {
		err = g.enforceVersion(ctx, name, s.Version, services...)
	}
	if err != nil {
		return rpc.Errorf(rpc.Unknown, "the settings of %s are stored, but may not be in force everywhere; try again: %v", name, err)
	}
	return nil
}

func (g Registry) enforceVersion(ctx context.Context, name string, version uint64, services ...catalog.Service) error {
	for _, service := range services {
		if err := catalog.New(service, g.Executor).Enforce(ctx, name, version); err != nil {
			return err
		}
	}
	return nil
}

// ErrOutdated says that a range has heard of a later change to an account than a snapshot has.
var ErrOutdated = errors.New("the account's rules or protection may have changed")

// SettingsSince implements blob.Protections. It fails rather than look again, since the rule that is being applied may have gone too.
func (s Snapshot) SettingsSince(_ context.Context, account string, version uint64) (blob.Settings, error) {
	if s.Version < version {
		return blob.Settings{}, ErrOutdated
	}
	r, _ := s.find(account)
	return blob.Settings{Protection: r.Protection, Watches: r.Events.Watches()}, nil
}
