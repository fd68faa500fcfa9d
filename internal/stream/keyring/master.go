package keyring

import (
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
	"strake/internal/stream"
)

// Master is a master key.
type Master struct {
	ID      string // It follows from the key, and tells nothing of it.
	wrapper cipher.AEAD
}

// NewMasterText draws a master key, as one line of what ParseMasters takes.
func NewMasterText() string { return base64.StdEncoding.EncodeToString(randomKey()) + "\n" }

// ParseMasters takes one key a line, in Base64, the newest first. Lines that start with # are comments.
func ParseMasters(text string) (masters []Master, err error) {
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		key, err := base64.StdEncoding.DecodeString(line)
		if err != nil || len(key) != stream.KeyBytes {
			return nil, fmt.Errorf("line %d is not %d bytes in Base64", i+1, stream.KeyBytes)
		}
		masters = append(masters, newMaster(key))
	}
	if len(masters) == 0 {
		return nil, errors.New("it holds no key")
	}
	return masters, nil
}

func newMaster(key []byte) Master {
	const idBytes = 8
	derived, err := hkdf.Key(sha256.New, key, nil, "strake master key", stream.KeyBytes+idBytes)
	if err != nil {
		invariant.Broken("deriving from a master key: %v", err)
	}
	wrapper, err := cipher.NewGCMWithRandomNonce(newCipher(derived[:stream.KeyBytes]))
	if err != nil {
		invariant.Broken("wrapping with a master key: %v", err)
	}
	return Master{hex.EncodeToString(derived[stream.KeyBytes:]), wrapper}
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
	if err != nil {
		return nil, fmt.Errorf("cannot use the master key from %s: %w", m.Name, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = masters
	if m.seen == nil {
		m.seen = map[string]Master{}
	}
	for _, master := range masters {
		if len(m.seen) < maxSeen {
			m.seen[master.ID] = master
		}
	}
	return masters, nil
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

// Find returns the key with that ID.
func (m *Masters) Find(id string) (Master, error) {
	if master, found := m.recall(id); found {
		return master, nil
	}
	held, err := m.Reload()
	if err != nil {
		return Master{}, fmt.Errorf("the cluster is encrypted, and %w", err)
	}
	if i := slices.Index(IDs(held), id); i >= 0 {
		return held[i], nil
	}
	return Master{}, fmt.Errorf("wrong master key: the cluster needs %s, and %s has only %s", id, m.Name, strings.Join(IDs(held), ", "))
}

func (m *Masters) recall(id string) (master Master, found bool) {
	if m == nil {
		return master, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	master, found = m.seen[id]
	return master, found
}
