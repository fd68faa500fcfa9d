package bench

import (
	"cmp"
	"context"
	"encoding/base64"
	"runtime"
	"runtime/debug"
	"slices"

	"strake/internal/admin"
	"strake/internal/experiment"
	"strake/internal/host"
	"strake/internal/loop"
	"strake/internal/node"
)

// These keep the generator's own collector out of the figures.
const (
	generatorGCPercent = 400
	generatorHeapBytes = 4 << 30

	// Up to a quarter of that is made ready for the clients that pile up during a gap. That takes seconds of processor time for each GiB.
	generatorBurstDivisor = 4
	clientBytes           = 32 << 10
)

// AimAt fills in the options that follow from a cluster of Strake's.
func (o *Options) AimAt(client *admin.Client) (err error) {
	var pidFiles []string
	for _, n := range client.Cluster.Nodes {
		pidFiles = append(pidFiles, n.PIDFile)
		if n.Has(admin.Frontend) {
			o.Frontends = append(o.Frontends, Frontend{Blob: n.Blob, Queue: n.Queue, Table: n.Table})
		}
	}
	o.Account, o.ServerUsage = client.Cluster.Account, LocalUsage(pidFiles)
	if o.Presplit == nil {
		o.Presplit = func(ctx context.Context, cuts Cuts) error {
			return client.ScatterAmong(ctx, client.Cluster.Account, cuts.keys(), o.Owners)
		}
	}
	if o.Key, err = base64.StdEncoding.DecodeString(client.Cluster.Key); err != nil {
		return err
	}
	o.TLS, err = client.Cluster.ClientTLS()
	return err
}

// Watch has each stage read the metrics of a cluster's storage nodes. It fails if they cannot be read now.
func (o *Options) Watch(ctx context.Context, cluster *admin.Cluster) error {
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n admin.Node) bool { return n.Has(admin.Coordinator) })
	o.ServerCounters = func(ctx context.Context) (Counters, error) { return ReadCounters(ctx, cluster, nodes) }
	_, err := o.ServerCounters(ctx)
	return err
}

// AimAt has a cluster's nodes follow the experiment, if all of them can.
func (e *Experiment) AimAt(ctx context.Context, client *admin.Client) error {
	e.Switches = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(e.Switches))), func(name string) bool { return name == Placebo })
	e.Follow = func(ctx context.Context, schedule experiment.Schedule) ([][]experiment.Usage, error) {
		return admin.FollowSchedule(ctx, client, schedule)
	}
	return admin.CheckSwitches(ctx, client, e.Switches, e.Slot)
}

func (c Cuts) keys() (at []admin.Key) {
	for _, partitionKey := range c.PartitionKeys {
		at = append(at, admin.TableKey(c.Table, partitionKey))
	}
	for _, name := range c.Blobs {
		at = append(at, admin.BlobKey(c.Container, name))
	}
	for _, name := range c.Queues {
		at = append(at, admin.QueueKey(name))
	}
	return at
}

// SurgingKeys are where a surge of the depots workload lands, at first or once it has jumped.
func (g *Generator) SurgingKeys(jumped bool) []admin.Key {
	w := g.workload.(*depots)
	d := w.surging[0]
	if jumped {
		d = w.surging[1]
	}
	rows, blobs := admin.TableKey(w.table.name, d.partitions[0].key.name), admin.BlobKey(w.container.name, d.folder.prefix)
	lastRows := admin.TableKey(w.table.name, d.partitions[len(d.partitions)-1].key.name)
	lastBlobs := admin.BlobKey(w.container.name, d.folder.prefix+"~")
	switch g.options.Surge.Target {
	case "key":
		return []admin.Key{rows}
	case "blobs":
		return []admin.Key{blobs, lastBlobs}
	}
	return []admin.Key{rows, lastRows, blobs, lastBlobs, admin.QueueKey(w.queueName(d, 0)), admin.QueueKey(w.queueName(d, w.queuesEach-1))}
}

// Depot names one depot's share of a generator's data.
type Depot struct {
	Table, Container, Folder string
	PartitionKeys, Queues    []string
}

// SurgingDepot describes the depot on which a surge of the depots workload lands. It sends no request.
func SurgingDepot(options Options) Depot {
	options.fillDefaults()
	w := newDepots(&runner{options: options})
	d := w.surging[0]
	described := Depot{Table: w.table.name, Container: w.container.name, Folder: d.folder.prefix}
	for i := range d.partitions {
		described.PartitionKeys = append(described.PartitionKeys, d.partitions[i].key.name)
	}
	for i := range d.queues {
		described.Queues = append(described.Queues, d.queues[i].name)
	}
	return described
}

// TuneProcess fits Go's runtime to generating load on that many processors. Zero
// means all, or a quarter if the servers are on this machine.
func (o *Options) TuneProcess(cpus int) {
	share := runtime.GOMAXPROCS(0)
	if o.ServerUsage != nil && o.ServerUsage().ResidentBytes > 0 {
		share = max(2, share/4)
	}
	runtime.GOMAXPROCS(cmp.Or(cpus, share))
	debug.SetGCPercent(generatorGCPercent)
	host.ShortenTimeSlices()
	loop.Shared().KeepLoops()
	heapBytes := min(generatorHeapBytes, int64(node.MachineMemory()/4))
	clients := max(openLoopClients, o.clientsAt(slices.Max(append(slices.Clip(o.Rates), 0))))
	host.PrepareHeap(heapBytes, min(heapBytes/generatorBurstDivisor, int64(clients)*clientBytes))
}
