package account

import (
	"context"
	"math"
	"slices"
	"time"

	"strake/internal/object/blob"
	"strake/internal/partition"
)

// A loss may bring back a rule that had been removed, and keeping or renewing access says nothing of that. So whatever ends a loss holds
// the account's rules, no later than the write that opens it. A rule that is held does nothing until an operator resumes it or sets it again.
//
// The hold lies in the rule's ages, which are made longer by heldBy. So it goes with the rule to backups and to the other site, and an
// earlier release, which would drop a mark and then run the rule, keeps it and finds nothing that is so old.

// The odd nanosecond tells a held age from one that an operator has made as long.
const heldBy = 200*365*24*time.Hour + time.Nanosecond

func isHeldAge(stored time.Duration) bool {
	return stored > heldBy && (stored-heldBy)%time.Millisecond == 0
}

func isHeld(r blob.Rule) bool {
	return isHeldAge(r.BlobAge) || isHeldAge(r.VersionAge) || isHeldAge(r.CoolAge)
}

// GivenAge returns a rule's age as an operator gave it, which differs only if it is held.
func GivenAge(stored time.Duration) time.Duration {
	if isHeldAge(stored) {
		return stored - heldBy
	}
	return stored
}

// heldAge leaves alone an age of over ninety years, which would not fit, and which nothing has reached.
func heldAge(stored time.Duration) time.Duration {
	if stored <= 0 || stored > math.MaxInt64-heldBy-time.Millisecond {
		return stored
	}
	return (stored + time.Millisecond - 1).Truncate(time.Millisecond) + heldBy
}

// setHeld holds or resumes all the rules, and reports whether that has changed any.
func (r *record) setHeld(held bool) (changed bool) {
	r.Rules, r.RowRules = slices.Clone(r.Rules), slices.Clone(r.RowRules)
	ages := []*time.Duration{&r.Events.KeepFeed}
	for i := range r.Rules {
		ages = append(ages, &r.Rules[i].BlobAge, &r.Rules[i].VersionAge, &r.Rules[i].CoolAge)
	}
	for i := range r.RowRules {
		ages = append(ages, &r.RowRules[i].Age)
	}
	for _, stored := range ages {
		age := GivenAge(*stored)
		if held {
			age = heldAge(age)
		}
		changed, *stored = changed || age != *stored, age
	}
	return changed
}

// holdRules reports whether any was in force. A secondary needs no hold, since it applies no rule, and a promotion holds them all.
func (r *record) holdRules() bool {
	return r.link().Site.Role != partition.Secondary && r.setHeld(true)
}

// holdRulesOf is for a loss that no write of the account's own row ends. It stores nothing unless isDue succeeds, which may fail with errUnchanged.
func holdRulesOf(ctx context.Context, g Registry, name string, isDue func(Snapshot, record) error) error {
	return g.edit(ctx, name, func(s Snapshot, r *record) error {
		if err := isDue(s, *r); err != nil {
			return err
		} else if !r.holdRules() {
			return errUnchanged
		}
		r.Confirmed++ // This opens nothing, but lets a site that takes no writes store the change.
		return nil
	})
}

// holdRulesBeforeKeeping comes before one write keeps the access of all the accounts that are closed.
func holdRulesBeforeKeeping(ctx context.Context, g Registry, d Decision) error {
	isDue := func(s Snapshot, r record) error {
		if s.LeastVersion() != d.LeastVersion || max(r.Confirmed, s.confirmedForAll()) >= d.Since {
			return errUnchanged
		}
		return nil
	}
	s, err := g.load(ctx)
	for _, r := range s.records {
		if err == nil && isDue(s, r) == nil && r.holdRules() {
			g.Configured = Union(g.Configured, s.RegistryFor(r.Name, nil).Configured)
			err = holdRulesOf(ctx, g, r.Name, isDue)
		}
	}
	return err
}

// HasHeldRules reports whether any of the account's rules waits for an operator.
func (a Account) HasHeldRules() bool {
	return (&record{Rules: a.Rules, RowRules: a.RowRules, Events: a.Events}).setHeld(false)
}

// WithHeldRules names the accounts that take writes at this site, and have rules that wait for an operator.
func (s Snapshot) WithHeldRules() (names []string) {
	for _, r := range s.records {
		if r.link().Site.Role.TakesWrites() && r.setHeld(false) {
			names = append(names, r.Name)
		}
	}
	return names
}

// ResumeRules puts the account's held rules in force again.
func ResumeRules(ctx context.Context, g Registry, name string) (Account, error) {
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.ownRecord(s, name)
		if err == nil {
			err = s.CheckOpen(name) // Opening it would hold them again.
		}
		r.setHeld(false)
		return r, err
	})
}
