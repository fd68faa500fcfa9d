package httpd

import (
	"context"
	"math/rand/v2"
	"time"

	"strake/internal/admission"
	"strake/internal/limits"
)

const (
	// WholeBytes is how much of an upload is served before those that came later. The rest of a longer one shares with them.
	WholeBytes = 32 << 20

	// maxGateWait leaves time to store a body that arrived whole, and lay in its socket meanwhile.
	maxGateWait = limits.Command

	// A refusal costs the whole body again, and the retry keeps its turn in a queue that is longer than limits.Command.
	// So an upload loses nothing by hearing of it only about this long after it came.
	refusalTime = limits.Command * 3 / 4

	// An upload goes at its client's pace once it has waited for that longer than clientGrace, and
	// than its bytes would take at quickBytesPerSecond. It then keeps no others from beginning.
	clientGrace         = 25 * time.Millisecond
	quickBytesPerSecond = 16 << 20
)

// LongUpload is a Transfer that has passed the gate. Only the handler's goroutine may call its own methods.
type LongUpload struct {
	*Transfer
	pass      pass
	forwarded int64

	// lag fires if a read finds the client slow. It is nil once the upload has no promise to break.
	lag *time.Timer
}

// BeginUpload waits until it is the turn of a long body that is read in chunks of up to that size. It is refused if that
// takes too long, before any of it has been read. Unless it fails, End must follow.
func (x *Exchange) BeginUpload(chunkBytes int64) (*LongUpload, error) {
	u, g, work := new(LongUpload), x.server.uploads, x.memory(x.ContentLength)
	work.Cost = chunkBytes
	g.enter(&u.pass, work)
	if u.pass.admitted != nil {
		began, verdict := time.Now(), error(nil)
		if !x.awaitSince(x.Began, maxGateWait, u.pass.admitted) {
			verdict = admission.ErrOverloaded
		}
		x.noteAdmission(began)
		x.server.controller.Record("transfers", &work, time.Since(began), verdict)
		if verdict != nil {
			g.leave(&u.pass, true)
			return nil, verdict
		}
	}
	u.Transfer, u.lag = x.BeginTransfer(), time.AfterFunc(maxStall, func() { g.breakPromise(&u.pass) })
	u.lag.Stop()
	x.upload.long = u
	return u, nil
}

// awaitSince reports whether done was closed within that time from began, and before the client left.
func (x *Exchange) awaitSince(began time.Time, limit time.Duration, done <-chan struct{}) bool {
	x.conn.caller.loopHandle.Leave()
	ctx, cancel := context.WithDeadline(context.Background(), began.Add(limit))
	defer cancel()
	select {
	case <-done:
		return true
	case <-ctx.Done():
	case <-x.conn.caller.Leaving():
	}
	return false
}

// beforeRead and afterRead surround each wait for the client.
func (u *LongUpload) beforeRead(received int64, waited time.Duration) {
	if u != nil && u.lag != nil {
		u.lag.Reset(clientGrace + time.Duration(received)*time.Second/quickBytesPerSecond - waited)
	}
}

func (u *LongUpload) afterRead() {
	if u != nil && u.lag != nil && !u.lag.Stop() {
		u.lag = nil
	}
}

// Forward charges the upload for a chunk that has been read, until End or until stored is called. Any goroutine may call that.
func (u *LongUpload) Forward(bytes int64, isLast bool) (stored func()) {
	g := u.server.uploads
	u.forwarded += bytes
	if u.forwarded > WholeBytes { // Or a few uploads could keep the gate shut for minutes.
		bytes = 0
	}
	g.charge(&u.pass, bytes)
	if isLast || u.forwarded >= WholeBytes {
		g.breakPromise(&u.pass)
	}
	return func() { g.charge(&u.pass, -bytes) }
}

// End follows the last use of the upload, and the release of its memory. If it has
// been refused for overload, End keeps its turn, and waits until a retry would be of use.
func (u *LongUpload) End(refused bool) {
	x := u.exchange
	x.upload.long = nil
	u.Transfer.End()
	u.server.uploads.leave(&u.pass, refused)
	if refused {
		defer x.noteAdmission(time.Now())
		x.awaitSince(x.Began, refusalTime-rand.N(refusalTime/4), nil)
	}
}
