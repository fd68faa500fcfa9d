package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
)

const (
	defaultDepots  = 12_000
	depotsZipf     = 0.99
	queuesPerDepot = 8

	// The busiest depot starts with this many partition keys and documents. The
	// others have fewer, by the square root of their rank.
	mostPartitionKeys = 256
	mostDocuments     = 64
)

// surgingRanks are the depots that surge first and second: ordinary ones until they do.
var surgingRanks = [2]int{7, 9}

// depots is the workload that Strake is tuned for: a freight company's tracking rows, dispatch queues and documents.
type depots struct {
	*runner
	table       table
	container   container
	messages    messageTracker
	depots      []depot
	popularity  popularity
	surging     [2]*depot
	incarnation incarnation
	retention   retention
	queuesEach  int // Of a depot, over all generators.
}

type depot struct {
	name       string
	partitions []tracking
	queues     []queue // Those that this generator has.
	queueShare float64 // Of this generator's requests to the depot.
	folder     folder
	hot        bool
}

func newDepots(r *runner) *depots {
	n, shard := max(cmp.Or(r.options.Shape.Depots, defaultDepots), surgingRanks[1]+1), r.options.Shard
	w := &depots{
		runner: r, table: table{r.name("tracking"), sizes{300, 1024}, r.noise}, container: container{r.name("documents"), r.noise},
		messages: messageTracker{sizes: sizes{messageBytes, messageBytes}, noise: r.noise},
		depots:   make([]depot, n), popularity: newPopularity(n, depotsZipf, r.options.Seed),
		retention: retention{period: r.options.Shape.Retention}, queuesEach: max(queuesPerDepot, int(math.Ceil(queueShare*float64(r.options.Shards)))),
	}
	writer := shard + r.options.Shape.Repeat*r.options.Shards // No other generator has this number, in this run or an earlier one.
	for rank, i := range w.popularity.byRank {
		scaled := func(most float64) int { return r.share(int(math.Ceil(most / math.Sqrt(float64(rank+1))))) }
		d := &w.depots[i]
		d.name = fmt.Sprintf("depot%05d", i)
		d.hot = rank == surgingRanks[0] || rank == surgingRanks[1] && r.options.Surge.JumpAt > 0
		d.folder.prefix, d.folder.id, d.folder.first = fmt.Sprintf("%s/%d/", d.name, writer), mix(uint64(i), uint64(writer)), scaled(mostDocuments)
		d.folder.bytes = min(r.options.Shape.DocumentBytes, noiseBytes/2)
		d.partitions = make([]tracking, scaled(mostPartitionKeys))
		for j := range d.partitions {
			d.partitions[j].key = partitionKey{fmt.Sprintf("%s-%03d-%d", d.name, j, writer), mix(d.folder.id, uint64(j))}
			d.partitions[j].past.key = partitionKey{fmt.Sprintf("%s-%03d-%d-past", d.name, j, shard), mix(uint64(i), uint64(shard), uint64(j), 0)}
		}
		w.dealQueues(d, rank)
	}
	for i, rank := range surgingRanks {
		w.surging[i] = &w.depots[w.popularity.byRank[rank]]
	}
	if r.options.Shape.History > 0 {
		w.dealHistory()
	}
	return w
}

// partitions returns this generator's, by their depots' popularity.
func (w *depots) partitions() (all []*tracking) {
	for _, i := range w.popularity.byRank {
		for j := range w.depots[i].partitions {
			all = append(all, &w.depots[i].partitions[j])
		}
	}
	return all
}

// dealQueues gives this generator its queues of a depot. The generators take them in turn, since the answers of a queue can be
// checked only by one that makes all of its calls. One with more than its share calls them more often, at the expense of
// its rows and documents there, and one with fewer less often, so that together they keep to the mix.
func (w *depots) dealQueues(d *depot, rank int) {
	for j := range w.queuesEach {
		if (rank*w.queuesEach+j)%w.options.Shards == w.options.Shard {
			d.queues = append(d.queues, queue{name: w.queueName(d, j), id: mix(d.folder.id, uint64(j)), hot: d.hot})
		}
	}
	d.queueShare = queueShare * float64(len(d.queues)*w.options.Shards) / float64(w.queuesEach)
}

func (w *depots) queueName(d *depot, number int) string {
	return fmt.Sprintf("%s-%s-%d", w.name("dispatch"), d.name, number+w.options.Shape.Repeat*w.queuesEach)
}

func (w *depots) create(c *caller) error {
	if err := w.table.create(c); err != nil {
		return err
	}
	return w.container.create(c)
}

func (w *depots) cuts(ranges int) Cuts {
	cuts := Cuts{Table: w.table.name, Container: w.container.name}
	for _, i := range w.popularity.quantiles(ranges * 55 / 100) {
		cuts.PartitionKeys = append(cuts.PartitionKeys, w.depots[i].name)
	}
	for _, i := range w.popularity.quantiles(ranges * 35 / 100) {
		cuts.Queues = append(cuts.Queues, w.queueName(&w.depots[i], 0))
	}
	for _, i := range w.popularity.quantiles(ranges * 10 / 100) {
		cuts.Blobs = append(cuts.Blobs, w.depots[i].name)
	}
	return cuts
}

