package queue

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/object/objecttest"
)

const many = 3 * maxSkipped

func putMany(t *testing.T, c Client, delay, timeToLive time.Duration) (put []Message) {
	for range many {
		put = append(put, must(c.Put(t.Context(), jobs, []byte("old"), delay, timeToLive)))
	}
	return put
}

func receiveAll(t *testing.T, store *objecttest.Store, c Client, hideFor time.Duration) (all []Message) {
	for n := -1; n < len(all); store.Advance(100 * time.Millisecond) {
		n = len(all)
		all = must(c.Receive(t.Context(), all, jobs, 32, hideFor))
	}
	return all
}

func deleteAll(t *testing.T, c Client, messages []Message) {
	for _, m := range messages {
		if err := c.DeleteMessage(t.Context(), jobs, m.ID, m.Receipt); err != nil {
			t.Fatal(err)
		}
	}
}

func TestReceiveCostsTheSameWhateverCameBefore(t *testing.T) {
	for name, history := range map[string]func(*testing.T, *objecttest.Store, Client){
		"nothing": func(*testing.T, *objecttest.Store, Client) {},
		"delayed": func(t *testing.T, _ *objecttest.Store, c Client) { putMany(t, c, time.Hour, Forever) },
		"hidden": func(t *testing.T, s *objecttest.Store, c Client) {
			putMany(t, c, 0, Forever)
			receiveAll(t, s, c, time.Hour)
		},
		"deleted, but for one that is hidden": func(t *testing.T, s *objecttest.Store, c Client) {
			must(c.Put(t.Context(), jobs, nil, time.Hour, Forever))
			putMany(t, c, 0, Forever)
			deleteAll(t, c, receiveAll(t, s, c, 30*time.Second))
			s.Advance(time.Minute)
		},
		"deleted backwards without being received": func(t *testing.T, _ *objecttest.Store, c Client) {
			put := putMany(t, c, 0, Forever)
			slices.Reverse(put)
			deleteAll(t, c, put)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, c := newQueue(t)
			history(t, store, c)
			store.TakeWork()
			got := must(c.Receive(t.Context(), nil, jobs, 1, time.Minute))
			if work := store.TakeWork(); len(got) != 0 || work != (objecttest.Work{Commands: 1, Gets: 1}) {
				t.Errorf("an empty poll found %d messages and cost %+v", len(got), work)
			}

			text := make([]byte, 4096)
			for range many {
				must(c.Put(t.Context(), jobs, text, 0, Forever))
			}
			store.TakeWork()
			got = must(c.Receive(t.Context(), nil, jobs, 1, time.Minute))
			if work := store.TakeWork(); len(got) != 1 || work.Gets != 2 || work.Scans != 0 || work.Writes != 2 || work.BytesWritten > 256 {
				t.Errorf("a receive found %d messages and cost %+v", len(got), work)
			}
		})
	}
}

func TestTombstonesOfHoldsAreWalkedOnce(t *testing.T) {
	store, c := newQueue(t)
	putMany(t, c, 0, Forever)
	received := receiveAll(t, store, c, 30*time.Second)
	deleteAll(t, c, slices.DeleteFunc(received, func(m Message) bool { return m.ID[15]%64 == 0 }))
	store.Advance(time.Minute)
	store.TakeWork()
	for range many / 64 {
		if got := must(c.Receive(t.Context(), nil, jobs, 1, time.Hour)); len(got) != 1 || got[0].Dequeues != 2 {
			t.Fatalf("got %+v", got)
		}
	}
	// Holds that lapse at the same tick as the last one taken are met again.
	if work := store.TakeWork(); work.Walked > many+many/64*32 {
		t.Errorf("walked %d rows for %d holds", work.Walked, many)
	}
}

