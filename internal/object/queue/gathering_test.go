package queue

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

func textsOf(messages []Message) (texts []string) {
	for _, m := range messages {
		texts = append(texts, string(m.Text))
	}
	return slices.Sorted(slices.Values(texts))
}

// scatter puts a few messages that will be visible in a minute, among many that will have expired or been postponed.
func scatter(t *testing.T, c Client, seed uint64) (visible []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range 4 * maxSkipped {
		text, delay := strconv.Itoa(i), time.Duration(random.IntN(2)*random.IntN(20))*time.Second
		switch {
		case random.IntN(400) == 0 && (seed%2 == 0 || i > 3*maxSkipped && delay == 0):
			must(c.Put(t.Context(), jobs, []byte(text), delay, Forever))
			visible = append(visible, text)
		case random.IntN(2) == 0:
			must(c.Put(t.Context(), jobs, []byte(text), delay, 30*time.Second))
		default:
			m := must(c.Put(t.Context(), jobs, []byte(text), delay, Forever))
			must(c.Update(t.Context(), jobs, m.ID, m.Receipt, time.Hour, nil))
		}
	}
	return slices.Sorted(slices.Values(visible))
}

func TestAPeekAndAReceiveFindEveryVisibleMessage(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			store, c := newQueue(t)
			want := scatter(t, c, seed)
			store.Advance(time.Minute)
			expect := func(what string) func([]Message, error) {
				return func(got []Message, err error) {
					if err != nil || !slices.Equal(textsOf(got), want) {
						t.Errorf("seed %d: %s gave %v, %v; want %v", seed, what, textsOf(got), err, want)
					}
				}
			}
			store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
				if command.Effect != partition.Reads {
					return nil, partition.ErrNotPrimary
				}
				return run()
			}
			expect("a peek at a secondary")(c.Peek(t.Context(), nil, jobs, 32))
			store.Intercept = nil
			expect("a peek")(c.Peek(t.Context(), nil, jobs, 32))
			expect("a receive")(c.Receive(t.Context(), nil, jobs, 32, time.Minute))
		})
	}
}

func TestAReceiveDeliversWhatItHasHiddenThoughItsNextStepFails(t *testing.T) {
	store, c := newQueue(t)
	want := scatter(t, c, 0)
	store.Advance(time.Minute)
	found := false
	store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if found {
			return nil, rpc.Errorf(rpc.Unavailable, "the range is not being served")
		}
		reply, err := run()
		found = len(reply) > 1
		return reply, err
	}
	got := must(c.Receive(t.Context(), nil, jobs, 32, time.Minute))
	store.Intercept = nil
	if all := must(c.Peek(t.Context(), got, jobs, 32)); len(got) == 0 || len(got) == len(want) || !slices.Equal(textsOf(all), want) {
		t.Errorf("it got %d messages, which makes %v with the rest; want %v", len(got), textsOf(all), want)
	}
}
