package bench

import (
	"bytes"
	"html"
	"net/http"

	"strake/internal/wait"
)

const (
	messageBytes   = 512
	defaultBacklog = 10_000
	// hiddenSeconds outlasts any run, so that a message that comes twice is an error.
	hiddenSeconds = "7200"
)

// queue is what is known of one queue's messages.
type queue struct {
	name string
	id   uint64
	hot  bool

	// Guarded by messageTracker.mu.
	sent      uint64
	waiting   map[uint64]bool // Sent, or being sent, and not yet received.
	uncertain bool            // A send may have been doubled, or a receive's answer lost.
}

// delivery is a message that has been received and not yet deleted.
type delivery struct {
	queue       *queue
	id, receipt string
}

// messageTracker takes every message through a send, a receive and a delete. It
// receives only from a queue that must have a message, so an empty answer is wrong.
type messageTracker struct {
	sizes sizes
	noise noise

	mu         wait.SpinMutex
	receivable []*queue // One entry for each acknowledged send, oldest first.
	deletable  []delivery
}

func (o *messageTracker) createQueue(c *caller, q *queue) error {
	c.path = appendAll(c.path[:0], "/", q.name)
	return c.expect(request{service: queueService, method: http.MethodPut, path: c.path}, http.StatusCreated, http.StatusNoContent)
}

// step sends to target, receives or deletes, with equal chances.
func (o *messageTracker) step(c *caller, target *queue) outcome {
	var from *queue
	var d delivery
	dice := c.random.IntN(3)
	o.mu.Lock()
	if dice == 2 && len(o.deletable) > 0 {
		d, o.deletable = o.deletable[0], o.deletable[1:]
	} else if dice >= 1 && len(o.receivable) > 0 {
		from, o.receivable = o.receivable[0], o.receivable[1:]
	}
	o.mu.Unlock()

	switch {
	case d.queue != nil:
		return outcome{classQueue, d.queue.hot, o.delete(c, d)}
	case from != nil:
		return outcome{classQueue, from.hot, o.receive(c, from)}
	}
	return outcome{classQueue, target.hot, o.send(c, target)}
}

func (o *messageTracker) send(c *caller, q *queue) error {
	o.mu.Lock()
	q.sent++
	number := q.sent
	if q.waiting == nil {
		q.waiting = map[uint64]bool{}
	}
	q.waiting[number] = true
	o.mu.Unlock()

	const opening = "<QueueMessage><MessageText>"
	text := o.noise.appendStamped(append(c.body[:0], opening...), q.id, number, o.sizes)
	c.payloadBytes.Add(int64(len(text) - len(opening)))
	c.body, c.path = append(text, "</MessageText></QueueMessage>"...), appendAll(c.path[:0], "/", q.name, "/messages")
	send := request{service: queueService, method: http.MethodPost, path: c.path, contentType: "application/xml", body: c.body}
	if err := c.expect(send, http.StatusCreated, http.StatusCreated); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	q.uncertain = q.uncertain || c.uncertain
	o.receivable = append(o.receivable, q)
	return nil
}

func (o *messageTracker) receive(c *caller, q *queue) error {
	c.path = appendAll(c.path[:0], "/", q.name, "/messages")
	get := request{service: queueService, method: http.MethodGet, path: c.path, query: c.with("visibilitytimeout", hiddenSeconds)}
	err := c.expect(get, http.StatusOK, http.StatusOK)
	body := c.response.body
	id, _, delivered := between(body, "<MessageId>", "<")
	receipt, _, _ := between(body, "<PopReceipt>", "<")
	text, _, _ := between(body, "<MessageText>", "<")
	number, intact := o.noise.readStamped(text, q.id, o.sizes)
	if bytes.IndexByte(receipt, '&') >= 0 {
		receipt = []byte(html.UnescapeString(string(receipt)))
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	q.uncertain = q.uncertain || c.uncertain
	if err != nil {
		return err
	}
	// A send or a receive that is still retrying may yet turn out to have been uncertain.
	uncertain := q.uncertain || c.unsettled.Load() > 0
	switch {
	case !delivered && uncertain:
		return nil
	case !delivered:
		return wrong("queue %s is empty, though a message was acknowledged", q.name)
	case !intact || !q.waiting[number] && !uncertain:
		return wrong("queue %s delivered message %d damaged or twice", q.name, number)
	}
	delete(q.waiting, number)
	o.deletable = append(o.deletable, delivery{q, string(id), string(receipt)})
	return nil
}

func (o *messageTracker) delete(c *caller, d delivery) error {
	c.path = appendAll(c.path[:0], "/", d.queue.name, "/messages/", d.id)
	q := request{service: queueService, method: http.MethodDelete, path: c.path, query: c.with("popreceipt", d.receipt)}
	return c.expect(q, http.StatusNoContent, http.StatusNotFound)
}
