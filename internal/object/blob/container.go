package blob

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Container names a container, whose own properties are an entry in the catalog.
type Container struct {
	Catalog       *catalog.Catalog
	Account, Name string
	Protection    Protection   // The account's, as last seen.
	Protections   Protections  // If not nil, what a write carries comes from here instead.
	Format        *format.Gate // Nil for the newest.
	Cause         Cause        // For the events of its blobs' changes.
	Grouper       *Grouper     // If not nil, commands may be sent in groups.

	generation uint64 // If not zero, any other container of the name counts as missing.
	remedy     remedy // Of the write that is being made.
}

// settingsFor returns what a command is to carry, when the catalog asks for that version of the settings.
func (t Container) settingsFor(ctx context.Context, command *partition.Command, version uint64) (Settings, error) {
	if t.Protections == nil || command.Effect == partition.Reads {
		return Settings{Protection: t.Protection}, nil
	}
	settings, err := t.Protections.SettingsSince(ctx, t.Account, version)
	switch {
	case t.Name != FeedContainer:
		return settings, err
	case command == deleteContainerCommand && slices.ContainsFunc(settings.Watches, func(w Watch) bool { return w.Destination == FeedContainer }):
		return Settings{}, errFeedIsOn
	}
	return Settings{}, err
}

// execute runs a command whose key is relative to the container's prefix. Its arguments are made anew if the protection or the policy has changed.
func (t Container) execute(ctx context.Context, command *partition.Command, request partition.Request, tags *tagging, args func(Settings, ContainerPolicy) []byte) (reply []byte, err error) {
	relative := request.Key
	err = t.Catalog.With(ctx, t.Account, t.Name, func(place *catalog.Place) error {
		settings, settingsErr := t.settingsFor(ctx, command, place.Settings)
		policy, policyErr := parsePolicy(place.Policy)
		if err := cmp.Or(settingsErr, policyErr); err != nil {
			return err
		}
		if t.generation != 0 && t.generation != place.Generation {
			return errContainerGone
		}
		if err := tags.addEntries(ctx, place, policy.TagIndex, relative, command.Effect); err != nil {
			return err
		}
		request.Key, request.Args = slices.Concat(place.Prefix, relative), args(settings, policy)
		if command.Effect != partition.Reads && command != leaseCommand { // A lease keeps an import out by itself.
			if err := t.admitWrite(ctx, place, request.Key); err != nil {
				return err
			}
		}
		reply, err = t.Grouper.execute(ctx, place, command, request)
		request.Recycle = nil // An attempt that the router gave up on may still be reading it.
		if refusal, refused := errors.AsType[*partition.Refusal](err); refused && refusal.Code == unguarded {
			return cmp.Or(t.guard(ctx), errGuardedSince)
		} else if refused && tags.heed(refusal) {
			return errEntriesNeeded
		}
		return err
	})
	return reply, err
}

// ContainerStatus is a container's properties as they were at one time.
type ContainerStatus struct {
	Name     string
	Modified Ticks // Also its ETag.
	Access   access.Rules
	Metadata []byte
	Lease    Lease
	Policy   ContainerPolicy
	Now      Ticks // In run time.

	// Of one that has been soft-deleted.
	Deleted, KeptUntil Ticks // The second is in run time.
	Generation         uint64
}

// code covers what the catalog has no field for.
func (s *ContainerStatus) code(c *codec) {
	c.bytes(&s.Metadata)
	s.Lease.code(c)
}

func (s *ContainerStatus) store(entry *catalog.Entry) {
	entry.Modified, entry.Access, entry.Properties = s.Modified.Time(), s.Access, appendEncoded([]byte{formatVersion}, s)
	entry.Lapses = s.Lease.lapses()
}

// StatusOf describes the container that a catalog's entry stands for.
func StatusOf(entry catalog.Entry) (ContainerStatus, error) {
	s := ContainerStatus{Name: entry.Name, Modified: TicksOf(entry.Modified), Access: entry.Access, Now: TicksOf(entry.AsOf)}
	if entry.Retained {
		s.Deleted, s.KeptUntil, s.Generation = TicksOf(entry.DeletedAt), TicksOf(entry.KeptUntil()), entry.Generation
	}
	properties, err := payload(entry.Properties)
	if err == nil {
		_, err = decode(properties, &s)
	}
	if err == nil {
		s.Policy, err = parsePolicy(entry.Policy)
	}
	return s, err
}

// StoreMetadata replaces the metadata in a container's entry.
func StoreMetadata(entry *catalog.Entry, metadata []byte) error {
	s, err := StatusOf(*entry)
	s.Metadata = metadata
	s.store(entry)
	return err
}

// Create makes the container.
func (t Container) Create(ctx context.Context, metadata []byte, public access.Public) (ContainerStatus, error) {
	entry := catalog.Entry{Name: t.Name, Policy: ContainerPolicy{TagIndex: TagIndex{State: Indexed}}.stored()}
	return t.create(ctx, entry, ContainerStatus{Metadata: metadata, Access: access.Rules{Public: public}})
}

// CreateUnindexed makes the container as a restore leaves one, so that a check can watch its tag index being built.
func (t Container) CreateUnindexed(ctx context.Context) (ContainerStatus, error) {
	return t.create(ctx, catalog.Entry{Name: t.Name}, ContainerStatus{})
}

func (t Container) create(ctx context.Context, entry catalog.Entry, status ContainerStatus) (ContainerStatus, error) {
	status.store(&entry)
	entry, err := t.Catalog.Create(ctx, t.Account, entry)
	if err != nil {
		return ContainerStatus{}, err
	}
	return StatusOf(entry)
}

