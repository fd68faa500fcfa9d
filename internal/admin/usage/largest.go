package usage

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/traffic"
)

// Largest lists containers, tables and queues by what they hold, whether or not they have any traffic.
type Largest struct {
	Resources []Holding `json:"resources"`

	// UnweighedRanges did not answer, so some resources may be missing or look too small.
	UnweighedRanges int `json:"unweighed_ranges"`
}

// Holding is the size of one resource.
type Holding struct {
	traffic.Name
	StoredBytes int64 `json:"stored_bytes"` // An estimate, which counts one copy.
}

// FindLargest lists at most limit resources, of one account or of all. It asks no owner of a range that lies within one resource.
func FindLargest(ctx context.Context, endpoint *rpc.Endpoint, ranges []partition.RangeStatus, onlyAccount string, limit int) *Largest {
	prefix := ""
	if onlyAccount != "" {
		prefix = onlyAccount + "/"
	}
	found, weights := &Largest{Resources: []Holding{}}, partition.Weights{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxWeighings)
	for _, r := range ranges {
		if !r.Bounds.Overlaps(keys.Prefixed([]byte(prefix))) {
			continue
		}
		asking.Go(func() error {
			parts, err := weighLargest(ctx, endpoint, r, prefix)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				found.UnweighedRanges++
			}
			for resource, bytes := range parts {
				weights[resource] += bytes
			}
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	maps.DeleteFunc(weights, func(resource string, _ int64) bool { return nameOf(resource) == traffic.Name{} })
	for _, resource := range weights.Largest(limit) {
		found.Resources = append(found.Resources, Holding{nameOf(resource), weights[resource]})
	}
	return found
}

func weighLargest(ctx context.Context, endpoint *rpc.Endpoint, r partition.RangeStatus, prefix string) (partition.Weights, error) {
	resource := string(keys.Resource(r.Bounds.Start))
	if below := []byte(resource + "/"); !r.Unsized && bytes.HasPrefix(r.Bounds.Start, below) && bytes.HasPrefix(r.Bounds.End, below) {
		return partition.Weights{resource: r.RowBytes + r.BlobBytes}, nil
	}
	return partition.WeighLargest.CallWithin(ctx, weighTimeout, r.Owner.Peer(endpoint), partition.LargestRequest{Assignment: r.Assignment(), Prefix: prefix})
}

// nameOf reverses resourceKey. It returns no name for the cluster's own rows, such as catalogs and indexes.
func nameOf(resource string) traffic.Name {
	parts := strings.Split(resource, "/")
	if len(parts) != 3 || account.CheckName(parts[0]) != nil || parts[2] == "" || !slices.Contains([]rest.Kind{rest.Blob, rest.Table, rest.Queue}, rest.Kind(parts[1])) {
		return traffic.Name{}
	}
	return traffic.Name{Account: parts[0], Service: parts[1], Resource: parts[2]}
}
