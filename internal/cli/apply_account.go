package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	frontblob "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	fronttable "strake/internal/frontend/table"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
)

// accountPlan adds the steps for one account.
type accountPlan struct {
	*applyPlan
	ctx    context.Context
	at     spot
	wanted declaredAccount
	old    account.Account // It has only a name if it is to be made.
	isNew  bool
}

func (p *applyPlan) planAccount(ctx context.Context, at spot, d declaredAccount) {
	old, exists := p.present.Find(d.Name, p.Configured)
	old.Name = d.Name
	a, before := accountPlan{p, ctx, at, d, old, !exists}, len(p.steps)
	if a.isNew {
		a.change(at, "create the account", func(ctx context.Context) (account.Account, error) { return p.Create(ctx, d.Name) })
	} else {
		at.check(p.present.CheckOpen(d.Name))
	}
	for _, plan := range []func(){a.planKeys, a.planQuota, a.planGrants, a.planProtection, a.planContainers, a.planTables, a.planQueues, a.planRules, a.planEvents, a.planCopySources} {
		plan()
	}
	p.add(at, "", func(ctx context.Context) error {
		return cmp.Or(p.EnforceAll(ctx, d.Name), catalog.FinishRevocation(ctx, p.Executor, account.KeyScope(d.Name)))
	})
	if role := p.present.LinkOf(d.Name).Site.Role; !role.TakesWrites() { // So the same file serves both sites.
		p.steps, p.notes = p.steps[:before], append(p.notes, fmt.Sprintf("%s: left alone, since this site is %s for it", d.Name, role))
	}
}

func (a accountPlan) do(at spot, text string, do func(context.Context) error) {
	a.add(at, a.old.Name+": "+text, do)
}

func (a accountPlan) change(at spot, text string, change func(context.Context) (account.Account, error)) {
	a.do(at, text, func(ctx context.Context) error { _, err := change(ctx); return err })
}

// exists asks for a container, a table or a queue, unless the account is new.
func (a accountPlan) exists(ask func() error) bool {
	if a.isNew || a.failure != nil || a.at.file.mistake != nil || !a.present.LinkOf(a.old.Name).Site.Role.TakesWrites() {
		return false
	}
	err := ask()
	if _, missing := errors.AsType[*partition.Refusal](err); !missing {
		a.failure = err
	}
	return err == nil
}

// unlisted returns what the account has and the file lacks, if that is to go. It also holds the rest to the account's limit.
func unlisted[T any](a accountPlan, what account.Countable, present, listed []T, same func(T, T) bool) []T {
	others := slices.DeleteFunc(slices.Clone(present), func(old T) bool { return slices.ContainsFunc(listed, func(t T) bool { return same(old, t) }) })
	if a.prune {
		a.at.check(what.Check(len(listed)))
		return others
	}
	a.at.check(what.Check(len(listed) + len(others)))
	return nil
}

func (a accountPlan) planKeys() {
	var seen []string
	for slot, source := range a.wanted.Keys {
		at := a.at.at("keys", slot)
		if !at.need(slot < account.KeyCount, "an account has only %d keys", account.KeyCount) {
			return
		}
		at.need(!source.IsInline(), "a key must be file:PATH or command:PROGRAM, so that this file holds no secret")
		key, err := parseKey(at.fetch(source))
		at.need(err == nil, "the key %v", err)
		once(at, &seen, string(key))
		if slot < len(a.old.Keys) && bytes.Equal(key, a.old.Keys[slot]) {
			if a.old.Name == a.cluster.Account {
				a.add(at, "", func(ctx context.Context) error { return recordKeys(ctx, a.Registry, *a.cluster) }) // An earlier run may have been interrupted.
			}
			continue
		}
		at.need(!a.present.HasHadKey(a.old.Name, key), "%w", account.ErrKeyUsed)
		a.do(at, "set "+account.KeyName(slot), func(ctx context.Context) error { return replaceKey(ctx, a.Registry, a.cluster, a.old.Name, slot, key) })
	}
	if accepts := given(a.wanted.SharedKeys, !a.old.RefusesKeys); accepts == a.old.RefusesKeys {
		a.change(a.at.at("shared_keys"), "turn shared keys "+onOrOff(accepts), func(ctx context.Context) (account.Account, error) {
			return a.RefuseKeys(ctx, a.old.Name, !accepts)
		})
	}
}

