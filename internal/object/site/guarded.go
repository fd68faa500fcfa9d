package site

import (
	"bytes"
	"context"
	"slices"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// noteProtection comes before items are applied. A container's entry crosses the link apart from its blobs, so a
// promotion may find a hold in a container whose entry does not yet keep it from being deleted.
func (v Receiver) noteProtection(ctx context.Context, items []item) error {
	var noted [][]byte
	for _, i := range items {
		isNoted := func(prefix []byte) bool { return bytes.HasPrefix(i.Key, prefix) }
		if !blob.MayHaveSpans(i.Key) || slices.ContainsFunc(noted, isNoted) || !i.protects() {
			continue
		}
		prefix := catalog.GenerationPrefix(i.Key)
		if err := catalog.New(catalog.Containers, v.Accounts.Executor).NoteGuarded(ctx, prefix); err != nil {
			return err
		}
		noted = append(noted, prefix)
	}
	return nil
}

func (i *item) protects() bool {
	replica, _ := partition.ParseReplica(i.Value) // One that is malformed is not applied either.
	return slices.ContainsFunc(replica.Writes, func(w partition.ReplicaWrite) bool {
		return w.Kind == partition.PutRow && blob.IsRestricted(i.boundary(), w.Row, w.Value)
	})
}

// guardIfNoted is for each container's entry, at a promotion that may have lost changes.
func guardIfNoted(tx partition.Tx, key []byte, entry *catalog.Entry) error {
	if noted, err := catalog.Containers.IsNotedGuarded(tx, string(keys.Tenant(key)), *entry); !noted {
		return err
	}
	return blob.MarkGuarded(entry)
}