// Stat returns the container's properties. A lease ID, if given, must be the current one.
func (t Container) Stat(ctx context.Context, leaseID string) (ContainerStatus, error) {
	entry, err := t.Catalog.Get(ctx, t.Account, t.Name)
	if err != nil {
		return ContainerStatus{}, err
	}
	s, err := StatusOf(entry)
	if err != nil {
		return s, err
	}
	return s, s.Lease.admit(leaseID, false, onContainer, s.Now)
}

// containerChange holds the arguments of every command on a container.
type containerChange struct {
	Conditions
	metadata []byte
	access   access.Rules
	lease    LeaseRequest
	keep     time.Duration // Once it has been deleted.
}

func (a *containerChange) code(c *codec) {
	a.Conditions.code(c)
	c.bytes(&a.metadata)
	a.lease.code(c)
	number(c, &a.keep)
	if c.decoding {
		a.access = access.Read(&c.in)
	} else {
		c.out = a.access.Append(c.out)
	}
}

func (t Container) change(ctx context.Context, command *partition.Command, a *containerChange) (ContainerStatus, error) {
	entry, _, err := t.Catalog.Run(ctx, t.Account, t.Name, command, encode(a))
	if err != nil {
		return ContainerStatus{}, err
	}
	return StatusOf(entry)
}

// defineOnContainer makes a command that runs change if the conditions, but for the lease, hold.
func defineOnContainer(c partition.Command, change func(partition.Tx, *ContainerStatus, *containerChange) (deleted bool, err error)) *partition.Command {
	return catalog.EntryCommand(c.Op, c.Name, c.Effect, func(tx partition.Tx, entry *catalog.Entry, args []byte) ([]byte, error) {
		var a containerChange
		if _, err := decode(args, &a); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%s: %v", c.Name, wire.ErrMalformed)
		}
		s, err := StatusOf(*entry)
		if err != nil {
			return nil, err
		}
		if err := a.check(s.Modified, nil); err != nil {
			return nil, err
		}
		s.Now = TicksOf(tx.RunTime())
		entry.Deleting, err = change(tx, &s, &a)
		entry.Keep = a.keep
		s.store(entry)
		return nil, err
	})
}

// Delete removes the container and all its blobs, whatever leases they have, unless one of them is immutable.
func (t Container) Delete(ctx context.Context, k Conditions) error {
	var inForce uint64
	if t.Name == FeedContainer { // Its delete may be refused here, where no owner could say that the settings are outdated.
		place, err := t.Catalog.Refresh(ctx, t.Account, t.Name)
		if err != nil {
			return err
		}
		inForce = place.Settings
	}
	args := func(settings uint64) ([]byte, error) {
		protection, err := t.settingsFor(ctx, deleteContainerCommand, max(settings, inForce))
		return encode(&containerChange{Conditions: k, keep: protection.KeepContainers}), err
	}
	return t.Catalog.DeleteBy(ctx, t.Account, t.Name, catalog.Deletion{Command: deleteContainerCommand, Args: args, Admit: maxInspected.admitDelete})
}

var deleteContainerCommand = defineOnContainer(partition.Command{Op: 0x70, Name: "container.delete", Effect: partition.Deletes},
	func(_ partition.Tx, s *ContainerStatus, a *containerChange) (bool, error) {
		err := s.Lease.admit(a.LeaseID, true, onContainer, s.Now)
		s.Lease = Lease{} // It may yet be restored.
		return true, err
	})

// SetMetadata replaces the container's metadata.
func (t Container) SetMetadata(ctx context.Context, metadata []byte, k Conditions) (ContainerStatus, error) {
	return t.change(ctx, setContainerMetadataCommand, &containerChange{Conditions: k, metadata: metadata})
}

var setContainerMetadataCommand = defineOnContainer(partition.Command{Op: 0x71, Name: "container.set-metadata", Effect: partition.Writes},
	func(tx partition.Tx, s *ContainerStatus, a *containerChange) (bool, error) {
		s.Metadata, s.Modified = a.metadata, TicksOf(tx.Now())
		return false, s.Lease.admit(a.LeaseID, false, onContainer, s.Now)
	})

// SetAccess replaces the container's level of public access and its stored policies.
func (t Container) SetAccess(ctx context.Context, rules access.Rules, k Conditions) (ContainerStatus, error) {
	entry, err := t.Catalog.RunAndEnforce(ctx, t.Account, t.Name, setContainerAccessCommand, encode(&containerChange{Conditions: k, access: rules}))
	if err != nil {
		return ContainerStatus{}, err
	}
	return StatusOf(entry)
}

// Access can be revoked even on a full cluster.
var setContainerAccessCommand = defineOnContainer(partition.Command{Op: 0x72, Name: "container.set-access", Effect: partition.Deletes},
	func(tx partition.Tx, s *ContainerStatus, a *containerChange) (bool, error) {
		s.Access, s.Modified = a.access, TicksOf(tx.Now())
		return false, s.Lease.admit(a.LeaseID, false, onContainer, s.Now)
	})

// Lease changes the container's lease, and not its ETag.
func (t Container) Lease(ctx context.Context, request LeaseRequest, k Conditions) (ContainerStatus, error) {
	return t.change(ctx, leaseContainerCommand, &containerChange{Conditions: k, lease: request})
}

var leaseContainerCommand = defineOnContainer(partition.Command{Op: 0x73, Name: "container.lease", Effect: partition.Deletes},
	func(tx partition.Tx, s *ContainerStatus, a *containerChange) (_ bool, err error) {
		s.Lease, err = s.Lease.apply(a.lease, s.Now, TicksOf(tx.TimerStart()))
		return false, err
	})
