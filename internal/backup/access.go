package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"strake/internal/migrate"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/backups"
)

// A backup is the same whether or not access was withdrawn after it was made. So a restore brings back no
// public access and no stored policy, and an operator reinstates those that are still wanted.

// The kinds of Resource.
const (
	KindContainer = "container"
	KindTable     = "table"
	KindQueue     = "queue"
)

// Resource is a container, a table or a queue, with the access rules that a backup has for it.
type Resource struct {
	Account, Kind, Name string
	Rules               access.Rules
}

// Outcome says what Reinstate did.
type Outcome string

// The outcomes.
const (
	Reinstated Outcome = "reinstated"
	Missing    Outcome = "left out, since it does not exist"
	HasOthers  Outcome = "left out, since it has other rules by now"
)

// Access lists what had public access or stored policies in a backup: the latest, if id is empty.
func (a *Archive) Access(ctx context.Context, id ID) (ID, []Resource, error) {
	id, m, err := a.find(ctx, id)
	if err != nil {
		return "", nil, err
	}
	var all []Resource
	for _, state := range m.Accounts {
		name := state.Account.Name
		for kind, entries := range map[string][]catalog.Entry{KindContainer: state.Containers, KindTable: state.Tables} {
			for _, entry := range entries {
				if !entry.Retained && entry.Access.Grants() {
					all = append(all, Resource{name, kind, entry.Name, entry.Access})
				}
			}
		}
		for _, source := range m.Ranges {
			queues, err := a.queueAccess(ctx, source, name)
			if err != nil {
				return "", nil, err
			}
			all = append(all, queues...)
		}
	}
	slices.SortFunc(all, func(a, b Resource) int {
		return strings.Compare(a.Account+"/"+a.Kind+"/"+a.Name, b.Account+"/"+b.Kind+"/"+b.Name)
	})
	return id, all, nil
}

// queueAccess reads two rows of each queue, and none of its messages.
func (a *Archive) queueAccess(ctx context.Context, source rangeState, account string) (found []Resource, err error) {
	within := source.Bounds.Intersect(keys.Prefixed(queue.Prefix(account)))
	if within.Empty() {
		return nil, nil
	}
	snapshot, err := backups.OpenSnapshot(source.Root, source.Bounds, a.extentFiles(source))
	if err != nil {
		return nil, err
	}
	note := migrate.Rows(func(key []byte, row partition.Row) error {
		_, rules, err := queue.TakeAccess(key, row)
		if rules.Grants() {
			found = append(found, Resource{account, KindQueue, queue.NameOf(key).Queue, rules})
		}
		return err
	})
	err = snapshot.ScanFirsts(ctx, within, func(key []byte, _ partition.Row) error {
		if !queue.IsHeader(key) {
			return nil
		}
		return snapshot.Scan(ctx, keys.Prefixed(queue.PropertiesKey(key)), note)
	})
	return found, err
}

// Reinstate gives a resource its rules, unless somebody has given it others. It may be repeated.
func Reinstate(ctx context.Context, executor partition.Executor, r Resource) (outcome Outcome, err error) {
	err = persist(ctx, func(ctx context.Context) error {
		present, set, err := r.look(ctx, executor)
		_, refused := errors.AsType[*partition.Refusal](err)
		switch {
		case refused:
			outcome = Missing
			return nil
		case err != nil:
			return err
		case present.Grants() && !bytes.Equal(present.Append(nil), r.Rules.Append(nil)):
			outcome = HasOthers
			return nil
		}
		outcome = Reinstated
		return set()
	})
	return outcome, err
}

// look returns the rules that the resource has now, and what replaces them with r's.
func (r Resource) look(ctx context.Context, executor partition.Executor) (present access.Rules, set func() error, err error) {
	if r.Kind == KindQueue {
		queues, name := queue.Client{Executor: executor}, queue.Name{Account: r.Account, Queue: r.Name}
		properties, _, err := queues.Describe(ctx, name)
		return properties.Access, func() error { return queues.SetAccess(ctx, name, r.Rules) }, err
	}
	names := catalog.New(catalog.Containers, executor)
	if r.Kind == KindTable {
		names = catalog.New(catalog.Tables, executor)
	}
	entry, err := names.Get(ctx, r.Account, r.Name)
	return entry.Access, func() error {
		_, err := names.SetAccess(ctx, r.Account, r.Name, r.Rules)
		return err
	}, err
}
