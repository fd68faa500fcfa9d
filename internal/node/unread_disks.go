package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/migrate"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// A node that remembers no incarnation goes by its disks only if it can compare them all: see incarnationOfDisks. While one
// hangs or cannot be read, it opens none, and so stays out of any rebuild, until a leader names an incarnation that no other disk
// contradicts. It then starts as a node that remembers that one does, without the faulty disk.

const leaderQuestionTimeout = 3 * time.Second

// labelSurvey is what the labels of a node's directories have said so far.
type labelSurvey struct {
	done chan struct{} // Closed once all have answered.

	mu     sync.Mutex
	named  []uint64 // The incarnations.
	failed bool     // Reading one has failed.
}

func surveyLabels(config *Config) *labelSurvey {
	s, dataDir := &labelSurvey{done: make(chan struct{})}, filepath.Clean(config.DataDir)
	var reading sync.WaitGroup
	for _, dir := range append(config.listedDirs(dataDir), dataDir) {
		reading.Go(func() {
			l, err := readLabel(dir, config, 0)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.named, s.failed = append(s.named, l.Incarnation), s.failed || isUnreadable(err)
		})
	}
	go func() { reading.Wait(); close(s.done) }()
	return s
}

func isUnreadable(err error) bool {
	_, failed := errors.AsType[*fs.PathError](err)
	return failed && !isUnlabelled(err)
}

func (s *labelSurvey) isComplete() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return wait.Closed(s.done) && !s.failed
}

func (s *labelSurvey) contradicts(incarnation uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.named, func(named uint64) bool { return named != 0 && named != incarnation })
}

// learnIncarnationPastFaultyDisks returns once the node knows its incarnation, or no label hangs. It fails only if ctx ends,
// or the copy of the label cannot be made.
func (n *identity) learnIncarnationPastFaultyDisks(ctx context.Context, ask func(context.Context) (uint64, error)) error {
	if n.incarnation() != 0 || !n.config.canDoWithoutDataDir() {
		return nil
	}
	survey := surveyLabels(n.config)
	wait.Within(ctx, survey.done, dataDirHungAfter)
	for warned := (time.Time{}); !survey.isComplete() && ctx.Err() == nil; wait.Within(ctx, survey.done, joinPause) {
		incarnation, err := ask(ctx)
		if err == nil && survey.contradicts(incarnation) {
			err = errors.New("the leader has another founding than one of the other disks")
		}
		if err == nil {
			n.log.Warn("a disk does not answer, or cannot be read; going by the leader's founding", "founding", incarnation)
			n.known.update(func(k *known) { k.Incarnation = incarnation })
			_, err = openLabel(n.config.labelCopyDir(), n.config, incarnation, n.log)
			return err
		}
		if wait.Closed(survey.done) {
			break
		}
		if time.Since(warned) > warnEvery {
			n.log.Warn("waiting for a disk that does not answer, or for a leader to name this node's founding", "data_dir", n.config.DataDir, "disks", n.config.Disks, "error", err)
			warned = time.Now()
		}
	}
	return ctx.Err()
}

// askLeaderForIncarnation takes no answer from a release that must first be stopped.
func (n *identity) askLeaderForIncarnation(ctx context.Context) (uint64, error) {
	known := n.config.Coordinators
	endpoint := n.earlyEndpoint(known)
	defer endpoint.Close()
	incarnation, err := coordinator.Incarnation.CallWithin(ctx, leaderQuestionTimeout, coordinator.NewLeader(endpoint, known.Addrs()), rpc.None{})
	if err != nil {
		return 0, err
	}
	return incarnation, migrate.CheckNotRunning(ctx, endpoint, known.Members)
}