func (a accountPlan) planQuota() {
	if a.wanted.Quota == nil {
		return
	}
	quota, err := parseQuota(*a.wanted.Quota)
	if at := a.at.at("quota"); at.check(err) && quota != a.old.Quota {
		a.change(at, "set the quota to "+*a.wanted.Quota, func(ctx context.Context) (account.Account, error) { return a.SetQuota(ctx, a.old.Name, quota) })
	}
}

func describeGrant(g access.Assignment) string {
	return fmt.Sprintf("%s/%s the role %q in %s", g.Issuer, g.Subject, g.Role.Name(), cmp.Or(g.Scope, "the account"))
}

func (a accountPlan) planGrants() {
	var listed, seen []access.Assignment
	for i, d := range a.wanted.Grants {
		at := a.at.at("grants", i)
		g, err := parseHolder(d.Holder)
		at.at("holder").check(err)
		at.at("holder").need(slices.Contains(a.issuers, g.Issuer), "there is no issuer %q", g.Issuer)
		g.Role, err = access.ParseRole(d.Role)
		if at.at("role").check(err) && d.Scope != nil {
			g.Scope = strings.ToLower(*d.Scope)
			at.at("scope").check(checkScope(g.Role, *d.Scope))
		}
		once(at, &seen, g)
		g.DelegateFor = time.Duration(at.at("delegate_for").period(d.DelegateFor, 0))
		at.at("delegate_for").check(checkDelegation(g, "delegate_for"))
		listed = append(listed, g)
	}
	if a.at.file.mistake != nil {
		return
	}
	for _, g := range unlisted(a, account.Grants, a.old.Assignments, listed, access.Assignment.SameGrant) {
		a.change(a.at, "take from "+describeGrant(g), func(ctx context.Context) (account.Account, error) { return a.Revoke(ctx, a.old.Name, g) })
	}
	for i, g := range listed {
		if !slices.Contains(a.old.Assignments, g) {
			a.change(a.at.at("grants", i), "grant "+describeGrant(g), func(ctx context.Context) (account.Account, error) { return a.Grant(ctx, a.old.Name, g) })
		}
	}
}

func (a accountPlan) planProtection() {
	d := a.wanted
	keep := func(key string, text *string, present time.Duration) time.Duration {
		length := time.Duration(a.at.at(key).period(text, period(present)))
		a.at.at(key).need(length <= account.MaxKeep, "what is deleted can be kept for at most %s", period(account.MaxKeep))
		return length
	}
	edit := func(p *blob.Protection) {
		p.Versioning, p.PermanentDelete = given(d.Versioning, p.Versioning), given(d.PermanentDelete, p.PermanentDelete)
		p.KeepBlobs, p.KeepContainers = keep("keep_blobs", d.KeepBlobs, p.KeepBlobs), keep("keep_containers", d.KeepContainers, p.KeepContainers)
	}
	p := a.old.Protection
	edit(&p)
	if p != a.old.Protection {
		text := fmt.Sprintf("set versioning %s, keep_blobs %s, keep_containers %s and permanent_delete %s",
			onOrOff(p.Versioning), period(p.KeepBlobs), period(p.KeepContainers), onOrOff(p.PermanentDelete))
		a.change(a.at, text, func(ctx context.Context) (account.Account, error) { return a.Protect(ctx, a.old.Name, edit) })
	}
}