func TestExpiredMessagesDoNotHideLiveOnes(t *testing.T) {
	for name, find := range map[string]func(Client) ([]Message, error){
		"receive": func(c Client) ([]Message, error) { return c.Receive(t.Context(), nil, jobs, 1, time.Minute) },
		"peek":    func(c Client) ([]Message, error) { return c.Peek(t.Context(), nil, jobs, 1) },
	} {
		store, c := newQueue(t)
		putMany(t, c, 0, time.Second)
		putMany(t, c, time.Second, 2*time.Second)
		must(c.Put(t.Context(), jobs, []byte("live"), 0, Forever))
		store.Advance(time.Minute)
		if got := must(find(c)); len(got) != 1 || string(got[0].Text) != "live" {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestNeitherLapsedNorNewMessagesStarve(t *testing.T) {
	store, c := newQueue(t)
	for _, text := range []string{"poison", "a", "b", "c"} {
		must(c.Put(t.Context(), jobs, []byte(text), 0, Forever))
	}
	var order []string
	for range 7 {
		got := must(c.Receive(t.Context(), nil, jobs, 1, time.Second))
		order = append(order, string(got[0].Text))
		if string(got[0].Text) != "poison" {
			deleteAll(t, c, got)
		}
		store.Advance(time.Minute)
	}
	if want := []string{"poison", "poison", "a", "poison", "b", "poison", "c"}; !slices.Equal(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestANewQueueOfTheSameNameIsEmpty(t *testing.T) {
	store, c := newQueue(t)
	old := must(c.Put(t.Context(), jobs, []byte("old"), 0, Forever))
	if err := c.SetMetadata(t.Context(), jobs, []byte("old")); err != nil {
		t.Fatal(err)
	}
	if err := c.Delete(t.Context(), jobs); err != nil || store.Count("") != 0 {
		t.Fatalf("%d rows are left: %v", store.Count(""), err)
	}
	if _, err := c.Put(t.Context(), jobs, nil, 0, Forever); refusal(err) != "QueueNotFound" {
		t.Errorf("put to a deleted queue: %v", err)
	}
	if created, _, err := c.Create(t.Context(), jobs, nil); err != nil || !created {
		t.Fatal(created, err)
	}
	must(c.Put(t.Context(), jobs, []byte("new"), 0, Forever))
	if err := c.DeleteMessage(t.Context(), jobs, old.ID, old.Receipt); refusal(err) != "MessageNotFound" {
		t.Errorf("delete of the old queue's message: %v", err)
	}
	if p, count, err := c.Describe(t.Context(), jobs); err != nil || count != 1 || len(p.Metadata) != 0 {
		t.Errorf("got %+v, %d, %v", p, count, err)
	}
}

func TestListPagesAcrossRanges(t *testing.T) {
	store := objecttest.NewStore()
	c := Client{store}
	names := []string{"abc", "abc-1", "abc0", "abd", "b12", "b13", "zzz"}
	for _, account := range []string{"acc", "acct", "acct0"} {
		for _, name := range names {
			if _, _, err := c.Create(t.Context(), Name{account, name}, []byte(name)); err != nil {
				t.Fatal(err)
			}
			must(c.Put(t.Context(), Name{account, name}, nil, 0, Forever))
		}
	}
	for _, at := range []string{"abc0", "ac", "ad", "b13"} {
		store.Split(Name{"acct", at}.Boundary())
	}
	for prefix, want := range map[string][]string{"": names, "abc": names[:3], "b": names[4:6], "c": nil} {
		for limit := 1; limit <= len(names); limit++ {
			var got []string
			for from, more := "", true; more; more = from != "" {
				page, next, err := c.List(t.Context(), "acct", prefix, from, limit, true)
				from = next
				if err != nil || len(page) != min(limit, len(want)-len(got)) {
					t.Fatalf("prefix %q, limit %d: a page of %d: %v", prefix, limit, len(page), err)
				}
				for _, q := range page {
					got = append(got, fmt.Sprintf("%s=%s", q.Name, q.Metadata))
				}
			}
			if !slices.EqualFunc(got, want, func(g, w string) bool { return g == w+"="+w }) {
				t.Errorf("prefix %q, limit %d: got %v", prefix, limit, got)
			}
		}
	}
}
