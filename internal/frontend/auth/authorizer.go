// Package auth decides who sent a request, and what they may do.
//
// Authenticate turns a request into a Grant: from a shared key, from a shared access
// signature (SAS), from the roles of a bearer token's holder, or from a container's being public. An operation then
// states its Need to Grant.Allow.
//
// Invariants:
//  1. A grant is for the account in the request's path, and no other.
//  2. Whatever a Need does not name is refused to all but the holders of a key.
//  3. A replaced key, a revoked role or a changed policy admits no request that arrives after the change has returned (see package
//     credential), and stops those under way within a few seconds. No copy that may be outdated refuses a request.
//  4. Anonymous callers cannot make a cache grow, or flood the owner of what it caches.
//  5. Dates and expiry go by the cluster's time, never by this machine's clock. While that time is in
//     doubt, a signature that may have expired is refused.
//  6. Of the ways in which a signed string can be divided into fields, at most one is accepted.
//  7. An account that a loss has closed admits nobody, and its requests get 503.
package auth

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"strake/internal/clock"
	"strake/internal/frontend/credential"
	"strake/internal/frontend/recent"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
)

// Resource names a container, a table or a queue.
type Resource struct {
	Service rest.Kind
	Account string
	Name    string // In lower case.
}

func resource(r *rest.Request, name string) Resource {
	return Resource{r.Service, r.Account, name}.detached()
}

// detached copies the names, so that a cache does not keep a request's memory.
func (r Resource) detached() Resource {
	return Resource{r.Service, strings.Clone(r.Account), strings.Clone(strings.ToLower(r.Name))}
}

// Config is what an Authorizer needs.
type Config struct {
	Executor partition.Executor
	Accounts []account.Account // Those from the node's configuration.

	// CheckAccounts, if set, must succeed before anybody is admitted by a snapshot.
	CheckAccounts func(context.Context, account.Snapshot) error

	// AskDecision, if set, returns what an operator has chosen for the accounts that a loss has closed.
	AskDecision func(context.Context) (account.Decision, error)

	// Rules looks up a resource's rules. One that does not exist has none. An anonymous look-up is not charged to the account.
	Rules func(ctx context.Context, of Resource, anonymous bool) (Rules, error)

	Clock *clock.Deadline // The process's. Nil for one that never jumps.
	Log   *slog.Logger
}

// Authorizer authenticates requests, while Run runs.
type Authorizer struct {
	directory *directory
	checker   *credential.Checker
	fetcher   keyFetcher

	// Anonymous callers have a cache of their own, so that they cannot crowd out signed requests.
	policies, public *recent.Cache[Resource, Rules]
}

// New makes an Authorizer.
func New(config Config) *Authorizer {
	if config.Clock == nil {
		config.Clock = clock.NewDeadline(clock.Source{})
	}
	d := newDirectory(config)
	return &Authorizer{
		directory: d,
		fetcher:   keyFetcher{directory: d},
		checker:   credential.NewChecker(config.Executor, config.Clock),
		policies:  newRulesCache(config, false),
		public:    newRulesCache(config, true),
	}
}

// Run keeps the accounts and the issuers' keys fresh, and stores the uses of keys, until ctx ends.
func (a *Authorizer) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { a.fetcher.run(ctx) })
	running.Go(func() { a.storeKeyUseRegularly(ctx) })
	a.directory.run(ctx)
}

// Ready reports whether the accounts are known, and the front-end has lately reached some range.
func (a *Authorizer) Ready() bool {
	d := a.directory
	return d.current.Load().isUsable() && d.contact.isRecent()
}

// Accounts returns the names of the accounts, as last seen.
func (a *Authorizer) Accounts() []string { return a.directory.current.Load().names }

// AdmitsJobs reports whether background jobs may act on an account, as last seen.
func (a *Authorizer) AdmitsJobs(account string) bool {
	v := a.directory.current.Load()
	_, err := v.snapshot.JobsOf(account)
	return v.isUsable() && err == nil
}

// Full returns the accounts that hold more than they may, as last seen. The map is read-only.
func (a *Authorizer) Full() map[string]bool { return a.directory.current.Load().full }

// IsOverQuota reports whether an account is Full by a quota that an operator has set, as last seen.
func (a *Authorizer) IsOverQuota(account string) bool {
	ring := a.directory.current.Load().accounts[account]
	return ring != nil && ring.overQuota
}

