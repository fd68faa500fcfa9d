package node

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"strake/internal/object/account"
	"strake/internal/object/withdrawal"
)

// accessFile lies beside a front-end's node.toml, from format 8.
const accessFile = "access.json"

type storedAccess struct {
	Cluster     string                        `json:"cluster"`
	Accounts    map[string]account.Remembered `json:"accounts"`
	Withdrawals map[string][]withdrawal.Note  `json:"withdrawals,omitempty"`
	Checksum    uint32                        `json:"checksum"`
}

func (s storedAccess) checksum() uint32 {
	s.Checksum = 0
	encoded, _ := json.Marshal(s) // It has only text and numbers.
	return crc32.ChecksumIEEE(encoded)
}

// addAccessMemory starts afresh if the file is damaged or another cluster's. No request waits for its disk.
func (p *process) addAccessMemory(accounts account.Registry) (_ *account.Memory, _ withdrawal.File, awaitSaved func(context.Context) error) {
	path := filepath.Join(filepath.Dir(p.config.path), accessFile)
	var stored storedAccess
	encoded, _ := os.ReadFile(path)
	if json.Unmarshal(encoded, &stored) != nil || stored.Checksum != stored.checksum() || stored.Cluster != p.config.Cluster {
		stored = storedAccess{Cluster: p.config.Cluster}
	}
	var mu sync.Mutex
	changed, flushes := make(chan struct{}, 1), make(chan chan struct{})
	write := func() {
		mu.Lock()
		latest := stored
		mu.Unlock()
		latest.Checksum = latest.checksum()
		if err := writeJSON(path, latest); err != nil {
			p.log.Error("cannot store what the node knows of the accounts' credentials", "file", path, "error", err)
		}
	}
	p.parts = append(p.parts, part{name: "memory of access", run: infallible(func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
				write()
			case done := <-flushes:
				if len(changed) > 0 {
					<-changed
					write()
				}
				close(done)
			}
		}
	})})
	awaitSaved = func(ctx context.Context) error {
		done := make(chan struct{})
		select {
		case flushes <- done:
		case <-ctx.Done():
		}
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	save := func(change func()) {
		mu.Lock()
		defer mu.Unlock()
		change()
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	saveAccounts := func(known map[string]account.Remembered) { save(func() { stored.Accounts = known }) }
	saveNotes := func(notes map[string][]withdrawal.Note) { save(func() { stored.Withdrawals = notes }) }
	isRemoved := func(node string) bool { return p.membership.Current().Removes(node) }
	return &account.Memory{Registry: accounts, Log: p.log, Known: stored.Accounts, Save: saveAccounts}, withdrawal.File{Node: p.config.ID, IsRemoved: isRemoved, Saved: stored.Withdrawals, Save: saveNotes}, awaitSaved
}
