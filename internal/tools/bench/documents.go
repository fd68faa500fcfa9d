package bench

import (
	"bytes"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

const (
	documentDigits = 7
	listedNames    = 20

	smallestDocumentBytes = 32 << 10
)

// container makes the Blob service's requests.
type container struct {
	name  string
	noise noise
}

func (b *container) create(c *caller) error {
	q := request{service: blobService, method: http.MethodPut, path: []byte("/" + b.name), query: c.with("restype", "container")}
	status, err := c.call(q)
	if err == nil && status != http.StatusCreated && status != http.StatusConflict {
		return c.unexpected(q)
	}
	return err
}

func (b *container) request(c *caller, method, prefix string, number int) request {
	c.path = appendPadded(appendAll(c.path[:0], "/", b.name, "/", prefix), number, documentDigits)
	return request{service: blobService, method: method, path: c.path}
}

func (b *container) put(c *caller, prefix string, number int, content []byte) error {
	q := b.request(c, http.MethodPut, prefix, number)
	q.body = content
	c.payloadBytes.Add(int64(len(content)))
	return c.expect(q, http.StatusCreated, http.StatusCreated)
}

// folder is one depot's scanned documents, which are numbered and never change.
type folder struct {
	prefix string
	id     uint64
	first  int // Written before the run.
	bytes  int // Of each, or zero for the usual sizes.

	mu     sync.Mutex
	issued int
	stored []int // Acknowledged since, and not being deleted.
}

// content is usually from 32 to 256 KiB, with half below 64 KiB.
func (f *folder) content(b *container, number int) []byte {
	identity := mix(f.id, uint64(number))
	if f.bytes > 0 {
		return cut(b.noise.binary, identity, f.bytes)
	}
	u := float64(mix(identity)>>11) / (1 << 53) // Uniform, from 0 to 1.
	doublings := max(2*u, 4*u-1)                // From 0 to 1 in the lower half, and from 1 to 3 in the upper.
	return cut(b.noise.binary, identity, int(smallestDocumentBytes*math.Exp2(doublings)))
}

func (f *folder) pick(c *caller) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := c.random.IntN(f.first + len(f.stored))
	if i >= f.first {
		return f.stored[i-f.first]
	}
	return i
}

func (f *folder) add(c *caller, b *container) error {
	f.mu.Lock()
	number := f.first + f.issued
	f.issued++
	f.mu.Unlock()
	if err := b.put(c, f.prefix, number, f.content(b, number)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stored = append(f.stored, number)
	return nil
}

func (f *folder) holds(number int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return number < f.first || slices.Contains(f.stored, number)
}

// deleteOldest may be called once for each add that has succeeded.
func (f *folder) deleteOldest(c *caller, b *container) error {
	f.mu.Lock()
	number := f.stored[0]
	f.stored = f.stored[1:]
	f.mu.Unlock()
	return c.expect(b.request(c, http.MethodDelete, f.prefix, number), http.StatusAccepted, http.StatusNotFound)
}

// read gets a document, or with HEAD only its properties.
func (f *folder) read(c *caller, b *container, method string) error {
	number := f.pick(c)
	q := b.request(c, method, f.prefix, number)
	switch status, err := c.call(q); {
	case err != nil || status == http.StatusNotFound && !f.holds(number):
		return err
	case status != http.StatusOK:
		return c.unexpected(q)
	}
	want := f.content(b, number)
	if c.response.length != len(want) || method == http.MethodGet && !bytes.Equal(c.response.body, want) {
		return wrong("document %s%d is not what was written", f.prefix, number)
	}
	return nil
}

// list asks for the first names in the folder.
func (f *folder) list(c *caller, b *container) error {
	c.path = appendAll(c.path[:0], "/", b.name)
	q := request{service: blobService, method: http.MethodGet, path: c.path, key: f.prefix}
	q.query = c.with("comp", "list", "maxresults", strconv.Itoa(listedNames), "prefix", f.prefix, "restype", "container")
	if err := c.expect(q, http.StatusOK, http.StatusOK); err != nil {
		return err
	}
	listed, last := 0, -1
	name, rest, more := between(c.response.body, "<Name>", "<")
	for ; more; name, rest, more = between(rest, "<Name>", "<") {
		number, err := strconv.Atoi(string(bytes.TrimPrefix(name, []byte(f.prefix))))
		if err != nil || number <= last || listed < f.first && number != listed {
			return wrong("listing %s gave %s after %d", f.prefix, name, last)
		}
		listed, last = listed+1, number
	}
	marker, _, _ := between(c.response.body, "<NextMarker>", "<")
	if listed > listedNames || listed < min(f.first, listedNames) && len(marker) == 0 {
		return wrong("listing %s gave %d names", f.prefix, listed)
	}
	return nil
}
