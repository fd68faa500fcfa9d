package collector

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

const (
	// Once a scan has weighed so many containers, it keeps the weights only of those that hold at least so much.
	manyResources, minWeighedBytes = 4096, 1 << 20

	pastAllExtents stream.ExtentID = math.MaxUint64
)

// tally adds up what rows need: of each extent, for each tenant and for each container.
//
// A pass over the rows takes as many extents as there is memory for, lowest first. It finds out how many as it
// goes, and leaves the others to the next pass. Every pass must be given the same rows.
type tally struct {
	live               map[stream.ExtentID]liveness
	tenants, resources partialWeights

	memory      allowance
	from, until stream.ExtentID // The extents of this pass.

	// A tenant's keys are adjacent, so one tenant is counted at a time. Likewise for a container within its tenant.
	tenant, resource                    []byte
	rangeLive, tenantLive, resourceLive coverage
}

func newTally(memory Memory) tally {
	return tally{
		live: map[stream.ExtentID]liveness{}, tenants: partialWeights{}, resources: partialWeights{},
		memory: allowance{from: memory}, until: pastAllExtents,
	}
}

// add takes rows in key order. A call of endPass must follow the last.
func (t *tally) add(key []byte, spans []stream.Span) {
	if len(spans) == 0 {
		return
	}
	if tenant := keys.Tenant(key); !bytes.Equal(tenant, t.tenant) {
		t.endTenant()
		t.tenant = append(t.tenant[:0], tenant...)
	}
	if resource := keys.Resource(key); !bytes.Equal(resource, t.resource) {
		t.endResource()
		t.resource = append(t.resource[:0], resource...)
	}
	for _, span := range spans {
		if t.from <= span.Extent && span.Extent < t.until {
			t.resourceLive.add(span)
		}
	}
	if !t.memory.covers(t.memoryBytes()) {
		t.narrow()
	}
}

func (t *tally) memoryBytes() int {
	return t.rangeLive.memoryBytes + t.tenantLive.memoryBytes + t.resourceLive.memoryBytes
}

// narrow leaves the last eighth of the extents to a later pass. It keeps at least one.
func (t *tally) narrow() {
	all := []*coverage{&t.rangeLive, &t.tenantLive, &t.resourceLive}
	var ids []stream.ExtentID
	for _, c := range all {
		ids = slices.AppendSeq(ids, maps.Keys(c.extents))
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	if len(ids) < 2 {
		return
	}
	t.until = ids[len(ids)*7/8]
	for _, c := range all {
		c.forgetFrom(t.until)
	}
}

func (t *tally) endResource() {
	if len(t.resourceLive.extents) == 0 {
		return
	}
	earlier, kept := t.resources[string(t.resource)]
	if weight := earlier.plus(&t.resourceLive, t.until); kept || weight.bytes >= minWeighedBytes || weight.bytes > 0 && len(t.resources) < manyResources {
		t.resources[string(t.resource)] = weight
	}
	t.tenantLive.take(&t.resourceLive)
}

func (t *tally) endTenant() {
	t.endResource()
	if len(t.tenantLive.extents) > 0 {
		t.tenants[string(t.tenant)] = t.tenants[string(t.tenant)].plus(&t.tenantLive, t.until)
		t.rangeLive.take(&t.tenantLive)
	}
}

// endPass reports whether another is needed.
func (t *tally) endPass() (again bool) {
	t.endTenant()
	for id := range t.rangeLive.extents {
		t.live[id] = t.rangeLive.of(id)
	}
	t.rangeLive, t.from, t.until = coverage{}, t.until, pastAllExtents
	return t.from != pastAllExtents
}

func (t *tally) liveBytes() (total int64) {
	for _, extent := range t.live {
		total += extent.bytes
	}
	return total
}

// partialWeight is what a tenant or a container needs of the extents before until. Those may be more than
// its pass took in the end.
type partialWeight struct {
	bytes int64
	until stream.ExtentID
}

// plus adds what is new of a coverage that ends at until.
func (w partialWeight) plus(live *coverage, until stream.ExtentID) partialWeight {
	for id := range live.extents {
		if id >= w.until {
			w.bytes += live.of(id).bytes
		}
	}
	w.until = max(w.until, until)
	return w
}

type partialWeights map[string]partialWeight

func (p partialWeights) weights() partition.Weights {
	weights := make(partition.Weights, len(p))
	for name, weight := range p {
		weights[name] = weight.bytes
	}
	return weights
}
