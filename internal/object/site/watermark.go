package site

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

var watermarkCommand = &partition.Command{Op: 0xa8, Name: "site.watermark", Effect: partition.Deletes, Run: runWatermark}

// runWatermark logs a record, which proves that this server owns the range, and keeps any next owner's stamps above the answer.
// A request with a body also asks for a closed timestamp.
func runWatermark(tx partition.Tx, request partition.Request) ([]byte, error) {
	r := wire.NewReader(request.Args)
	account, channels := r.Text(), []partition.Channel(nil)
	for r.Len() > 0 {
		channels = append(channels, partition.Channel(r.Byte()))
	}
	tx.Lock()
	partition.SiteRoles.Raise(tx, account, partition.SiteRole{})
	if len(request.Body) > 0 {
		tx.CloseTimestamp()
	}
	reply := wire.AppendInt(wire.AppendInt(nil, int64(base.TicksOf(tx.Watermark(account, channels...)))), int64(base.TicksOf(tx.Now())))
	return append(reply, tx.Bounds().End...), r.Err()
}

// Watermark describes the outboxes of all of an account's ranges, in the order of their keys. The stamps of
// some ranges may be far ahead of the others' and of the calendar, so only those of the same keys are compared.
type Watermark []rangeMark

// rangeMark is for the keys from its start to that of the next.
type rangeMark struct {
	start     []byte
	delivered base.Ticks // Every entry with this stamp, or an earlier one, has been delivered.
	latest    base.Ticks // No entry that existed beforehand has a later stamp.
}

// ShortOf is zero once all the entries that existed before the goal was taken have been delivered. It falls as they are.
func (w Watermark) ShortOf(goal Watermark) (most base.Ticks) {
	for len(w) > 0 && len(goal) > 0 {
		most = max(most, goal[0].latest-w[0].delivered)
		order := len(goal) - len(w) // The last of either reaches to the end.
		if len(w) > 1 && len(goal) > 1 {
			order = bytes.Compare(w[1].start, goal[1].start)
		}
		if order <= 0 {
			w = w[1:]
		}
		if order >= 0 {
			goal = goal[1:]
		}
	}
	return most
}

// lag is zero if each range had no entry when it was asked.
func (w Watermark) lag() base.Ticks { return w.ShortOf(w) }

// whole describes all the ranges as one.
func (w Watermark) whole() rangeMark {
	all := rangeMark{delivered: math.MaxInt64}
	for _, r := range w {
		all.delivered, all.latest = min(all.delivered, r.delivered), max(all.latest, r.latest)
	}
	return all
}

// closed is a time that every range had reached, and has closed if it was asked to.
func (w Watermark) closed() base.Ticks {
	least := base.Ticks(math.MaxInt64)
	for _, r := range w {
		least = min(least, r.latest)
	}
	return least
}

// Replicated returns the watermark of what the account sends to its other site.
func Replicated(ctx context.Context, executor partition.Executor, account string) (Watermark, error) {
	return takeWatermark(ctx, executor, account, partition.ReplicaChannel)
}

// Forwarded is for events.Trimmer.
func Forwarded(ctx context.Context, executor partition.Executor, account string) (base.Ticks, error) {
	mark, err := takeWatermark(ctx, executor, account, blob.ChangeChannel)
	if err != nil {
		return 0, err
	}
	return mark.whole().delivered, nil
}

func takeWatermark(ctx context.Context, executor partition.Executor, account string, channels ...partition.Channel) (Watermark, error) {
	return askRanges(ctx, executor, account, false, channels...)
}

func askRanges(ctx context.Context, executor partition.Executor, account string, closes bool, channels ...partition.Channel) (w Watermark, err error) {
	var body []byte
	if closes {
		body = []byte{1}
	}
	args := wire.AppendBytes(nil, account)
	for _, channel := range channels {
		args = append(args, byte(channel))
	}
	var mu sync.Mutex
	err = walk(ctx, executor, account, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		reply, err := executor.Execute(ctx, watermarkCommand, partition.Request{Key: left.Start, Args: args, Body: body})
		r := wire.NewReader(reply)
		mu.Lock()
		defer mu.Unlock()
		w = append(w, rangeMark{left.Start, base.Ticks(r.Int()), base.Ticks(r.Int())})
		return r.Rest(), err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(w, func(a, b rangeMark) int { return bytes.Compare(a.start, b.start) })
	return w, nil
}
