package bench

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
)

const (
	defaultBlobs     = 4000
	defaultBlobBytes = 256 << 10
)

// MaxBlobBytes bounds the size of the blobs.
const MaxBlobBytes = noiseBytes / 2

// blobs is gets and overwrites of a fixed set of blobs.
type blobs struct {
	*runner
	container  container
	prefix     string
	size       int
	registers  []register
	popularity popularity
}

func newBlobs(r *runner) *blobs {
	shape := r.options.Shape
	n := r.share(cmp.Or(shape.Objects, defaultBlobs))
	return &blobs{
		runner: r, container: container{r.name("blobs"), r.noise}, prefix: blobPrefix(r.options.Shard),
		size: cmp.Or(shape.Bytes, defaultBlobBytes), registers: make([]register, n), popularity: newPopularity(n, 0, r.options.Seed),
	}
}

func (w *blobs) content(i int, version uint32) []byte {
	return cut(w.noise.binary, mix(uint64(w.options.Shard), uint64(i), uint64(version)), w.size)
}

func (w *blobs) create(c *caller) error { return w.container.create(c) }

func blobPrefix(shard int) string { return fmt.Sprint(shard, "-") }

// cuts gives each generator's blobs an equal part of the ranges.
func (w *blobs) cuts(ranges int) Cuts {
	cuts := Cuts{Container: w.container.name}
	for shard := range w.options.Shards {
		for _, i := range w.popularity.quantiles(w.share(ranges)) {
			cuts.Blobs = append(cuts.Blobs, string(appendPadded([]byte(blobPrefix(shard)), i, documentDigits)))
		}
	}
	return cuts
}

func (w *blobs) preload() []phase {
	return []phase{{fmt.Sprint(len(w.registers), " blobs"), len(w.registers), func(c *caller, rank int) error {
		i := w.popularity.byRank[rank]
		return w.container.put(c, w.prefix, i, w.content(i, 0))
	}}}
}

func (w *blobs) step(c *caller) outcome {
	i := w.popularity.pick(c.random)
	r := &w.registers[i]
	if c.random.Float64() >= w.options.Shape.Reads {
		write := r.begin(false)
		err := w.container.put(c, w.prefix, i, w.content(i, write.version))
		if err == nil {
			r.end(write, c.uncertain)
		}
		return outcome{class: classBlobPut, err: err}
	}
	baseline := r.beforeRead()
	err := c.expect(w.container.request(c, http.MethodGet, w.prefix, i), http.StatusOK, http.StatusOK)
	for version := baseline; err == nil && !bytes.Equal(c.response.body, w.content(i, version)); {
		version++
		if !r.mayHold(uint64(version), baseline) {
			err = wrong("blob %d is no version since %d", i, baseline)
		}
	}
	return outcome{class: classBlobGet, err: err}
}
