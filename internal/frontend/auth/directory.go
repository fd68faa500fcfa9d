package auth

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/clock"
	"strake/internal/format"
	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wait"
)

const (
	// The accounts are loaded every refreshInterval. No promise rests on that, since commands carry the copy's version.
	refreshInterval = 3 * time.Second

	// loadPause bounds the loads that wrong names and signatures can cause.
	loadPause = 50 * time.Millisecond
)

var errJumped = rpc.Errorf(rpc.Unavailable, "the deadline clock jumped while the accounts were read")

// directory is a front-end's copy of all the accounts.
type directory struct {
	executor   partition.Executor
	configured []account.Account
	clock      *clock.Deadline
	log        *slog.Logger
	check      func(context.Context, account.Snapshot) error

	current   atomic.Pointer[view]
	asks      atomic.Uint64 // How many views have been asked for.
	wanted    chan struct{} // Somebody is waiting for a newer view.
	contact   contact
	decisions decisions
}

// view is the accounts as they were at some time after it was asked for.
type view struct {
	ask      uint64 // Its place among the directory's asks.
	replaced chan struct{}

	// The snapshot's time is counted on from when it was asked for, and from what the deadline clock's Jumped said then.
	loaded time.Time
	jumped time.Duration

	snapshot account.Snapshot
	index
}

// index is what is worked out from a snapshot. Views share one while the accounts do not change.
type index struct {
	accounts map[string]*keyring
	names    []string
	full     map[string]bool
	closed   map[string]bool
	links    map[string]*replication.Link
	uses     map[account.KeyDigest]*keyUse
	trust    *trust

	isUnconfirmed bool // The rows alone leave some account closed.
}

type keyring struct {
	keys         []*key
	version      credential.Version
	loopbackOnly bool
	overQuota    bool
	settings     blob.Settings

	refusesKeys      bool
	copySources      []string
	assignments      map[string]map[string][]access.Assignment // By issuer, and then by subject.
	delegationSecret []byte
	grantors         []account.Grantor

	// Until format 9, the groups in a user delegation key of 0.8.0 hold as they do there.
	takesUndated bool
	leavers      map[leaver]bool
}

func newDirectory(config Config) *directory {
	d := &directory{
		executor: config.Executor, configured: config.Accounts, clock: config.Clock, log: config.Log,
		check: config.CheckAccounts, wanted: make(chan struct{}, 1), decisions: decisions{ask: config.AskDecision},
	}
	d.current.Store(&view{replaced: make(chan struct{})})
	return d
}

func (v *view) isUsable() bool { return v.accounts != nil }

func (d *directory) run(ctx context.Context) {
	for failing := false; ; {
		err := d.load(ctx)
		for retries := 0; retries < 2 && (err == errJumped || err == account.ErrSeeded); retries++ { // Either may happen as a process starts.
			err = d.load(ctx)
		}
		if err != nil && !failing && ctx.Err() == nil {
			d.log.Info("cannot load the accounts at present", "error", err)
		}
		failing = err != nil
		if failing {
			d.contact.probe(ctx, d.executor)
		}
		if wait.Sleep(ctx, loadPause) != nil {
			return
		}
		if !failing {
			select {
			case <-d.wanted:
			case <-time.After(wait.UntilTick(refreshInterval)):
			case <-ctx.Done():
				return
			}
		}
	}
}

// load waits as long as any command does. New keys depend on it, so it must not
// be the first thing to fail when the cluster is slow.
func (d *directory) load(ctx context.Context) error {
	old := d.current.Load()
	fresh := &view{ask: d.asks.Add(1), replaced: make(chan struct{}), loaded: time.Now(), jumped: d.clock.Jumped(), index: old.index}
	var err error
	fresh.snapshot, err = account.Load(ctx, d.executor, old.snapshot)
	if err != nil {
		return err
	}
	if d.clock.Jumped()-fresh.jumped > partition.JumpTolerance { // The snapshot's time may or may not include the jump.
		return errJumped
	}
	if old.accounts == nil || fresh.snapshot.Version != old.snapshot.Version || fresh.snapshot.Format() != old.snapshot.Format() {
		if d.check != nil {
			if err := d.check(ctx, fresh.snapshot); err != nil {
				return err
			}
		}
		fresh.reindex(d.configured, d.decisions.latest)
	}
	if fresh.isUnconfirmed && d.decisions.hear(ctx) {
		fresh.reindex(d.configured, d.decisions.latest)
	}
	d.contact.note()
	d.current.Store(fresh)
	close(old.replaced)
	return nil
}

