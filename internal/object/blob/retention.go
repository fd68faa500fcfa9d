package blob

import (
	"context"
	"time"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/wire"
)

// ContainerPolicy is what a container does to protect its blobs and to index their tags. It is the Policy of the container's
// entry in the catalog, so it travels with each command, and an owner never looks it up.
type ContainerPolicy struct {
	// Guarded is set, for good, before anything in the container is protected. A delete of the container then looks inside.
	Guarded bool

	Retention    time.Duration // No blob may be changed or deleted until this long after it was last modified.
	Locked       bool          // Retention can only grow, and AllowAppends cannot change.
	AllowAppends bool          // Append blobs may go on growing. Each append starts the period again.

	TagIndex TagIndex
}

func (p *ContainerPolicy) code(c *codec) {
	c.flag(&p.Guarded)
	if p.Guarded {
		number(c, &p.Retention)
		c.flag(&p.Locked)
		c.flag(&p.AllowAppends)
	}
	if !c.decoding || c.in.Len() > 0 { // A stored policy may end here.
		p.TagIndex.code(c)
	}
}

// stored is empty for the zero policy, which is the only one that format 6 has.
func (p ContainerPolicy) stored() []byte {
	if p == (ContainerPolicy{}) {
		return nil
	}
	return encode(&p)
}

func parsePolicy(stored []byte) (ContainerPolicy, error) {
	if len(stored) == 0 {
		return ContainerPolicy{}, nil
	}
	var p ContainerPolicy
	c := codec{decoding: true, in: wire.NewReader(stored)} // Unlike decode, this allocates nothing.
	p.code(&c)
	return p, c.in.Err()
}

// retains reports whether a blob, a version or a snapshot is too young to be changed at a run time.
func (p *ContainerPolicy) retains(of *Properties, now Ticks) bool {
	return p.Retention > 0 && now-of.WrittenAt() < Ticks(p.Retention/tick)
}

// RetentionChange is what an operator asks of a container. What it leaves out stays as it is.
type RetentionChange struct {
	Retention    Optional // A time.Duration. Zero removes it.
	AllowAppends Optional // 1 or 0.
	Lock         bool
}

func (a *RetentionChange) code(c *codec) {
	a.Retention.code(c)
	a.AllowAppends.code(c)
	c.flag(&a.Lock)
}

// ApplyTo returns the policy that would result, or a refusal.
func (a *RetentionChange) ApplyTo(old ContainerPolicy) (ContainerPolicy, error) {
	p := old
	p.Guarded, p.Locked = true, old.Locked || a.Lock
	if a.Retention.Set {
		p.Retention = time.Duration(a.Retention.Value)
	}
	if a.AllowAppends.Set {
		p.AllowAppends = a.AllowAppends.Value != 0
	}
	switch {
	case old.Locked && (p.Retention < old.Retention || p.AllowAppends != old.AllowAppends):
		return old, errRetentionLocked
	case p.Retention <= 0 && (a.Lock || a.AllowAppends.Value != 0):
		return old, errNoRetention
	case p.Retention <= 0:
		return ContainerPolicy{Guarded: true, TagIndex: old.TagIndex}, nil
	}
	return p, nil
}

// Retain changes the container's retention. Once it has succeeded that is in force, also for writes that are under way.
func (t Container) Retain(ctx context.Context, change RetentionChange) (ContainerPolicy, error) {
	if t.Name == FeedContainer {
		return ContainerPolicy{}, errFeedIsRewritten
	}
	entry, err := t.Catalog.RunAndEnforce(ctx, t.Account, t.Name, retainCommand, encode(&change))
	if err != nil {
		return ContainerPolicy{}, err
	}
	return parsePolicy(entry.Policy)
}

var retainCommand = catalog.EntryCommand(0x77, "container.retain", partition.Deletes, func(_ partition.Tx, entry *catalog.Entry, args []byte) ([]byte, error) {
	var a RetentionChange
	if _, err := decode(args, &a); err != nil {
		return nil, err
	}
	policy, err := parsePolicy(entry.Policy)
	if err == nil {
		policy, err = a.ApplyTo(policy)
	}
	entry.Policy = policy.stored()
	return nil, err
})

// guard sets Guarded. Other front-ends need not hear of that, since each of them comes here when it is refused.
func (t Container) guard(ctx context.Context) error {
	ctx = partition.WithCaller(ctx, nil) // A blob's owner has just admitted the request.
	_, _, err := t.Catalog.Run(ctx, t.Account, t.Name, retainCommand, encode(&RetentionChange{}))
	if err == nil {
		_, err = t.Catalog.Refresh(ctx, t.Account, t.Name)
	}
	return err
}

// CachedPolicy returns the policy as this front-end last saw it. It is at least as new as any range that has since answered demands.
func (t Container) CachedPolicy(ctx context.Context) (ContainerPolicy, error) {
	place, err := t.Catalog.Resolve(ctx, t.Account, t.Name)
	if err != nil {
		return ContainerPolicy{}, err
	}
	return parsePolicy(place.Policy)
}

// IsRestricted reports whether a row, of any kind, is a head that has a hold or a policy.
func IsRestricted(boundary, name, value []byte) bool {
	if !MayHaveSpans(boundary) || len(name) == 0 || name[0] > headRow {
		return false
	}
	var h head
	fields, err := payload(value)
	if err == nil {
		_, err = decode(fields, &h)
	}
	return err == nil && h.Immutability.Restricts()
}

// MarkGuarded sets ContainerPolicy.Guarded in a container's entry.
func MarkGuarded(entry *catalog.Entry) error {
	policy, err := parsePolicy(entry.Policy)
	policy.Guarded = true
	entry.Policy = policy.stored()
	return err
}
