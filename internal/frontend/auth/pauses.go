package auth

import (
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/rpc"
)

// A machine whose clocks all stood still lets requests in by what it knew before. It learns of its pause from the
// first owner that one of them is sent to. The router then refuses the writes, and Reconfirm the reads.

var errPaused = rpc.Errorf(rpc.Unavailable, "the front-end's machine was paused, and the access rules may have changed meanwhile")

// Mark is taken before a request is authenticated, for Reconfirm.
func (a *Authorizer) Mark() time.Duration { return a.directory.missed() }

// Reconfirm comes before the answer to a request that has changed nothing. If it fails, that answer must not be given.
func (a *Authorizer) Reconfirm(r *rest.Request, mark time.Duration) error {
	if !a.directory.pausedSince(mark) {
		return nil
	}
	grant, err := a.grant(r)
	if err == nil && (grant.Anonymous() || grant.token != nil && grant.token.own.ID != "") {
		return errPaused // The rules may now allow less than the request has done.
	}
	return err
}

func (a *Authorizer) forgetRulesIfPaused() {
	if a.directory.pausedSince(time.Duration(a.rulesMissed.Load())) {
		mark := a.Mark()
		a.policies.Clear()
		a.public.Clear()
		a.rulesMissed.Store(int64(mark)) // Last, or another request could use what is still there.
	}
}
