package account

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// The rows may be out of reach for long after the command that accepts a loss has ended. So the coordinators keep what the
// operator has chosen, and the leader carries that out. If they forget it, the accounts only stay closed.
const decisionRecord coordinator.Record[Decision] = "accounts/decision"

const reopenPause = 200 * time.Millisecond

// Decide records the choice for the latest loss, in place of an earlier one. It can be repeated.
// With AsBefore it records nothing, and answers with the least version of the last loss that may have taken rows back.
var Decide = rpc.Procedure[Choice, Decision]{ID: 0x0622, Name: "accounts.decide"}

// Propose is Decide for a command that may have been paused since it learnt of its loss. It answers with what holds for the latest one.
var Propose = rpc.Procedure[Proposal, Decision]{ID: 0x0624, Name: "accounts.propose"}

// Proposal is a choice for the loss that led to a least version. It does not count for a later one.
type Proposal struct {
	Choice       Choice `cbor:"Choice"`
	LeastVersion uint64 `cbor:"LeastVersion"`
	Replaces     bool   `cbor:"Replaces"` // It was made after the loss. Otherwise any choice that is on record for that is the later one.
}

// AskDecision answers with the latest decision, from memory.
var AskDecision = rpc.Procedure[rpc.None, Decision]{ID: 0x0623, Name: "accounts.decision"}

// Decision is an operator's for the accounts that are closed at one least version. The next loss voids it.
type Decision struct {
	LeastVersion uint64 `cbor:"LeastVersion"`
	// Since is an earlier least version if nothing has been lost since then. An account that was open at it needs no choice.
	Since  uint64 `cbor:"Since"`
	Choice Choice `cbor:"Choice"`
}

// Op stores the decision at the coordinators.
func (d Decision) Op() coordinator.Op { return decisionRecord.Set(d) }

// Apply implements coordinator.Follower.
func (d *Decision) Apply(op coordinator.Op) error { return decisionRecord.Apply(op, d) }

// AfterRebuild returns what follows the stored decision, once a rebuild has raised the least version from before to after.
func (d Decision) AfterRebuild(before, after uint64, choice Choice) Decision {
	switch {
	case choice != AsBefore:
		return Decision{after, after, choice}
	case d.LeastVersion == before: // It may not have been carried out yet.
		return Decision{after, d.Since, d.Choice}
	}
	return Decision{after, before, AsBefore}
}

// CarryOut reopens the accounts as the decision says, and goes on past one that fails. It can be repeated.
func (g Registry) CarryOut(ctx context.Context, d Decision) error {
	g = g.ForManyChanges()
	isDue := func(s Snapshot) error {
		if s.LeastVersion() != d.LeastVersion {
			return errUnchanged
		}
		return nil
	}
	confirmIf := func(name string, isTrusted func(Snapshot, record) bool) error {
		return g.edit(ctx, name, func(s Snapshot, r *record) error {
			if r.Confirmed > d.LeastVersion || !isTrusted(s, *r) {
				return errUnchanged
			}
			*r = s.confirm(*r, Keep)
			return isDue(s)
		})
	}
	if d.Choice == Renew { // The loss may have taken the presumption that would have closed the accounts.
		if err := g.doubt(ctx, func(s Snapshot) bool { return isDue(s) == nil }); err != nil {
			return err
		}
	}
	if d.Choice == Keep {
		if err := holdRulesBeforeKeeping(ctx, g, d); err != nil {
			return err
		}
	}
	err := confirmIf(everyAccount, func(s Snapshot, _ record) bool {
		return d.Choice == Keep || s.confirmedForAll() >= d.Since
	})
	if err != nil {
		return err
	}
	s, err := g.load(ctx)
	if err != nil || isDue(s) != nil {
		return err
	}
	*g.latest = s
	for _, name := range s.pending(d, g.Configured) {
		switch r, _ := s.find(name); {
		case s.wasOpen(d, r):
			err = errors.Join(err, confirmIf(name, func(s Snapshot, r record) bool { return s.wasOpen(d, r) }))
		case name == issuersRecord:
			err = errors.Join(err, opener{g}.settleIssuers(ctx, "", d.Choice, isDue))
		default:
			err = errors.Join(err, opener{g}.reopen(ctx, name, d.Choice, d.LeastVersion))
		}
	}
	return err
}

func (s Snapshot) wasOpen(d Decision, r record) bool { return s.confirmationOf(r) >= d.Since }

// pending names the closed records that the decision opens, the issuers' first.
func (s Snapshot) pending(d Decision, configured []Account) []string {
	names := s.Closed(configured)
	if len(s.TrustedIssuers()) < len(s.Issuers()) {
		names = slices.Insert(names, 0, issuersRecord)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		if d.Choice != AsBefore {
			return false
		}
		r, _ := s.find(name)
		return !s.wasOpen(d, r)
	})
}

// Awaits reports whether carrying out the decision would change anything.
func (s Snapshot) Awaits(d Decision, configured []Account) bool {
	if d.LeastVersion == 0 || d.LeastVersion != s.LeastVersion() || s.confirmedForAll() > d.LeastVersion {
		return false
	}
	return d.Choice == Keep || s.confirmedForAll() >= d.Since || len(s.pending(d, configured)) > 0
}

