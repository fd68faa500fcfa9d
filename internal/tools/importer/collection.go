package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/tools/importer/source"
)

// Prefix picks what starts with blob/CONTAINER/NAME, table/TABLE/PARTITION-KEY or queue/QUEUE. The zero Prefix picks everything.
type Prefix struct {
	service    rest.Kind
	collection string // In lower case.
	whole      bool   // The collection's name is complete.
	object     string
}

// ParsePrefix reads one, which may stop anywhere after the service.
func ParsePrefix(text string) (p Prefix, err error) {
	service, after, _ := strings.Cut(text, "/")
	p.collection, p.object, p.whole = strings.Cut(after, "/")
	p.service, p.collection = rest.Kind(service), strings.ToLower(p.collection)
	switch {
	case text != "" && p.service != rest.Blob && p.service != rest.Table && p.service != rest.Queue:
		return Prefix{}, errors.New("a prefix starts with blob/, table/ or queue/")
	case p.service == rest.Queue && p.object != "":
		return Prefix{}, errors.New("a queue cannot be divided")
	case p.service == rest.Table && strings.ContainsFunc(p.object, func(r rune) bool { return r < ' ' || r > '~' }):
		return Prefix{}, errors.New("the prefix of a partition key must be printable ASCII")
	}
	return p, nil
}

func (p Prefix) reaches(collection string) bool {
	after, found := strings.CutPrefix(strings.ToLower(collection), p.collection)
	return found && (after == "" || !p.whole)
}

// service is what differs between containers, tables and queues.
type service interface {
	kind() rest.Kind

	// create makes a collection here, unless there is one.
	create(ctx context.Context, name string) error

	// inspect returns nil if there is no such collection here.
	inspect(ctx context.Context, name string) (*settings, error)

	// stake keeps track of what clients change from now on, unless that is done already. It returns the claim's ID, which is the given one if it can be.
	stake(ctx context.Context, c *collection, id uint64) (uint64, error)

	// reclaim forgets what clients have changed under the collection's prefix.
	reclaim(ctx context.Context, c *collection) error

	// enter spoils any other pass's check of the collection's prefix. If this pass checks, it has the owners refuse all others there.
	enter(ctx context.Context, c *collection, checks bool) error

	// finishCheck has the owners refuse every pass the collection's prefix. It fails with errDisturbed if what was compared may have changed since.
	finishCheck(ctx context.Context, c *collection) error

	// release has the owners refuse every pass what has one of the prefixes, and the collection's settings.
	release(ctx context.Context, c *collection, prefixes []string) error

	setRules(ctx context.Context, c *collection, rules access.Rules) error

	// fill starts to mend what differs in the collection's metadata and contents.
	fill(ctx context.Context, c *collection) error
}

// settings describe a collection here.
type settings struct {
	generation  uint64
	claim       catalog.ImportClaim // Its ID is zero if there is none. A queue's has only that, which is its incarnation.
	empty       bool
	metadata    []byte
	rules       access.Rules
	setByClient bool // Of a container or a table: a client has changed its metadata or its rules since the import did.
	retains     bool // Nothing that is written to it could be changed.
}

// collection is a container, a table or a queue that an import has claimed.
type collection struct {
	source.Collection
	service service
	here    settings

	prefix   string   // Of the names or partition keys that are to be copied.
	finished []string // Prefixes that are not.
	foreign  []claim  // Those for other sources, on any collection that has had its name.
}

func (c *collection) covers(name string) bool {
	return strings.HasPrefix(name, c.prefix) && !slices.ContainsFunc(c.finished, func(f string) bool { return strings.HasPrefix(name, f) })
}

func (c *collection) String() string { return string(c.service.kind()) + "/" + c.Name }

func (p *Pass) importService(ctx context.Context, s service, collections *errgroup.Group) error {
	switch hasEndpoint := p.Source.Endpoint(s.kind()) != ""; {
	case p.Prefix.service != "" && p.Prefix.service != s.kind():
		return nil
	case !hasEndpoint:
		p.tell(Event{Kind: Notice, Name: string(s.kind()) + "/", Detail: "the connection string has no endpoint for this service"})
		return nil
	}
	listed := map[string]bool{}
	for page, err := range p.Source.Collections(ctx, s.kind()) {
		if err != nil {
			return err
		}
		for _, theirs := range page {
			if !p.Prefix.reaches(theirs.Name) || s.kind() == rest.Table && strings.EqualFold(theirs.Name, LedgerTable) {
				continue
			}
			listed[strings.ToLower(theirs.Name)] = true
			p.Counts.Collections.Add(1)
			c := &collection{Collection: theirs, service: s, prefix: p.Prefix.object}
			collections.Go(func() error {
				if err := p.importCollection(ctx, c); err != nil {
					p.skip(ctx, c.String(), err)
				}
				return nil
			})
		}
	}
	return p.reportVanished(ctx, s, listed)
}

