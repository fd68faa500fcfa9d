package catalog

import (
	"context"
	"strings"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// RulesScope is that of a name's access rules. Their versions are the catalog's, so a delete revokes them too.
// It covers every generation of the name, since the rules of one must not admit anybody to the next.
func (s Service) RulesScope(account, name string) *access.Scope {
	return rulesScope(keys.AppendEscaped(nil, s.Scope(account)), name)
}

func rulesScope(home []byte, name string) *access.Scope {
	within := keys.Prefixed(keys.AppendEscaped(home[:len(home):len(home)], "/"+strings.ToLower(name)+"/"))
	return &access.Scope{Name: string(keys.Unescape(home)), Home: home, Within: within, EmptyRead: access.EmptyRead}
}

// Rules returns a name's access rules and their version. A name that does not exist has none.
// It waits for a delete that is under way, whose minimum version would otherwise admit the rules that it is about to remove.
func (c *Catalog) Rules(ctx context.Context, account, name string) (rules access.Rules, version uint64, err error) {
	a, err := c.lookUpOpen(ctx, account, name)
	if c.isNotFound(err) {
		return access.Rules{}, 0, nil
	}
	return a.entry.Access, a.version, err
}

// SetAccess replaces an entry's Access. The old rules admit nobody once it has succeeded.
func (c *Catalog) SetAccess(ctx context.Context, account, name string, rules access.Rules) (Entry, error) {
	return c.RunAndEnforce(ctx, account, name, setAccess, rules.Append(nil))
}

// narrowAccess is sent only by front-ends of 0.8.0, during an upgrade.
var narrowAccess = EntryCommand(0xda, "catalog.narrow-access", partition.Deletes, func(tx partition.Tx, e *Entry, args []byte) ([]byte, error) {
	var kept access.Kept
	err := wire.Unmarshal(args, &kept)
	if left, narrowed := kept.Narrow(e.Access, base.TicksOf(e.Modified)); narrowed {
		e.Access, e.Modified = left, tx.Now()
	}
	return nil, err
})

// RunAndEnforce is Run for a command that alters Access or Policy. Once it has succeeded, no range applies a command that goes by the old ones.
func (c *Catalog) RunAndEnforce(ctx context.Context, account, name string, command *partition.Command, args []byte) (Entry, error) {
	entry, _, err := c.Run(ctx, account, name, command, args)
	if err != nil {
		return Entry{}, err
	}
	// Even if this request changed nothing, an earlier one may have stored the same rules and then been interrupted.
	return entry, FinishRevocation(ctx, c.executor, c.service.RulesScope(account, name))
}

// ResumeRevocations finishes the interrupted changes to the access rules of an account's names.
func (c *Catalog) ResumeRevocations(ctx context.Context, account string) error {
	return ResumeRevocations(ctx, c.executor, keys.AppendEscaped(nil, c.service.Scope(account)))
}

// revokeRules is for a command that has changed the Access of the entry at key.
func (a *answer) revokeRules(tx partition.Tx, key []byte) {
	a.raiseVersion(tx, key)
	BeginRevocation(tx, rulesScope(keys.Boundary(key), a.entry.Name), a.version)
}

// revokePolicy is for a command that has changed the Policy of the entry at key. It calls
// off any delete that is under way, since that has judged the name's rows by the old one.
func (a *answer) revokePolicy(tx partition.Tx, key []byte) {
	if a.closure.version != 0 {
		a.closure = closure{}
		tx.Delete(closureKey(key))
	}
	a.revokeRules(tx, key)
}
