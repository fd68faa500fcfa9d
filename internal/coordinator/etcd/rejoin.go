package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"strake/internal/coordinator"
	fsys "strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	surveyInterval = 50 * time.Millisecond
	surveyTimeout  = time.Second

	// refusalPause spares the donor while this disk takes no new files.
	refusalPause = time.Second

	// A reason for waiting is logged once it has stood this long, and then now and again.
	logWaitAfter = time.Second
	logWaitEvery = 30 * time.Second
)

var askForReport = rpc.Procedure[reportRequest, reportResponse]{ID: 0x0110, Name: "coordinator.report"}

type reportRequest struct {
	Membership coordinator.Membership `cbor:"Roster"`
	RaiseTo    uint64                 `cbor:"RaiseTo"` // A Raft term that a running member without a leader moves to first.
}

type reportResponse struct {
	Membership coordinator.Membership `cbor:"Roster"`
	Report     report                 `cbor:"Report"`
}

// rejoin returns once etcd runs on a complete log.
func (c *Coordinator) rejoin(ctx context.Context) error {
	var (
		reason        string
		since, logged time.Time
		raiseTo       uint64
	)
	self := c.config.Membership.Current().Index(c.self.ID)
	for {
		untidy := c.finishTidying()
		reports := c.survey(ctx, self, raiseTo)
		if err := c.checkMember(); err != nil {
			return err
		}
		d := restrictFounding(decide(reports, self, c.permits.forced()), reports, self, c.permits.founding.get())
		if untidy != nil {
			d = decision{reason: fmt.Sprintf("its disk is failing: %v", untidy)}
		}
		if c.permits.halted() {
			d = decision{reason: errHalted.Error()}
		}
		if d.reason != reason {
			reason, since, logged = d.reason, time.Now(), time.Time{}
		}
		raiseTo = 0
		switch {
		case d.action == holdOn || time.Since(since) < d.grace:
			c.setWaiting(reason)
			if time.Since(since) >= logWaitAfter && time.Since(logged) >= logWaitEvery {
				c.config.Log.Warn("not voting yet", "reason", reason)
				logged = time.Now()
			}
		case d.action == raise:
			raiseTo = d.term
		default:
			err := c.catchUp(ctx, d, reports[d.donor])
			if !errors.Is(err, errNoImage) {
				return err
			}
			c.setWaiting(err.Error())
			c.config.Log.Info("catching up failed; trying again", "error", err)
			if errors.Is(err, errRefused) {
				_ = wait.Sleep(ctx, refusalPause) // The next one tells.
			}
		}
		if err := wait.Sleep(ctx, surveyInterval); err != nil {
			return err
		}
	}
}

// survey gathers a report for each member, but stops at one that knows of a leader.
func (c *Coordinator) survey(ctx context.Context, self int, raiseTo uint64) []report {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	membership := c.config.Membership.Current()
	type answer struct {
		index  int
		report report
	}
	answers := make(chan answer, len(membership.Members))
	for index, peer := range membership.Members {
		if index == self {
			continue
		}
		go func() {
			response, err := askForReport.Call(ctx, peer.Peer(c.config.Endpoint), reportRequest{membership, raiseTo})
			c.config.Membership.Hear(response.Membership)
			if err != nil || response.Report.ID != peer.ID {
				response.Report = report{ID: peer.ID}
			}
			answers <- answer{index, response.Report}
		}()
	}
	reports := make([]report, len(membership.Members))
	for range len(reports) - 1 {
		a := <-answers
		reports[a.index] = a.report
		if a.report.State != led {
			continue
		}
		// Reading our own disk takes a while, and with a leader only its incarnation matters.
		reports[self] = (report{ID: c.self.ID, Incarnation: c.config.Memory.Incarnation()})
		if reports[self].Incarnation != 0 {
			return reports
		}
		break
	}
	reports[self], _ = c.report(ctx, 0) // Only a running member's report can fail.
	return reports
}

func (c *Coordinator) serveReport(ctx context.Context, request reportRequest) (reportResponse, error) {
	c.config.Membership.Hear(request.Membership)
	r, err := c.report(ctx, request.RaiseTo)
	return reportResponse{c.config.Membership.Current(), r}, err
}