// reportVanished leaves it to the operator to delete a whole collection.
func (p *Pass) reportVanished(ctx context.Context, s service, listed map[string]bool) error {
	claims, err := p.ledger.claims(ctx, string(s.kind())+separator)
	for _, c := range claims {
		if listed[c.name] || !p.Prefix.reaches(c.name) || c.endpoint != p.Source.Endpoint(s.kind()) || slices.Contains(c.finished, "") {
			continue
		}
		here, err := s.inspect(ctx, c.name)
		if err != nil {
			return err
		}
		if here != nil && c.id == cmp.Or(here.claim.ID, here.generation) {
			p.skip(ctx, string(s.kind())+"/"+c.name, obstacle("the source no longer has it; delete it here too, if that was meant"))
		}
	}
	return err
}

func (p *Pass) importCollection(ctx context.Context, c *collection) error {
	claims, err := p.readLedger(ctx, c)
	if err == nil && c.covers(c.prefix) {
		err = p.claim(ctx, c, claims)
	}
	if err == nil && c.settled() { // The pass that finished may have been interrupted, or the collection been restored or made anew since.
		err = c.release(ctx, c.finished)
	}
	if err != nil {
		return err
	}
	if slices.ContainsFunc(c.finished, func(f string) bool { return strings.HasPrefix(f, c.prefix) || strings.HasPrefix(c.prefix, f) }) {
		p.Counts.Finished.Add(1)
	}
	if !c.covers(c.prefix) {
		p.tell(Event{Kind: Notice, Name: c.String(), Detail: "its import has finished, so it is left alone"})
		return nil
	}
	if err := c.enter(ctx, p.Verify); err != nil {
		return err
	}
	if p.Overwrite {
		if err := c.service.reclaim(ctx, c); err != nil {
			return err
		}
	}
	p.mu.Lock()
	p.covered = append(p.covered, c)
	p.mu.Unlock()
	if err := p.copyRules(ctx, c); err != nil {
		p.skip(ctx, c.String(), fmt.Errorf("its access policies: %w", err))
	}
	return c.service.fill(ctx, c)
}

// settled reports whether the collection's own settings are the clients' to change, since they already use part of it.
func (c *collection) settled() bool { return len(c.finished) > 0 }

func (p *Pass) copyRules(ctx context.Context, c *collection) error {
	if !p.Source.HasKey() {
		p.tell(Event{Kind: Notice, Name: c.String(), Detail: "its access policies can be read only with the account's key, and are not copied"})
		return nil
	}
	rules, err := p.Source.Rules(ctx, c.service.kind(), c.Name)
	if err != nil || bytes.Equal(rules.Append(nil), c.here.rules.Append(nil)) {
		return err
	}
	return p.mendSetting(ctx, c, "access policies", func(ctx context.Context) error { return c.service.setRules(ctx, c, rules) })
}

func (p *Pass) copyMetadata(ctx context.Context, c *collection, set func(context.Context, []byte) error) {
	metadata, err := c.Metadata.Encode()
	if err == nil && !bytes.Equal(metadata, c.here.metadata) {
		err = p.mendSetting(ctx, c, "metadata", func(ctx context.Context) error { return set(ctx, metadata) })
	}
	if err != nil {
		p.skip(ctx, c.String(), fmt.Errorf("its metadata: %w", err))
	}
}

// mendSetting only names a difference in settings that are the clients'. It is no obstacle if they have set some since.
func (p *Pass) mendSetting(ctx context.Context, c *collection, setting string, change func(context.Context) error) error {
	const errSettled = obstacle("the two sides differ, and no pass changes that once a part has finished; make the source's change here too")
	switch {
	case !c.settled():
		return p.mend(ctx, change)
	case !c.here.setByClient:
		return errSettled
	}
	p.tell(Event{Kind: Notice, Name: c.String(), Detail: "its " + setting + ": the two sides differ, and a client has changed the settings here since a part finished"})
	return nil
}

// mend makes a change that is no object's content, and counts it.
func (p *Pass) mend(ctx context.Context, change func(context.Context) error) error {
	err := persist(ctx, change)
	if err == nil {
		p.Counts.Copied.Add(1)
	}
	return err
}
