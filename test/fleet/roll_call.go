package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"strake/internal/wait"
)

const (
	// The checker waits so long for the machines to begin a step, and then for those that did to get ready.
	arrivalPatience, readyPatience = 45 * time.Second, 3 * time.Minute

	notice    = 2 * time.Second // From the end of a roll call until the start.
	dialPause = 200 * time.Millisecond
)

// progress is how far a machine has come in a step. There is a roll call for each value, in this order.
type progress int

const (
	begun progress = iota
	prepared
	finished // Only a step whose machines serve each other has this one.
)

// presence is what a machine says at a roll call.
type presence struct {
	Host, Step string
	Seed       uint64
	Progress   progress
	Unfitness  float64 // Of a generator.
}

// isAt tells one step's roll call from that of the step before, or of the same step in the run before.
// The checker holds those until it has finished them, and would name a start that has passed.
func (p presence) isAt(s *settings) bool { return p.Step == s.step && p.Seed == s.seed }

// roll is what all machines are told.
type roll struct {
	Present map[string]float64 // With their unfitness.
	Start   time.Time
}

// rollCall gives every machine the same answer, once all that it expects are present or its patience has run out.
type rollCall struct {
	arrivals chan presence
	ended    chan struct{}
	roll     roll
}

func newRollCall() *rollCall {
	return &rollCall{arrivals: make(chan presence), ended: make(chan struct{}), roll: roll{Present: map[string]float64{}}}
}

// hold returns those that were present.
func (c *rollCall) hold(ctx context.Context, expected []string, patience time.Duration) []string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for len(expected) > 0 && ctx.Err() == nil {
		select {
		case p := <-c.arrivals:
			c.roll.Present[p.Host] = p.Unfitness
			expected = slices.DeleteFunc(expected, func(host string) bool { return host == p.Host })
		case <-ctx.Done():
			slog.Warn("going on without some machines", "hosts", expected)
		}
	}
	c.roll.Start = time.Now().Add(notice)
	close(c.ended)
	return slices.Collect(maps.Keys(c.roll.Present))
}

func (c *rollCall) attend(p presence) roll {
	select {
	case c.arrivals <- p:
		<-c.ended
	case <-c.ended:
	}
	return c.roll
}

// rollCalls are those of one step.
type rollCalls map[progress]*rollCall

func newRollCalls() rollCalls {
	return rollCalls{begun: newRollCall(), prepared: newRollCall(), finished: newRollCall()}
}

// hold expects at each roll call those that were at the one before. The load lasts from the second to the third.
func (c rollCalls) hold(ctx context.Context, hosts []string, load time.Duration) {
	hosts = c[begun].hold(ctx, hosts, arrivalPatience)
	hosts = c[prepared].hold(ctx, hosts, readyPatience)
	c[finished].hold(ctx, hosts, load+readyPatience)
}

func (m *machine) rollCallPort() string { return strconv.Itoa(m.port + 2) }

// holdRollCalls holds those of a step, on the checker's machine. Late machines are answered until ctx ends.
func (m *machine) holdRollCalls(ctx context.Context) error {
	listener, err := net.Listen("tcp", ":"+m.rollCallPort())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	calls := newRollCalls()
	go calls.hold(ctx, allHosts(m.client.Cluster, m.hosts), m.ramp+m.warmup+m.referenceFor)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				var p presence
				if json.NewDecoder(conn).Decode(&p) == nil && p.isAt(m.settings) && calls[p.Progress] != nil { // One that is a step ahead asks again.
					_ = json.NewEncoder(conn).Encode(calls[p.Progress].attend(p)) // The machine asks again.
				}
			}()
		}
	}()
	return nil
}

func (m *machine) answerRollCall(ctx context.Context, p presence) (r roll, err error) {
	ctx, cancel := context.WithTimeout(ctx, arrivalPatience+readyPatience)
	defer cancel()
	p.Host, p.Step, p.Seed = m.host, m.step, m.seed
	for {
		var conn net.Conn
		if conn, err = new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(m.hosts.Checker, m.rollCallPort())); err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			err = errors.Join(json.NewEncoder(conn).Encode(p), json.NewDecoder(conn).Decode(&r))
			stop()
			conn.Close()
		}
		if err == nil || wait.Sleep(ctx, dialPause) != nil {
			return r, err
		}
	}
}

// agreeOnStart waits for all machines to begin the step, lets each prepare, and sets the timetable's start once all have.
// A machine that fails to prepare holds up no other.
func (m *machine) agreeOnStart(ctx context.Context, unfitness float64, prepare func(roll) error) error {
	if m.isChecker() {
		if err := m.holdRollCalls(ctx); err != nil {
			return err
		}
	}
	arrived, err := m.answerRollCall(ctx, presence{Unfitness: unfitness})
	if err != nil {
		return fmt.Errorf("the checker held no roll call: %w", err)
	}
	unprepared := prepare(arrived)
	ready, err := m.answerRollCall(ctx, presence{Progress: prepared})
	if m.start = ready.Start; err == nil && time.Since(m.start) > maxLateStart {
		err = fmt.Errorf("this machine was ready %v after the start", time.Since(m.start))
	}
	return errors.Join(unprepared, err)
}

// agreeOnEnd waits until every machine that began the step has done its work.
func (m *machine) agreeOnEnd(ctx context.Context) error {
	all, err := m.answerRollCall(ctx, presence{Progress: finished})
	if err != nil {
		return err
	}
	return wait.Sleep(ctx, time.Until(all.Start)) // Until then the checker answers the others.
}