// preload writes in scattered order, as traffic would, rather than in key order.
func (w *depots) preload() []phase {
	if w.options.Shape.Empty {
		return nil
	}
	type document struct {
		folder *folder
		number int
	}
	partitions := w.partitions()
	var queues []*queue
	var documents []document
	for _, i := range w.popularity.byRank {
		d := &w.depots[i]
		for j := range d.queues {
			queues = append(queues, &d.queues[j])
		}
		for j := range d.folder.first {
			documents = append(documents, document{&d.folder, j})
		}
	}
	backlog := w.share(cmp.Or(w.options.Shape.Backlog, defaultBacklog))
	var older []phase
	if shape := w.options.Shape; shape.History > 0 && shape.Repeat == 0 {
		older = append(older, w.writeHistory())
	}
	return append(older, []phase{
		{fmt.Sprint(len(queues), " queues"), len(queues), func(c *caller, i int) error { return w.messages.createQueue(c, queues[i]) }},
		{fmt.Sprint(len(partitions)*firstRows, " rows"), len(partitions), func(c *caller, i int) error { return partitions[i].preload(c, &w.table) }},
		{fmt.Sprint(len(documents), " documents"), len(documents), func(c *caller, i int) error {
			d := documents[i]
			return w.container.put(c, d.folder.prefix, d.number, d.folder.content(&w.container, d.number))
		}},
		{fmt.Sprint(backlog, " messages"), backlog, func(c *caller, _ int) error {
			for { // Every generator has a queue of some depot.
				if q := w.depots[w.popularity.pick(c.random)].anyQueue(c); q != nil {
					return w.messages.send(c, q)
				}
			}
		}},
	}...)
}

// anyQueue returns nil if this generator has none of the depot's.
func (d *depot) anyQueue(c *caller) *queue {
	if len(d.queues) == 0 {
		return nil
	}
	return &d.queues[c.random.IntN(len(d.queues))]
}

// The mix, as the percentage below which each kind of request falls.
const (
	rowGets       = 25
	rowInserts    = rowGets + 12
	rowUpdates    = rowInserts + 10
	rowBatches    = rowUpdates + 3
	rowScans      = rowBatches + 5
	queueCalls    = rowScans + 35
	blobHeads     = queueCalls + 3
	blobListings  = blobHeads + 3
	blobDownloads = blobListings + 3.5

	queueShare = (queueCalls - rowScans) / 100.0
)

// roll turns a uniform number from 0 to 1 into a place in the mix, with this generator's share of queue calls.
func (d *depot) roll(uniform float64) (dice float64) {
	if uniform < d.queueShare {
		return rowScans
	}
	dice = 100 * (1 - queueShare) * (uniform - d.queueShare) / (1 - d.queueShare)
	if dice >= rowScans {
		dice += queueCalls - rowScans
	}
	return dice
}

// choose draws a request: its depot, its place in the mix, and a number that picks its partition key.
func (w *depots) choose(random *rand.Rand) (d *depot, dice float64, partition int) {
	d, uniform, partition := &w.depots[w.popularity.pick(random)], random.Float64(), random.Int()
	if surge := w.surge.Load(); surge > 0 && random.Float64() < w.options.Surge.Share {
		d = w.surging[surge-1]
		switch w.options.Surge.Target {
		case "key":
			return d, uniform * rowScans, 0
		case "blobs":
			return d, queueCalls + uniform*(100-queueCalls), partition
		}
	}
	return d, d.roll(uniform), partition
}

func (w *depots) step(c *caller) outcome {
	if deletion, made := w.deleteExpired(c); made {
		return deletion
	}
	d, dice, partition := w.choose(c.random)
	p, q := &d.partitions[partition%len(d.partitions)], d.anyQueue(c)
	if w.options.Shape.Empty {
		if err := w.found(c, dice, d, p, q); err != nil {
			return outcome{classBatch, d.hot, err}
		}
	}

	switch {
	case dice < rowGets/2.0 && p.past.rows > 0:
		return outcome{classRowRead, d.hot, p.past.get(c, &w.table)}
	case dice < rowGets:
		return outcome{classRowRead, d.hot, p.get(c, &w.table)}
	case dice < rowInserts:
		return outcome{classRowWrite, d.hot, w.added(addition{d, p, 1}, p.insert(c, &w.table, 1))}
	case dice < rowUpdates:
		return outcome{classRowWrite, d.hot, p.update(c, &w.table)}
	case dice < rowBatches:
		return outcome{classBatch, d.hot, w.added(addition{d, p, batchRows}, p.insert(c, &w.table, batchRows))}
	case dice < rowScans && p.past.rows > 0:
		return outcome{classScan, d.hot, p.past.scan(c, &w.table)}
	case dice < rowScans:
		return outcome{classScan, d.hot, p.scan(c, &w.table)}
	case dice < queueCalls:
		return w.messages.step(c, q)
	case dice < blobHeads:
		return outcome{classBlobList, d.hot, d.folder.read(c, &w.container, http.MethodHead)}
	case dice < blobListings:
		return outcome{classBlobList, d.hot, d.folder.list(c, &w.container)}
	case dice < blobDownloads:
		return outcome{classBlobGet, d.hot, d.folder.read(c, &w.container, http.MethodGet)}
	}
	return outcome{classBlobPut, d.hot, w.added(addition{depot: d}, d.folder.add(c, &w.container))}
}
