package manager

import (
	"context"
	"maps"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
	"strake/internal/wire"
)

// keyKeeper looks after the data keys. They are a record like any other, so the mirror has each before any extent that needs it.
// A Standby that cannot open them does not lead, so a wrong master key changes nothing.
type keyKeeper struct {
	*leadership
	meta    *metadata
	masters *keyring.Masters
}

// CheckKeys fails if this coordinator's master keys do not open the cluster's data keys.
func (s *Standby) CheckKeys() error {
	_, err := s.openKeys()
	return err
}

// openKeys also returns the key with which to begin a new cluster, if its coordinators have one. Any other cluster waits to be told.
func (s *Standby) openKeys() (first keyring.Master, err error) {
	masters := s.service.config.MasterKeys
	isNew := len(s.nodes)+len(s.meta.sets) == 0 && s.meta.keys.Newest() == nil
	if held := masters.Held(); isNew && len(held) > 0 {
		first, err = masters.Find(held[0].ID)
	} else {
		err = s.meta.keys.Open(masters)
	}
	if err != nil {
		s.service.config.Log.Error("this coordinator cannot lead", "error", err)
	}
	return first, err
}

// MasterKeyIn returns the ID of the master key that a state needs, if any.
func MasterKeyIn(state coordinator.State) (string, error) {
	var keys keyring.Ring
	name := recordKey(keysRecord, uint64(0))
	err := state.Replay(func(op coordinator.Op) error {
		if op.Key == name {
			if r := wire.NewReader(op.Value); r.Byte() == recordFormat {
				keys.Read(&r)
			}
		}
		return nil
	})
	return keys.Master(), err
}

func (s *Service) listMasterKeys(context.Context, rpc.None) ([]string, error) {
	masters, err := s.config.MasterKeys.Reload()
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	return keyring.IDs(masters), nil
}

func (s *Service) tellShare(_ context.Context, id string) ([]byte, error) {
	return s.config.MasterKeys.Tell(id)
}

// encryptIfNew takes what openKeys has returned.
func (k *keyKeeper) encryptIfNew(first keyring.Master) {
	if first.IsWhole() && k.endpoint.Format().AtLeast(format.V9) {
		_ = k.rotate(first) // A new ring refuses no key.
	}
}

func (k *keyKeeper) useMasterKey(ctx context.Context, id string) (rpc.None, error) {
	if !k.endpoint.Format().AtLeast(format.V9) {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "encryption needs format %d; run strake upgrade finalize first", format.V9)
	}
	master, err := k.masters.Find(id)
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	return rpc.None{}, k.decide(ctx, func() error {
		if k.meta.keys.Master() == id {
			return nil
		}
		if newest := k.masters.Held()[0].ID; newest != id { // The order may have waited while other rotations were made.
			return rpc.Errorf(rpc.Invalid, "the newest master key is %s, and no longer %s; run this again", newest, id)
		}
		if err := k.rotate(master); err != nil {
			return rpc.Errorf(rpc.Invalid, "%v", err)
		}
		k.announce("the master key is now %s, and new extents have data key %d", id, k.meta.keys.Newest().Number())
		return nil
	})
}

func (k *keyKeeper) rotate(master keyring.Master) error {
	if err := k.meta.keys.Rotate(master); err != nil {
		return err
	}
	k.term.Submit(coordinator.Op{Key: recordKey(keysRecord, uint64(0)), Value: k.meta.keys.AppendTo(newRecord())})
	return nil
}

func (k *keyKeeper) describe(ctx context.Context, _ rpc.None) (d stream.Encryption, err error) {
	err = k.consult(ctx, func() error {
		newest := k.meta.keys.Newest()
		d.MasterKey, d.DataKey, d.PlainExtents = k.meta.keys.Master(), newest.Number(), k.meta.plainExtents
		d.KnowsFormerKeys = !k.meta.keys.HasForgotten()
		isOutdated := func(e *extent) bool { return e.key != newest }
		for _, e := range k.meta.extents {
			switch {
			case e.key == nil:
				d.PlainBytes += e.length
			case isOutdated(e):
				d.EarlierBytes += e.length
			default:
				d.CurrentBytes += e.length
			}
			if isOutdated(e) {
				d.OutdatedExtents++
			}
		}
		for _, id := range slices.Sorted(maps.Keys(k.meta.sets)) {
			if d.OutdatedExtents > 0 && slices.ContainsFunc(k.meta.sets[id].extents, isOutdated) {
				d.OutdatedSets = append(d.OutdatedSets, id)
			}
		}
		return nil
	})
	return d, err
}
