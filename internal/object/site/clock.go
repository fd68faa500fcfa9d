package site

import (
	"bytes"
	"context"
	"slices"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// This file keeps an account's run time at the secondary in step with that at the primary, by a partition.Skew.
// A reading that is late on its way makes the primary's time seem earlier, so an error only makes timers end late.

const (
	// The secondary's time may be so far ahead of a reading, or behind it, before it is set to clockMargin behind.
	maxClockLead, maxClockLag, clockMargin = 250 * time.Millisecond, 1500 * time.Millisecond, 250 * time.Millisecond

	// clockInterval is how often each server that ships for an account tells the time.
	clockInterval = 10 * time.Second
)

var (
	readClockCommand    = &partition.Command{Op: 0xd0, Name: "site.read-clock", Effect: partition.Reads, Run: runReadClock}
	compareClockCommand = &partition.Command{Op: 0xd1, Name: "site.compare-clock", Effect: partition.Reads, Run: runCompareClock}
)

func runReadClock(tx partition.Tx, _ partition.Request) ([]byte, error) {
	return wire.AppendInt(nil, tx.LeastRunTime().UnixNano()), nil
}

// runCompareClock takes a reading of the primary's, and any readings of the greatest Lead here. It replies with the version of a new skew, if one is needed.
func runCompareClock(tx partition.Tx, request partition.Request) ([]byte, error) {
	reading, name := wire.NewReader(request.Args), string(keys.Tenant(request.Key))
	lead := tx.TimerStart().Sub(time.Unix(0, reading.Int()))
	most := partition.Lead(tx)
	for reading.Len() > 0 && reading.Err() == nil {
		most = max(most, time.Duration(reading.Int()))
	}
	lead += most - partition.Lead(tx)
	if reading.Err() != nil || -maxClockLag <= lead && lead <= maxClockLead {
		return nil, reading.Err()
	}
	skew := tx.Skew(name)
	return wire.AppendUint(nil, skew.Then(skew.By-lead-clockMargin).Version()), nil
}

// followClock sets the account's run time by a reading of the primary's, while this site is its secondary in that term.
func followClock(ctx context.Context, accounts account.Registry, name string, term uint32, reading []byte) error {
	reply, err := accounts.Executor.Execute(ctx, compareClockCommand, partition.Request{Key: progressKey(name), Args: reading})
	if err != nil || len(reply) == 0 {
		return err
	}
	// After an outage here, the skew must suit the range that is furthest ahead, or its timers would end early.
	most, err := Lead(ctx, accounts.Executor, name)
	if err == nil {
		reply, err = accounts.Executor.Execute(ctx, compareClockCommand, partition.Request{Key: progressKey(name), Args: wire.AppendInt(slices.Clip(reading), int64(most))})
	}
	if err != nil || len(reply) == 0 {
		return err
	}
	version := wire.NewReader(reply)
	skew := partition.SkewOf(version.Uint())
	_, err = changeLink(ctx, accounts, name, func(l *replication.Link) error {
		if l.Site.Term != term || l.Site.Role != partition.Secondary {
			return errOtherTerm
		}
		l.Skew = partition.Skew{Change: max(skew.Change, l.Skew.Change+1), By: skew.By}
		return nil
	})
	return err
}

// withLead adds the greatest Lead here to a reading, since the range that compares that may be in step while another is ahead.
// A range that does not answer holds up no other's changes. A promotion asks again.
func (v Receiver) withLead(ctx context.Context, name string, reading []byte) []byte {
	if _, settled := v.Settled.Load(name); settled {
		return reading
	}
	ctx, cancel := context.WithTimeout(ctx, maxClockLag/2)
	defer cancel()
	most, err := Lead(ctx, v.Accounts.Executor, name)
	if err == nil && most == 0 {
		v.Settled.Store(name, true)
	}
	return wire.AppendInt(slices.Clip(reading), int64(most))
}

type clockTold struct {
	term uint32
	at   time.Time
}

// isRecent goes by the wall clock too, which may have counted a pause of the machine.
func (c clockTold) isRecent() bool {
	return max(time.Since(c.at), time.Since(c.at.Round(0))) < clockInterval
}

// tellClock comes before a server's first shipments, so that no timer from after an outage arrives before the secondary knows
// how much of that was counted. It comes before each Progress too, so that the Last Sync Time covers it.
func (s *Shipper) tellClock(ctx context.Context, name string, link replication.Link, shipments []shipment) error {
	if len(shipments) == 0 {
		return nil
	}
	progress := keys.Boundary(progressKey(name))
	hasProgress := slices.ContainsFunc(shipments, func(one shipment) bool { return bytes.Equal(keys.Boundary(one.Key), progress) })
	stored, _ := s.toldAt.Load(name)
	if told, _ := stored.(clockTold); told.term == link.Site.Term && told.isRecent() && !hasProgress {
		return nil
	}
	began := time.Now()
	reading, err := s.executor.Execute(ctx, readClockCommand, partition.Request{Key: keys.Boundary(shipments[0].Key)})
	if err == nil {
		err = s.courier.post(ctx, link, append(s.courier.newDataMessage(clockMessage, link), reading...))
	}
	if err == nil {
		s.toldAt.Store(name, clockTold{link.Site.Term, began})
	}
	return err
}

// copyClock is tellClock for a planned failover, in case the last reading was held up by the backlog.
func (p Pair) copyClock(ctx context.Context, term uint32) error {
	reading, err := p.From.Accounts.Executor.Execute(ctx, readClockCommand, partition.Request{Key: progressKey(p.Account)})
	if err != nil {
		return err
	}
	return followClock(ctx, p.To.Accounts, p.Account, term, reading)
}