func (a accountPlan) container(executor partition.Executor, name string) blob.Container {
	return blob.Container{Catalog: catalog.New(catalog.Containers, executor), Account: a.old.Name, Name: name}
}

// create makes a container, a table or a queue. A client may have been quicker.
func (a accountPlan) create(at spot, what string, create func(context.Context, partition.Executor) error) {
	a.do(at, "create the "+what, func(ctx context.Context) error {
		executor, err := a.Guarded(ctx)
		if err == nil {
			err = create(ctx, executor)
		}
		if refusal, ok := errors.AsType[*partition.Refusal](err); ok && (refusal.Code == catalog.Containers.Exists || refusal.Code == catalog.Tables.Exists) {
			return nil
		}
		return err
	})
}

func (a accountPlan) planContainers() {
	var seen []string
	for i, d := range a.wanted.Containers {
		at, container := a.at.at("containers", i), a.container(a.Executor, d.Name)
		at.at("name").need(d.Name != blob.FeedContainer && frontblob.CheckNames(blob.Ref{Container: container}) == nil, "%q is not the name of a container", d.Name)
		once(at.at("name"), &seen, d.Name)
		var old blob.ContainerStatus
		if !a.exists(func() (err error) { old, err = container.Stat(a.ctx, ""); return err }) {
			a.create(at, "container "+d.Name, func(ctx context.Context, executor partition.Executor) error {
				_, err := a.container(executor, d.Name).Create(ctx, nil, access.Rules{}.Public)
				return err
			})
		}
		a.planRetention(at, d, container, old.Policy)
	}
}

func (a accountPlan) planRetention(at spot, d declaredContainer, container blob.Container, old blob.ContainerPolicy) {
	change := blob.RetentionChange{Lock: given(d.Locked, false)}
	change.Retention = blob.Optional{Set: d.RetainFor != nil, Value: int64(at.at("retain_for").period(d.RetainFor, 0))}
	change.AllowAppends.Set = d.AllowAppends != nil
	if given(d.AllowAppends, false) {
		change.AllowAppends.Value = 1
	}
	at.at("locked").need(!old.Locked || given(d.Locked, true), "a period cannot be unlocked")
	if change == (blob.RetentionChange{}) {
		return
	}
	policy, err := change.ApplyTo(old)
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused {
		at.at("retain_for").check(errors.New(strings.TrimSuffix(refusal.Detail, ".")))
	}
	if policy.Retention == old.Retention && policy.Locked == old.Locked && policy.AllowAppends == old.AllowAppends {
		a.add(at, "", func(ctx context.Context) error { return container.Catalog.ResumeRevocations(ctx, a.old.Name) })
		return
	}
	text := fmt.Sprintf("retain the blobs of %s for %s, with allow_appends %s", d.Name, period(policy.Retention), onOrOff(policy.AllowAppends))
	if policy.Locked {
		text += ", locked for good"
	}
	a.do(at, text, func(ctx context.Context) error { _, err := container.Retain(ctx, change); return err })
}

func (a accountPlan) planTables() {
	var seen []string
	var listed []account.RowRule
	for i, d := range a.wanted.Tables {
		at := a.at.at("tables", i)
		at.at("name").need(fronttable.CheckName([]byte(d.Name)) == nil, "%q is not the name of a table", d.Name)
		once(at.at("name"), &seen, strings.ToLower(d.Name))
		if !a.exists(func() error {
			_, err := catalog.New(catalog.Tables, a.Executor).Get(a.ctx, a.old.Name, d.Name)
			return err
		}) {
			a.create(at, "table "+d.Name, func(ctx context.Context, executor partition.Executor) error {
				_, err := catalog.New(catalog.Tables, executor).Create(ctx, a.old.Name, catalog.Entry{Name: d.Name})
				return err
			})
		}
		if d.RowsAfter != nil {
			listed = append(listed, account.RowRule{Table: d.Name, Age: time.Duration(at.at("rows_after").period(d.RowsAfter, 0))})
		}
	}
	sameTable := func(r, other account.RowRule) bool { return strings.EqualFold(r.Table, other.Table) }
	going := unlisted(a, account.RowRules, a.old.RowRules, listed, sameTable)
	for i := range going {
		going[i].Age = 0
	}
	for _, r := range append(going, listed...) {
		var old time.Duration
		if i := slices.IndexFunc(a.old.RowRules, func(other account.RowRule) bool { return sameTable(r, other) }); i >= 0 {
			old = a.old.RowRules[i].Age
		}
		if r.Age != old {
			a.change(a.at, fmt.Sprintf("set rows_after of the table %s to %s", r.Table, period(r.Age)), func(ctx context.Context) (account.Account, error) {
				return a.SetRowRule(ctx, a.old.Name, r.Table, r.Age)
			})
		}
	}
}

