package queue

import (
	"bytes"
	"testing"
	"time"

	"strake/internal/partition"
)

func TestAReceiveCanBeAnsweredAgainWhileItsHoldsLast(t *testing.T) {
	store, c := newQueue(t)
	for _, letter := range []byte("abc") {
		must(c.Put(t.Context(), jobs, bytes.Repeat([]byte{letter}, 500), 0, Forever))
	}
	var reply []byte
	store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) (_ []byte, err error) {
		reply, err = run()
		return reply, err
	}
	must(c.Receive(t.Context(), nil, jobs, 3, time.Minute))
	store.Intercept = nil

	abridged := receive.Abridgement.Append(nil, reply)
	restore := &partition.Command{Effect: partition.Reads, Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		restored, _, err := receive.Abridgement.Restore(tx, request.Key, abridged)
		return restored, err
	}}
	if got := must(store.Execute(t.Context(), restore, jobs.request())); !bytes.Equal(got, reply) || len(abridged) > 3*20 {
		t.Errorf("%d bytes were restored as %q, and were %q", len(abridged), got, reply)
	}
	store.Advance(2 * time.Minute)
	must(c.Receive(t.Context(), nil, jobs, 1, time.Minute))
	if got := must(store.Execute(t.Context(), restore, jobs.request())); len(got) > 0 {
		t.Errorf("a message that another has received was delivered again: %q", got)
	}
}