// HasSeen reports whether an account exists, as last seen.
func (a *Authorizer) HasSeen(account string) bool {
	return a.directory.current.Load().accounts[account] != nil
}

// Knows reports whether an account exists. Before saying no it looks again, since the account or the front-end may be new.
func (a *Authorizer) Knows(ctx context.Context, account string) (bool, error) {
	if a.HasSeen(account) {
		return true, nil
	}
	v, err := a.directory.refresh(ctx)
	return err == nil && v.accounts[account] != nil, err
}

// Link returns an account's link to its other site as last seen, or nil if it has never had one.
func (a *Authorizer) Link(name string) *replication.Link {
	return a.directory.current.Load().links[name]
}

// Protection returns what an account keeps of its deletes, as last seen.
func (a *Authorizer) Protection(account string) blob.Protection {
	return a.settings(account).Protection
}

// MayCopyFrom reports whether an origin was among an account's outside sources, when the accounts were last read.
func (a *Authorizer) MayCopyFrom(account, origin string) bool {
	ring := a.directory.current.Load().accounts[account]
	return ring != nil && slices.Contains(ring.copySources, origin)
}

func (a *Authorizer) settings(account string) blob.Settings {
	if ring := a.directory.current.Load().accounts[account]; ring != nil {
		return ring.settings
	}
	return blob.Settings{}
}

// SettingsSince implements blob.Protections.
func (a *Authorizer) SettingsSince(ctx context.Context, account string, version uint64) (blob.Settings, error) {
	if a.directory.current.Load().snapshot.Version < version {
		if err := a.Refresh(ctx); err != nil {
			return blob.Settings{}, err
		}
	}
	return a.settings(account), nil
}

// Refresh returns once the accounts have been read again.
func (a *Authorizer) Refresh(ctx context.Context) error {
	_, err := a.directory.refresh(ctx)
	return err
}

// Forget drops what is cached of the rules of a resource in r's account, after r may have changed them.
func (a *Authorizer) Forget(r *rest.Request, name string) {
	changed := resource(r, name)
	a.policies.Forget(changed)
	a.public.Forget(changed)
}

// Authenticate checks the request's credentials. The grant is good for as long as r is. Its commands and its
// transfers fail once those have been revoked.
func (a *Authorizer) Authenticate(r *rest.Request) (Grant, error) {
	grant, err := a.grant(r)
	if err == nil && !grant.Anonymous() {
		err = a.checkBrowser(r)
	}
	if err == nil {
		err = r.Admit()
	}
	if err == nil && (grant.Anonymous() || rest.IsSource(r)) {
		err = a.recordSite(r)
	}
	if err != nil {
		return Grant{}, cmp.Or(a.directory.current.Load().checkOpen(r.Account), err)
	}
	a.record(r, grant)
	return grant, nil
}

func (a *Authorizer) grant(r *rest.Request) (Grant, error) {
	_, signed := r.LookupQuery("sig")
	if authorization := r.Header("Authorization"); authorization != "" {
		// Of a request that has both, either is enough.
		if grant, err := a.byHeader(r, authorization); err == nil || !signed {
			return grant, err
		}
	}
	switch {
	case signed && isDelegated(r):
		return a.byDelegation(r)
	case signed:
		return a.bySignature(r)
	}
	return a.anonymously(r)
}

func (a *Authorizer) byHeader(r *rest.Request, authorization string) (Grant, error) {
	if token, found := cutBearer(authorization); found {
		return a.byBearer(r, token)
	}
	return a.bySharedKey(r, authorization)
}

func (a *Authorizer) anonymously(r *rest.Request) (Grant, error) {
	container, _, _ := strings.Cut(r.Path, "/")
	if r.Service != rest.Blob || container == "" || len(container) > rest.MaxNameBytes {
		return Grant{}, errAnonymous
	}
	if known, err := a.Knows(r.Context(), r.Account); !known {
		return Grant{}, cmp.Or(err, errAnonymous)
	}
	rules, err := a.rule(r, container, access.Policy{})
	if err != nil {
		return Grant{}, err
	}
	return Grant{rules: rules, container: container}, nil
}

// failed refuses credentials. The SDKs look for the reason in an element of its own.
func failed(reason string) error {
	return &rest.Error{Code: "AuthenticationFailed", Detail: reason, Fields: []rest.Field{{Name: "AuthenticationErrorDetail", Value: reason}}}
}