func (a accountPlan) hasQueue(name string) bool {
	return a.exists(func() error {
		_, _, err := queue.Client{Executor: a.Executor}.Describe(a.ctx, queue.Name{Account: a.old.Name, Queue: name})
		return err
	})
}

func (a accountPlan) planQueues() {
	var seen []string
	for i, name := range a.wanted.Queues {
		at := a.at.at("queues", i)
		at.need(rest.CheckName(name) == nil, "%q is not the name of a queue", name)
		once(at, &seen, name)
		if !a.hasQueue(name) {
			a.create(at, "queue "+name, func(ctx context.Context, executor partition.Executor) error {
				_, _, err := queue.Client{Executor: executor}.Create(ctx, queue.Name{Account: a.old.Name, Queue: name}, nil)
				return err
			})
		}
	}
}

func (a accountPlan) hasContainer(name string) bool {
	return a.exists(func() error { _, err := a.container(a.Executor, name).Stat(a.ctx, ""); return err })
}

// needs refuses a name that neither the file nor the account has. A second site cannot tell.
func (a accountPlan) needs(at spot, found bool, what string) {
	at.need(found || !a.present.LinkOf(a.old.Name).Site.Role.TakesWrites(), "the account has no %s, and this file declares none", what)
}

func (a accountPlan) needsContainer(at spot, name string) {
	a.needs(at, slices.ContainsFunc(a.wanted.Containers, func(d declaredContainer) bool { return d.Name == name }) || a.hasContainer(name), fmt.Sprintf("container %q", name))
}

func (a accountPlan) planRules() {
	var seen, listed []blob.Rule
	for i, d := range a.wanted.Rules {
		at := a.at.at("rules", i)
		r, err := parseRulePrefix(d.Prefix)
		at.at("prefix").check(err)
		once(at.at("prefix"), &seen, r)
		a.needsContainer(at.at("prefix"), r.Container)
		r.BlobAge, r.VersionAge = time.Duration(at.at("blobs_after").period(d.BlobsAfter, 0)), time.Duration(at.at("versions_after").period(d.VersionsAfter, 0))
		r.CoolAge = time.Duration(at.at("cool_after").period(d.CoolAfter, 0))
		at.need(r.BlobAge > 0 || r.VersionAge > 0 || r.CoolAge > 0, "a rule needs blobs_after, versions_after or cool_after")
		listed = append(listed, r)
	}
	set := func(at spot, text string, r blob.Rule) {
		a.change(at, text, func(ctx context.Context) (account.Account, error) { return a.SetRule(ctx, a.old.Name, r) })
	}
	for _, r := range unlisted(a, account.Rules, a.old.Rules, listed, func(r, other blob.Rule) bool { return r.Container == other.Container && r.Prefix == other.Prefix }) {
		set(a.at, fmt.Sprintf("remove the rule for %q", r.Container+"/"+r.Prefix), blob.Rule{Container: r.Container, Prefix: r.Prefix})
	}
	for i, r := range listed {
		if !slices.Contains(a.old.Rules, r) {
			set(a.at.at("rules", i), fmt.Sprintf("set the rule for %q to blobs_after %s, versions_after %s and cool_after %s", r.Container+"/"+r.Prefix, period(r.BlobAge), period(r.VersionAge), period(r.CoolAge)), r)
		}
	}
}

