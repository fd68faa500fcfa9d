package usage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/traffic"
)

const (
	// A Usage is good for minLife, and in a large cluster for lifePerNode for each front-end that it took a call to.
	minLife     = 1800 * time.Millisecond
	lifePerNode = 15 * time.Millisecond

	backlogTimeout = time.Second
)

// Accounts is what the leader knows of the accounts.
type Accounts struct {
	Executor partition.Executor // Nil until their rows can be read.
	Limits   map[string]account.Limit
}

// Collector gathers a Usage on demand, for one term.
type Collector struct {
	client   *admin.Client
	accounts func() Accounts
	space    *spaceKeeper

	turn       chan struct{} // Guards the fields below, across calls to other nodes.
	latest     *Usage
	staleAt    time.Time
	backlogged []traffic.Name // The queues that had the most messages last time.
}

// NewCollector makes a collector whose work ends with the term.
func NewCollector(term context.Context, client *admin.Client, accounts func() Accounts) *Collector {
	return &Collector{client: client, accounts: accounts, space: &spaceKeeper{term: term, client: client}, turn: make(chan struct{}, 1)}
}

// Usage returns a recent one, which nobody may change. The status says which nodes to ask.
func (c *Collector) Usage(ctx context.Context, status *admin.Status) (*Usage, error) {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	if began.Before(c.staleAt) {
		return c.latest, nil
	}
	reports, accounts := c.frontends(status).Reports(ctx), c.accounts()
	u := Merge(reports)
	u.Silent = append(u.Silent, downFrontends(status)...)
	if accounts.Executor != nil {
		u.Resources = c.withBacklogs(ctx, queue.Client{Executor: accounts.Executor}, u.Resources)
	}
	space := c.space.recent(ctx, status, u.Resources)
	for i := range u.Resources {
		u.Resources[i].StoredBytes = space.ofResource(&u.Resources[i])
	}
	u.Largest = space.largest
	u.setAccounts(reports, space, accounts.Limits)
	if ctx.Err() != nil { // The nodes' silence would then be the caller's doing.
		return nil, ctx.Err()
	}
	c.latest, c.staleAt = u, began.Add(max(minLife, lifePerNode*time.Duration(len(reports))))
	return u, nil
}

func (c *Collector) frontends(status *admin.Status) *admin.Frontends {
	var all, asked []admin.Node
	for _, n := range status.Nodes {
		all = append(all, admin.Node{ID: n.ID, Addr: n.Addr})
		if n.State != admin.Down && slices.Contains(n.Roles, admin.Frontend) {
			asked = append(asked, all[len(all)-1])
		}
	}
	return admin.NewFrontends(c.client.Endpoint, all, asked)
}

func downFrontends(status *admin.Status) (ids []string) {
	for _, n := range status.Nodes {
		if n.State == admin.Down && slices.Contains(n.Roles, admin.Frontend) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// withBacklogs measures the queues among the resources. It adds those that were busy earlier and still hold
// messages, since a queue whose consumers have stopped is the one that matters most.
func (c *Collector) withBacklogs(ctx context.Context, queues queue.Client, lines []Line) []Line {
	for _, name := range c.backlogged {
		if !slices.ContainsFunc(lines, func(l Line) bool { return l.Name == name }) {
			lines = append(lines, Line{Name: name, Unrated: true})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	messages := make([]int64, len(lines))
	var asking sync.WaitGroup
	for i := range lines {
		if l := &lines[i]; l.Service == string(rest.Queue) {
			asking.Go(func() { messages[i] = l.measureBacklog(ctx, queues) })
		}
	}
	asking.Wait()

	depths := map[traffic.Name]int64{}
	c.backlogged = nil
	for i, l := range lines {
		if messages[i] > 0 {
			depths[l.Name], c.backlogged = messages[i], append(c.backlogged, l.Name)
		}
	}
	slices.SortStableFunc(c.backlogged, func(a, b traffic.Name) int { return cmp.Compare(depths[b], depths[a]) })
	c.backlogged = c.backlogged[:min(len(c.backlogged), MaxResources)]
	return slices.DeleteFunc(lines, func(l Line) bool { return l.Requests == 0 && depths[l.Name] == 0 })
}

// measureBacklog returns the number of messages. A queue that does not answer is taken to have one, so that it is asked again.
func (l *Line) measureBacklog(ctx context.Context, queues queue.Client) int64 {
	backlog, err := queues.Backlog(ctx, queue.Name{Account: l.Account, Queue: l.Resource})
	if _, missing := errors.AsType[*partition.Refusal](err); missing {
		return 0
	} else if err != nil {
		return 1
	}
	l.Backlog = &Backlog{backlog.Messages, backlog.Oldest.Seconds()}
	return backlog.Messages
}
