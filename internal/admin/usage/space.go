package usage

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/quota"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/traffic"
)

const (
	// Weighing has owners walk their memtables. So after it they rest for restFactor times as long
	// as it took, which keeps it under half a percent of one processor each, and for minRest at least.
	restFactor = 200
	minRest    = 10 * time.Second
	maxRest    = 10 * time.Minute

	weighTimeout = 5 * time.Second
	maxWeighings = 32 // At once.

	// A Usage waits this long for a weighing, and otherwise goes by the last.
	weighWait = 300 * time.Millisecond
)

// space is the outcome of one weighing. It never changes.
type space struct {
	accounts  partition.Weights // Nil if they could not be weighed.
	unweighed quota.Unweighed
	resources partition.Weights // It has only those whose weight is complete.
	largest   *Largest
}

func resourceKey(name traffic.Name) string {
	return name.Account + "/" + name.Service + "/" + name.Resource
}

// ofResource gives no size to one that weighs nothing and has served no request, since it may not exist.
func (s space) ofResource(l *Line) *int64 {
	served := l.sum.Requests == 0 || l.sum.Requests > l.sum.Refused+l.sum.Busy+l.sum.Failed // A queue may be listed for its backlog alone.
	if bytes, known := s.resources[resourceKey(l.Name)]; known && (bytes > 0 || served) {
		return &bytes
	}
	return nil
}

func (s space) ofAccount(name string) *int64 {
	if s.accounts == nil || !s.unweighed.Spares(name) {
		return nil
	}
	return new(s.accounts[name])
}

// accountLines describes the accounts that have a row or hold anything.
func (s space) accountLines(limits map[string]account.Limit) table {
	lines := table{}
	for name := range s.accounts {
		if account.CheckName(name) == nil {
			lines.line(traffic.Name{Account: name})
		}
	}
	for name, limit := range limits {
		l := lines.line(traffic.Name{Account: name})
		l.QuotaBytes, l.Full = limit.Quota, limit.Full
		if limit.Deleted || account.CheckName(name) != nil { // The cluster keeps records of its own among the accounts.
			delete(lines, l.Name)
		}
	}
	return lines
}

// spaceKeeper weighs in the background, so that a slow owner holds up no page.
type spaceKeeper struct {
	term   context.Context
	client *admin.Client

	mu       sync.Mutex
	latest   space
	staleAt  time.Time
	weighing bool
}

func (k *spaceKeeper) recent(ctx context.Context, status *admin.Status, resources []Line) space {
	k.mu.Lock()
	due := !k.weighing && !time.Now().Before(k.staleAt)
	k.weighing = k.weighing || due
	k.mu.Unlock()
	if due {
		var names []string
		for _, l := range resources {
			names = append(names, resourceKey(l.Name))
		}
		waiting, done := context.WithTimeout(ctx, weighWait)
		go func() {
			defer done()
			k.weigh(status.Partitions.Ranges, names)
		}()
		<-waiting.Done()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.latest
}

func (k *spaceKeeper) weigh(ranges []partition.RangeStatus, resources []string) {
	var weighed space
	began := time.Now()
	// Without an answer the weights are nil, which says that they are not known.
	weighed.accounts, weighed.unweighed, _ = quota.Estimator{Endpoint: k.client.Endpoint, Leader: k.client.Leader}.Weigh(k.term)
	weighed.resources = k.weighResources(ranges, resources)
	weighed.largest = FindLargest(k.term, k.client.Endpoint, ranges, "", MaxLargest)
	rest := min(max(minRest, restFactor*time.Since(began)), maxRest)
	if weighed.accounts == nil || len(weighed.unweighed) > 0 || len(weighed.resources) < len(resources) || weighed.largest.UnweighedRanges > 0 {
		rest = min(rest, 3*minRest) // The time went on waiting for an owner that is gone.
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.latest, k.staleAt, k.weighing = weighed, time.Now().Add(rest), false
}

// weighResources asks only about the ranges that a resource shares with others, of which it has two at most, and those whose sizes are unknown.
func (k *spaceKeeper) weighResources(ranges []partition.RangeStatus, resources []string) partition.Weights {
	weights, shared := partition.Weights{}, map[int][]string{}
	for _, resource := range resources {
		weights[resource] = 0
		// A queue is one partition key, and those of a container or a table follow a slash.
		own, below := keys.Interval{Start: []byte(resource), End: keys.AfterPartition([]byte(resource))}, keys.Prefixed([]byte(resource+"/"))
		for i := range ranges {
			switch r := &ranges[i]; {
			case !r.Unsized && bytes.HasPrefix(r.Bounds.Start, below.Start) && bytes.HasPrefix(r.Bounds.End, below.Start):
				weights[resource] += r.RowBytes + r.BlobBytes
			case r.Bounds.Overlaps(own) || r.Bounds.Overlaps(below):
				shared[i] = append(shared[i], resource)
			}
		}
	}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxWeighings)
	for i, names := range shared {
		asking.Go(func() error {
			request := partition.WeighRequest{Assignment: ranges[i].Assignment(), Resources: names}
			parts, err := partition.WeighResources.CallWithin(k.term, weighTimeout, ranges[i].Owner.Peer(k.client.Endpoint), request)
			mu.Lock()
			defer mu.Unlock()
			for _, name := range names {
				if _, complete := weights[name]; complete && err == nil {
					weights[name] += parts[name]
				} else {
					delete(weights, name)
				}
			}
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return weights
}