func (a accountPlan) planEvents() {
	d, old := a.wanted, a.old.Events
	endpoint, err := a.blobEndpoint(a.old, given(d.BlobEndpoint, ""), "blob_endpoint")
	a.at.at("blob_endpoint").check(err)
	on, keep := given(d.ChangeFeed, old.ChangeFeed), a.at.at("keep_change_feed").period(d.KeepChangeFeed, period(old.KeepFeed))
	if on != old.ChangeFeed || keep != period(old.KeepFeed) || d.BlobEndpoint != nil && endpoint != old.Endpoint || on && !a.hasContainer(blob.FeedContainer) {
		a.change(a.at.at("change_feed"), fmt.Sprintf("set change_feed %s, keep_change_feed %s and blob_endpoint %s", onOrOff(on), describeAge(time.Duration(keep)), endpoint),
			func(ctx context.Context) (account.Account, error) {
				return a.SetChangeFeed(ctx, a.old.Name, endpoint, on, time.Duration(keep))
			})
	}
	listed := a.listedSubscriptions()
	for _, s := range unlisted(a, account.Subscriptions, old.Subscriptions, listed, func(s, other account.Subscription) bool { return s.Name == other.Name }) {
		a.change(a.at, "remove the subscription "+s.Name+", and its undelivered events", func(ctx context.Context) (account.Account, error) {
			return a.Unsubscribe(ctx, a.old.Name, s.Name)
		})
	}
	for i, s := range listed {
		present, _ := old.Find(s.Name)
		present.Generation = ""
		if present != s {
			a.change(a.at.at("subscriptions", i), "set the subscription "+s.Name, func(ctx context.Context) (account.Account, error) {
				return a.Subscribe(ctx, a.old.Name, endpoint, s)
			})
		}
	}
}

func (a accountPlan) listedSubscriptions() (listed []account.Subscription) {
	var seen []string
	for i, d := range a.wanted.Subscriptions {
		at := a.at.at("subscriptions", i)
		s := account.Subscription{Name: d.Name, Queue: d.Queue, Webhook: string(d.Webhook), Batch: given(d.Batch, account.DefaultBatch)}
		if !isWebURL(s.Webhook) {
			s.Webhook = at.at("webhook").fetch(d.Webhook)
		}
		s.Container, s.Prefix, _ = strings.Cut(d.From, "/")
		at.need((d.Queue == "") != (d.Webhook == "") && (d.Queue == "" || d.Batch == nil), "a subscription has a queue, or else a webhook and perhaps a batch")
		at.check(checkSubscription(s, ""))
		once(at.at("name"), &seen, s.Name)
		a.needsContainer(at.at("from"), s.Container)
		a.needs(at.at("queue"), s.Queue == "" || slices.Contains(a.wanted.Queues, s.Queue) || a.hasQueue(s.Queue), fmt.Sprintf("queue %q", s.Queue))
		listed = append(listed, s)
	}
	return listed
}

func (a accountPlan) planCopySources() {
	var listed origins
	for i, text := range a.wanted.CopySources {
		a.at.at("copy_sources", i).check(listed.Set(text))
	}
	remove := unlisted(a, account.CopySources, a.old.CopySources, listed, func(origin, other string) bool { return origin == other })
	add := slices.DeleteFunc(listed, func(origin string) bool { return slices.Contains(a.old.CopySources, origin) })
	if len(add)+len(remove) > 0 {
		a.change(a.at.at("copy_sources"), fmt.Sprintf("add the copy sources %q, and remove %q", []string(add), remove), func(ctx context.Context) (account.Account, error) {
			return a.ChangeCopySources(ctx, a.old.Name, add, remove)
		})
	}
}
