package keyring

import (
	"cmp"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"strake/internal/invariant"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Master is a master key, or too few of its shares.
type Master struct {
	ID      string // It follows from the key, and tells nothing of it.
	channel []byte // Likewise, but it is a secret of those who have a share.

	key     []byte // These two are nil unless it is whole.
	wrapper cipher.AEAD
	shares  []share // This is nil if it is.
}

// NewMasterText draws a master key, as one line of what ParseMasters takes.
func NewMasterText() string { return base64.StdEncoding.EncodeToString(randomKey()) + "\n" }

// ParseMasters takes one key a line, in Base64, or else one share of a key. The newest comes first. Lines that start with # are comments.
func ParseMasters(text string) (masters []Master, err error) {
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		master, err := parseMaster(line)
		if err != nil {
			return nil, fmt.Errorf("line %d %w", i+1, err)
		}
		if earlier := slices.Index(IDs(masters), master.ID); earlier >= 0 {
			masters[earlier] = masters[earlier].with(master)
		} else {
			masters = append(masters, master)
		}
	}
	if len(masters) == 0 {
		return nil, errors.New("it holds no key")
	}
	return masters, nil
}

func parseMaster(line string) (Master, error) {
	if text, isShare := strings.CutPrefix(line, sharePrefix); isShare {
		return parseShare(text)
	}
	key, err := base64.StdEncoding.DecodeString(line)
	if err != nil || len(key) != stream.KeyBytes {
		return Master{}, fmt.Errorf("is not %d bytes in Base64", stream.KeyBytes)
	}
	return newMaster(key), nil
}

func newMaster(key []byte) Master {
	const idBytes = 8
	derived, err := hkdf.Key(sha256.New, key, nil, "strake master key", stream.KeyBytes+idBytes+stream.KeyBytes)
	if err != nil {
		invariant.Broken("deriving from a master key: %v", err)
	}
	wrapping, id, channel := derived[:stream.KeyBytes], derived[stream.KeyBytes:][:idBytes], derived[stream.KeyBytes+idBytes:]
	return Master{ID: hex.EncodeToString(id), channel: channel, key: key, wrapper: newSealer(wrapping)}
}

func newSealer(key []byte) cipher.AEAD {
	sealer, err := cipher.NewGCMWithRandomNonce(newCipher(key))
	if err != nil {
		invariant.Broken("sealing with a key: %v", err)
	}
	return sealer
}

// IDs names some master keys.
func IDs(masters []Master) (ids []string) {
	for _, m := range masters {
		ids = append(ids, m.ID)
	}
	return ids
}

// Masters are the master keys that a coordinator has been given. It fetches them only when it needs one that it lacks, or is
// asked to, so that a failover waits for no key service.
type Masters struct {
	Name  string // Of their source, for messages.
	Fetch func() (string, error)

	Holder string              // The coordinator, if it is to take no share but its own.
	Others func() []rpc.Caller // Those that have the other shares.

	mu   sync.Mutex
	held []Master
	seen map[string]Master // All that it has fetched, by ID. The cluster may need one that the source has since lost.
}

// maxSeen is reached only by a source that prints another key each time.
const maxSeen = 1024

// Holding returns Masters that have fetched that text, which must be valid, and always will.
func Holding(text string) *Masters {
	m := &Masters{Name: "memory", Fetch: func() (string, error) { return text, nil }}
	if _, err := m.Reload(); err != nil {
		invariant.Broken("%v", err)
	}
	return m
}

// Reload fetches the keys again, and returns those that the source now has. Find still finds the earlier ones.
func (m *Masters) Reload() ([]Master, error) {
	if m == nil {
		return nil, errors.New("this coordinator has no master key")
	}
	text, err := m.Fetch()
	if err != nil {
		return nil, fmt.Errorf("cannot get the master key: %w", err)
	}
	masters, err := ParseMasters(text)
	if err := cmp.Or(err, checkHolder(masters, m.Holder)); err != nil {
		return nil, fmt.Errorf("cannot use the master key from %s: %w", m.Name, err)
	}
	m.remember(masters...)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = masters
	return masters, nil
}

func (m *Masters) remember(masters ...Master) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen == nil {
		m.seen = map[string]Master{}
	}
	for _, master := range masters {
		if earlier, found := m.seen[master.ID]; found || len(m.seen) < maxSeen {
			m.seen[master.ID] = earlier.with(master)
		}
	}
}

// Held returns the keys that were last fetched, the newest first.
func (m *Masters) Held() []Master {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held
}

// Find returns the whole key with that ID.
func (m *Masters) Find(id string) (Master, error) {
	master := m.recall(id)
	if master.IsWhole() {
		return master, nil
	}
	held, err := m.Reload()
	if i := slices.Index(IDs(held), id); i >= 0 {
		master = master.with(held[i])
	}
	switch {
	case master.ID != "":
		return m.gather(master)
	case err != nil:
		return Master{}, fmt.Errorf("the cluster is encrypted, and %w", err)
	}
	return Master{}, fmt.Errorf("wrong master key: the cluster needs %s, and %s has only %s", id, m.Name, strings.Join(IDs(held), ", "))
}

// recall gives the zero Master if it has seen nothing of that one.
func (m *Masters) recall(id string) Master {
	if m == nil {
		return Master{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seen[id]
}