func (v *view) reindex(configured []account.Account, decided account.Decision) {
	old, given := v.index, v.snapshot.Given(decided)
	v.index = index{accounts: map[string]*keyring{}, full: map[string]bool{}, links: map[string]*replication.Link{}, uses: map[account.KeyDigest]*keyUse{}, trust: old.trust}
	if issuers := given.TrustedIssuers(); old.trust == nil || !slices.Equal(issuers, old.trust.verifier.Issuers()) {
		v.trust = newTrust(issuers)
	}
	v.closed, v.isUnconfirmed = map[string]bool{}, len(v.snapshot.Closed(configured)) > 0
	for _, name := range given.Closed(configured) {
		v.closed[name] = true
	}
	for _, a := range v.snapshot.Accounts(configured) {
		if v.closed[a.Name] { // So whoever asks is refused, by a fresh view, and checkOpen only words the refusal.
			a.Keys, a.Assignments, a.DelegationSecret, a.CopySources = nil, nil, nil, nil
		}
		v.accounts[a.Name], v.names = v.newKeyring(a, old.uses), append(v.names, a.Name)
		if a.Link != nil {
			v.links[a.Name] = a.Link
		}
		if a.Full {
			v.full[a.Name] = true
		}
	}
}

func (v *view) newKeyring(a account.Account, earlier map[account.KeyDigest]*keyUse) *keyring {
	ring := &keyring{
		loopbackOnly: a.LoopbackOnly, overQuota: a.Full && a.Quota > 0, settings: blob.Settings{Protection: a.Protection, Watches: a.Events.Watches()}, refusesKeys: a.RefusesKeys,
		assignments: map[string]map[string][]access.Assignment{}, delegationSecret: a.DelegationSecret, copySources: a.CopySources, grantors: a.Grantors,
		takesUndated: v.snapshot.Format() < format.V9, leavers: map[leaver]bool{},
	}
	for _, m := range a.Memberships {
		ring.leavers[leaver{principalName(m.Issuer, m.Holder), m.Group}] = m.Left
	}
	for _, given := range a.Assignments {
		if ring.assignments[given.Issuer] == nil {
			ring.assignments[given.Issuer] = map[string][]access.Assignment{}
		}
		ring.assignments[given.Issuer][given.Subject] = append(ring.assignments[given.Issuer][given.Subject], given)
	}
	ring.version = credential.Version{Scope: account.KeyScope(a.Name), Number: v.snapshot.Version}
	for slot, secret := range a.Keys {
		if len(secret) > 0 {
			k, digest := newKey(secret, ring.version), account.DigestOf(a.Name, secret)
			k.name, k.use = account.KeyName(slot), cmp.Or(v.uses[digest], earlier[digest], new(keyUse))
			ring.keys, v.uses[digest] = append(ring.keys, k), k.use
		}
	}
	return ring
}

// latest returns a view that is usable. With fresh, it is one that was asked for after the call began.
func (d *directory) latest(ctx context.Context, fresh bool) (*view, error) {
	if v := d.current.Load(); !fresh && v.isUsable() {
		return v, nil
	}
	return d.refresh(ctx)
}

// verify returns the key of the request's account that signed accepts, or nil.
// Before saying no it looks again, so that a new account or key works at once.
// It names the key for the access log, whether or not that allows the request.
func (d *directory) verify(r *rest.Request, by string, matches func(*key) bool) (*key, error) {
	signed := func(k *key) bool {
		matched := matches(k)
		if matched {
			r.Asker = rest.Asker{Credential: by, Identity: k.name}
		}
		return matched
	}
	if v := d.current.Load(); v.isUsable() {
		if k := v.verify(r, signed); k != nil {
			return k, nil
		}
	}
	v, err := d.refresh(r.Context())
	if err != nil {
		return nil, err
	}
	if ring := v.accounts[r.Account]; ring != nil && ring.refusesKeys && slices.ContainsFunc(ring.keys, signed) {
		return nil, errKeysRefused
	}
	return v.verify(r, signed), nil
}

// refresh returns a view that was asked for after the call began.
func (d *directory) refresh(ctx context.Context) (*view, error) {
	defer trace.RequestOf(ctx).AddSince(trace.Lookup, time.Now())
	v := d.current.Load()
	for begun := d.asks.Load(); v.ask <= begun; v = d.current.Load() {
		select {
		case d.wanted <- struct{}{}:
		default:
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, rpc.Errorf(rpc.Unavailable, "the accounts cannot be loaded")
		}
	}
	return v, nil
}

func (v *view) verify(r *rest.Request, signed func(*key) bool) *key {
	ring := v.accounts[r.Account]
	if ring == nil || ring.refusesKeys || ring.loopbackOnly && !r.Peer.IsLoopback() {
		return nil
	}
	for _, k := range ring.keys {
		if signed(k) {
			r.MarkSigned()
			return k
		}
	}
	return nil
}
