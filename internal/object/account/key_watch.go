package account

import (
	"bytes"
	"context"
	"crypto/sha512"
	"fmt"
	"slices"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// KeyWatch keeps a link's ConfiguredKeys to those that some front-end of this site still accepts. Front-ends
// disagree while they are restarted with another key. So the noted keys change once, when the last that had them has gone.
// Keys that have been replaced return only if most front-ends have them, since a few may have started with old files.
type KeyWatch struct {
	Frontends func(context.Context) []rpc.Caller

	holder []rpc.Caller // The front-end, if any, that last had the noted keys.
}

// Confirm succeeds once the noted keys are those that a front-end had at some time after the call began.
func (w *KeyWatch) Confirm(ctx context.Context, executor partition.Executor, s Snapshot, name string) error {
	r, _ := s.find(name)
	if !r.Amends || len(r.Keys[0]) > 0 && len(r.Keys[1]) > 0 {
		return nil
	}
	link := r.link()
	isNoted := func(keys [][]byte) bool {
		return keys != nil && slices.EqualFunc(keys, link.ConfiguredKeys, bytes.Equal)
	}
	if slices.ContainsFunc(link.keysIn(askEachConfigured(ctx, w.holder), name), isNoted) {
		return nil
	}
	frontends := w.Frontends(ctx)
	configured := askEachConfigured(ctx, frontends)
	answers := link.keysIn(configured, name)
	if i := slices.IndexFunc(answers, isNoted); i >= 0 {
		w.holder = frontends[i : i+1]
		return nil
	}
	if link.ConfiguredKeys == nil {
		if err := r.checkKeysAgree(name, configured); err != nil {
			return err
		}
	}
	wasNoted := func(a Account) bool {
		return slices.Contains(link.FormerKeys, fingerprintOf(link.keysIn([][]Account{{a}}, name)[0]))
	}
	answers = link.keysIn(withoutOldFiles(configured, wasNoted), name)
	i := slices.IndexFunc(answers, func(keys [][]byte) bool { return keys != nil })
	if i < 0 {
		return fmt.Errorf("no front-end that answers has the account %s in its configuration, unless with replaced keys, so its keys are not known", name)
	}
	w.holder = frontends[i : i+1]
	_, err := s.RegistryFor(name, executor).change(ctx, name, func(s Snapshot) (record, error) {
		r, _ := s.find(name)
		latest := r.link()
		if !bytes.Equal(latest.Secret, link.Secret) || !slices.EqualFunc(latest.ConfiguredKeys, link.ConfiguredKeys, bytes.Equal) {
			return r, errKeepsChanging
		}
		if latest.ConfiguredKeys != nil && s.Format() >= format.V8 {
			latest.FormerKeys = prepend(fingerprintOf(latest.ConfiguredKeys), latest.FormerKeys)
		}
		latest.ConfiguredKeys, r.Link = answers[i], &latest
		return r, nil
	})
	return err
}

// CheckKeysAgree fails if the front-ends that answer admit an account by different keys of their files. An old file can look just
// like an edit that is under way, so only the operator knows which keys another site is to have.
func CheckKeysAgree(ctx context.Context, frontends []rpc.Caller, s Snapshot, name string) error {
	r, found := s.find(name)
	if found && !r.Amends {
		return nil
	}
	return r.checkKeysAgree(name, askEachConfigured(ctx, frontends))
}

func (r record) checkKeysAgree(name string, answers [][]Account) error {
	distinct := map[fingerprint]bool{}
	for _, keys := range new(Link).keysIn(answers, name) {
		for slot := range keys {
			if len(r.Keys[slot]) > 0 {
				keys[slot] = r.Keys[slot]
			}
		}
		slices.SortFunc(keys, bytes.Compare)
		if keys != nil {
			distinct[fingerprintOf(keys)] = true
		}
	}
	if len(distinct) > 1 {
		return fmt.Errorf("the front-ends have different keys for %s; start them all with the same keys in node.toml first", name)
	}
	return nil
}

// keysIn returns the keys that each front-end has for the account, or nil if it does not say or refuses one. A slot that is not in use gets a key that no client has.
func (l *Link) keysIn(answers [][]Account, name string) [][][]byte {
	keys := make([][][]byte, len(answers))
	for i, configured := range answers {
		configured = slices.DeleteFunc(slices.Clone(configured), func(a Account) bool { return len(a.RefusedKeys) > 0 })
		for slot := 0; slot < KeyCount && includes(configured, name); slot++ {
			key := keyAmong(configured, name, slot)
			if len(key) == 0 {
				sum := sha512.Sum512(append([]byte{byte(slot)}, l.Secret...))
				key = sum[:]
			}
			keys[i] = append(keys[i], key)
		}
	}
	return keys
}
