package account

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/wait"
)

// KeyScope is that of an account's keys and roles. Their version is that of a Snapshot which has them.
func KeyScope(name string) *access.Scope {
	return &access.Scope{Name: name + "/keys", Home: []byte(partitionKey), Within: access.AccountKeys(name), EmptyRead: access.EmptyRead}
}

// withdrawsAccessOf reports whether storing r in place of old may refuse a request that old admitted.
func (r record) withdrawsAccessOf(old record) bool {
	losesRole := len(r.Assignments) < len(old.Assignments) || !slices.Equal(r.Assignments[:len(old.Assignments)], old.Assignments)
	losesDelegation := len(old.DelegationSecret) > 0 && !bytes.Equal(r.DelegationSecret, old.DelegationSecret)
	stopsServing := old.Link.ServesClients(false) && !r.Link.ServesClients(false) || old.Link.ServesClients(true) && !r.Link.ServesClients(true)
	return stopsServing || r.withdrawsKeysOf(old) || r.RefusesKeys && !old.RefusesKeys || losesRole || losesDelegation
}

// withdrawsKeysOf reports whether storing r in place of old may take a key away. Old is zero if there was no row.
// A row that amends a configured account overrides a key even if it had none in that slot.
func (r record) withdrawsKeysOf(old record) bool {
	hadKeys := r.Amends || slices.ContainsFunc(old.Keys[:], func(key []byte) bool { return len(key) > 0 })
	return hadKeys && !slices.EqualFunc(r.Keys[:], old.Keys[:], bytes.Equal)
}

// reviewInterval is how often the leader looks for unfinished work.
const reviewInterval = 3 * time.Second

// Revoker finishes the replacements of keys that were interrupted. The leading coordinator runs one.
type Revoker struct {
	Executor partition.Executor
	Log      *slog.Logger
}

// Run looks for them every few seconds, until ctx ends.
func (v Revoker) Run(ctx context.Context) {
	for wait.Sleep(ctx, reviewInterval) == nil {
		if err := catalog.ResumeRevocations(ctx, v.Executor, []byte(partitionKey)); err != nil {
			v.Log.Debug("replaced keys cannot be revoked everywhere at present", "error", err)
		}
	}
}