func (c *Coordinator) report(ctx context.Context, raiseTo uint64) (report, error) {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	m := c.member.Load()
	if m == nil {
		if c.untidy != nil {
			return report{ID: c.self.ID, State: absent}, nil
		}
		if c.inspected == nil || c.inspected.State == empty { // A volume may have been mounted since.
			r := c.inspect()
			if r.State == absent {
				return r, nil
			}
			c.inspected = &r
		}
		r := *c.inspected
		r.Incarnation, r.Founded = cmp.Or(r.Incarnation, c.config.Memory.Incarnation()), c.config.Memory.ToldOfOne() || c.config.Endpoint.HasMetFounded()
		return r, nil
	}
	if trouble := m.prober.trouble(); trouble != "" { // It could not hand its state over.
		return report{}, rpc.Errorf(rpc.Unavailable, "%s: %s", c.self.ID, trouble)
	}
	incarnation, err := c.port.incarnationOf(ctx, m)
	if err != nil || m.hasLeader() {
		return report{ID: c.self.ID, State: led, Incarnation: incarnation}, err
	}
	if raiseTo > 0 {
		if err := m.raiseTerm(ctx, raiseTo); err != nil {
			return report{}, err
		}
	}
	log, err := readLog(c.disk.current())
	return report{ID: c.self.ID, State: running, Term: log.Term, End: log.end(), Incarnation: incarnation}, err
}

// inspect reads all of a disk that etcd does not run on. Without the descriptors to do so, it has no answer yet.
func (c *Coordinator) inspect() report {
	if _, err := os.Stat(c.disk.current()); errors.Is(err, os.ErrNotExist) {
		return report{ID: c.self.ID, State: empty}
	}
	log, incarnation, err := c.disk.check()
	if fsys.IsShortage(err) {
		return report{ID: c.self.ID, State: absent}
	} else if err != nil {
		c.config.Log.Error("this disk is damaged, and has no say", "error", err)
		return report{ID: c.self.ID, State: damaged}
	}
	return report{ID: c.self.ID, State: stopped, Term: log.Term, End: log.end(), Incarnation: incarnation}
}

// errNoImage marks a failure that leaves the disk as it was, and may pass.
var errNoImage = errors.New("no usable copy of the state")

// errRefused is one of those: the disk is full or failing, files have vanished, or descriptors are short.
var errRefused = fmt.Errorf("%w: it cannot write its new files", errNoImage)

// finishTidying tries again what the disk has refused.
func (c *Coordinator) finishTidying() error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
	if c.untidy == nil { // Only this goroutine sets it without that lock.
		return nil
	}
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.untidy = c.tidyOwnDisk()
	return c.untidy
}

// tidyOwnDisk does not touch a directory that the node has started without.
func (c *Coordinator) tidyOwnDisk() error {
	if err := c.config.Memory.CheckDisk(); err != nil {
		return err
	}
	return c.disk.tidy()
}

// prepareDisk allows for files that have vanished while no member ran.
func (c *Coordinator) prepareDisk() error {
	if err := c.config.Memory.CheckDisk(); err != nil {
		return err
	}
	if _, err := os.Stat(c.disk.scratch()); err == nil {
		return nil
	}
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.inspected, c.untidy = nil, c.disk.tidy()
	return cmp.Or(c.untidy, errors.New("its files have vanished")) // The decision rested on them.
}

// catchUp obtains the image that d names, installs it and starts etcd.
func (c *Coordinator) catchUp(ctx context.Context, d decision, donor report) error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
	if c.permits.halted() { // Since the decision was made.
		return fmt.Errorf("%w: %v", errNoImage, errHalted)
	}
	if err := c.prepareDisk(); err != nil {
		return fmt.Errorf("%w: %v", errNoImage, err)
	}
	began := time.Now()
	membership := c.config.Membership.Current()
	im, source := foundingImage(), "nobody: the cluster is new"
	if d.action != found {
		var err error
		im, err = c.fetchImage(ctx, membership.Members[d.donor], d.action == follow, stepTimeout)
		if err != nil {
			return fmt.Errorf("%w from %s: %v", errNoImage, donor.ID, err)
		}
		source = donor.ID
	}
	staged, err := c.stage(im, membership, d.term)
	if errors.Is(err, errDamaged) || err == nil && staged.end().compare(donor.End) < 0 {
		return fmt.Errorf("%w from %s: it is damaged or has gone back (%v)", errNoImage, donor.ID, err)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errRefused, errors.Join(err, os.RemoveAll(c.disk.staged())))
	}

	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	if err := c.disk.promoteStaged(); err != nil { // The disk is between two states, which a start sorts out.
		giveUp(err)
	}
	m, err := c.startMember(staged.Term, cmp.Or(donor.Incarnation, c.config.Memory.Incarnation()))
	if errors.Is(err, os.ErrNotExist) || fsys.IsShortage(err) {
		giveUp(err)
	} else if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	c.member.Store(m)
	c.permits.founding.clear()
	c.config.Log.Info("voting", "state_from", source, "index", staged.end().Index, "took", time.Since(began).Round(time.Millisecond))
	return nil
}
