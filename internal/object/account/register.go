package account

import (
	"context"
	"math"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// askIfLed is answered at once by a leader, and does nothing. At format 6 it announced a version of the accounts,
// and its answer is one that confirms no copy of them.
var askIfLed = rpc.Procedure[uint64, uint64]{ID: 0x0620, Name: "accounts.announce"}

// RegisterService answers for a Register on a coordinator, through any number of terms.
type RegisterService struct {
	leaderState coordinator.LeaderState[Register]
}

// NewRegisterService registers the procedures.
func NewRegisterService(endpoint *rpc.Endpoint) *RegisterService {
	s := new(RegisterService)
	coordinator.Serve(endpoint, &s.leaderState, askIfLed, func(*Register, context.Context, uint64) (uint64, error) { return math.MaxUint64, nil })
	coordinator.Serve(endpoint, &s.leaderState, NoteBackup, (*Register).noteBackup)
	return s
}

// Register is what the coordinators store about accounts and their backups. Until it leads it is a coordinator.Follower.
type Register struct {
	service *RegisterService
	term    coordinator.Term

	mu      sync.Mutex
	backups map[string][]string // By place. A list is replaced, never changed.
}

// Standby returns a register with no state.
func (s *RegisterService) Standby() *Register {
	return &Register{service: s, backups: map[string][]string{}}
}

// Lead has the register answer until term ends.
func (r *Register) Lead(term coordinator.Term) {
	r.term = term
	r.service.leaderState.Occupy(term, r)
}