// ReopenService answers Decide on a coordinator, through any number of terms.
type ReopenService struct {
	leaderState coordinator.LeaderState[Reopener]
}

// NewReopenService registers the procedures.
func NewReopenService(endpoint *rpc.Endpoint) *ReopenService {
	s := new(ReopenService)
	coordinator.Serve(endpoint, &s.leaderState, Decide, (*Reopener).decide)
	coordinator.Serve(endpoint, &s.leaderState, Propose, (*Reopener).propose)
	coordinator.Serve(endpoint, &s.leaderState, AskDecision, (*Reopener).tell)
	return s
}

// Reopener keeps the latest decision and carries it out, for one term.
type Reopener struct {
	term    coordinator.Term
	endLoss func() (leastVersion uint64)

	mu        sync.Mutex
	decision  Decision
	interrupt context.CancelFunc // Ends the work on an earlier decision.
}

// Lead answers until term ends. EndLoss returns the cluster's least version, and has any further loss raise it again.
func (s *ReopenService) Lead(term coordinator.Term, stored Decision, endLoss func() uint64) *Reopener {
	r := &Reopener{term: term, endLoss: endLoss, decision: stored, interrupt: func() {}}
	s.leaderState.Occupy(term, r)
	return r
}

func (r *Reopener) tell(context.Context, rpc.None) (Decision, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.decision, nil
}

func (r *Reopener) decide(ctx context.Context, choice Choice) (Decision, error) {
	d, err := r.propose(ctx, Proposal{Choice: choice, LeastVersion: math.MaxUint64, Replaces: true})
	r.mu.Lock()
	defer r.mu.Unlock()
	if choice == AsBefore && r.decision.Spans(d.LeastVersion) { // The command of 0.9.0 takes any rise for a loss that has closed the accounts.
		d = Decision{r.decision.Since, r.decision.Since, AsBefore}
	}
	return d, err
}

func (r *Reopener) propose(ctx context.Context, p Proposal) (Decision, error) {
	if p.Choice > Renew {
		return Decision{}, rpc.Errorf(rpc.Invalid, "there is no choice %d", p.Choice)
	}
	least := r.endLoss() // Not under the lock, which KeepOpenAcross takes under the range manager's.
	r.mu.Lock()
	if r.decision.Spans(least) {
		least = r.decision.LeastVersion
	}
	d := Decision{least, least, AsBefore}
	if p.Choice != AsBefore && r.decision.LeastVersion == least {
		d = r.decision
	}
	if p.Choice != AsBefore && d.Since <= p.LeastVersion && (d.Choice == AsBefore || p.Replaces) {
		d.Choice = p.Choice
		r.decision = d
		r.term.Submit(d.Op())
		r.interrupt()
	}
	r.mu.Unlock()
	return d, r.term.Sync(ctx)
}

// Run carries out the latest decision, and publishes which accounts stay closed, until the term ends.
// The decision also goes for an account that a node's configuration seeds later, since that may be one that the loss took.
func (r *Reopener) Run(accounts Registry, configured func(context.Context) []Account, publish func(closed []string), log *slog.Logger) {
	var known Snapshot
	for warned := false; r.term.Context().Err() == nil; {
		ctx, cancel := context.WithCancel(r.term.Context())
		r.mu.Lock()
		d := r.decision
		r.interrupt = cancel
		r.mu.Unlock()
		err := review(ctx, &known, accounts, d, configured, publish)
		if err != nil && !warned && ctx.Err() == nil && known.LeastVersion() > 0 {
			log.Info("closed accounts cannot be reopened at present", "error", err)
		}
		warned = err != nil
		if err != nil || known.LeastVersion() < d.LeastVersion {
			_ = wait.Sleep(ctx, reopenPause)
		} else {
			_ = wait.Sleep(ctx, wait.UntilTick(reviewInterval))
		}
		cancel()
	}
}

func review(ctx context.Context, known *Snapshot, g Registry, d Decision, configured func(context.Context) []Account, publish func([]string)) error {
	reload := func() error {
		s, err := Load(ctx, g.Executor, *known)
		if err == nil {
			*known = s
			if s.Format() < format.V9 && s.IsClosed(everyAccount) && g.Configured == nil { // Those need not have rows.
				g.Configured = configured(ctx)
			}
			publish(s.Given(d).Closed(g.Configured))
		}
		return err
	}
	if err := reload(); err != nil {
		return err
	} else if !known.Awaits(d, g.Configured) {
		return known.ExemptLaterRows(ctx, g.Executor)
	}
	if d.Choice != AsBefore && g.Configured == nil {
		// A front-end that is starting answers once the rows know its file's keys. Another would stop if it found an open account without them.
		configured(ctx)
	}
	closed := known.Closed(g.Configured)
	err := errors.Join(g.CarryOut(ctx, d), reload())
	if d.Choice == Keep && !known.Awaits(d, g.Configured) {
		opener{g}.shutOutRenewals(ctx, closed...)
	}
	return errors.Join(err, known.ExemptLaterRows(ctx, g.Executor))
}
