package blob

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admission"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// A chunk of an upload that is partly stored asks a busy owner again after each busyPause, for up to maxBusyWait.
const busyPause, maxBusyWait = 500 * time.Millisecond, time.Minute

// sender sends an upload's chunks ahead of the command that commits them. An overloaded
// owner may refuse the upload until one of them is stored. From then on they wait for it.
type sender struct {
	ref      blob.Ref
	uploadID string
	chunks   *chunker
	contexts func() context.Context
	group    *errgroup.Group
	failed   context.Context
	begun    atomic.Bool // A chunk has been stored.
}

func newSender(c *call, chunks *chunker) *sender {
	s := &sender{ref: c.ref, uploadID: rand.Text(), chunks: chunks, contexts: c.r.ChunkContexts()}
	s.group, s.failed = errgroup.WithContext(context.Background())
	s.group.SetLimit(chunksInFlight)
	return s
}

// send takes over a chunk and its memory. It fails if any chunk has failed so far.
func (s *sender) send(offset int64, chunk []byte, memory admission.Permit) error {
	stored := s.chunks.forward(offset, chunk)
	s.group.Go(func() (err error) {
		defer httpd.ContainPanic(&err)
		defer stored()
		defer memory.Release()
		if err := context.Cause(s.failed); err != nil {
			return err
		}
		return s.store(offset, chunk)
	})
	return context.Cause(s.failed)
}

func (s *sender) store(offset int64, chunk []byte) error {
	attempt := func() context.Context {
		ctx := s.contexts()
		if s.begun.Load() && s.chunks.length-offset <= httpd.WholeBytes {
			rest.StateOf(ctx).Finishing = true
		}
		return ctx
	}
	began, refusals := time.Now(), 0
	again := func(failures int, latest error) bool {
		switch {
		case offset == 0 && !s.begun.Load() && rpc.NotApplied(latest): // After a second wait, a body that has all arrived would be too old to commit.
			return false
		case rpc.CodeOf(latest) == rpc.Busy:
			refusals++
			return time.Since(began) < maxBusyWait && wait.Sleep(s.failed, busyPause) == nil
		}
		return failures-refusals < blob.MaxChunkAttempts && s.failed.Err() == nil
	}
	err := s.ref.UploadWhile(attempt, again, s.uploadID, offset, chunk)
	if err == nil {
		s.begun.Store(true)
	}
	return err
}
