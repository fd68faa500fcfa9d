package account

import (
	"context"
	"fmt"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// The coordinators keep the highest version that the accounts' rows may have reached: each change
// is announced to them before it is stored. So a front-end that cannot read the rows can still
// learn that its copy is current, and neither the rows' range nor the coordinators alone can stop it.
const versionKey = "accounts/version"

var announce = rpc.Procedure[uint64, uint64]{ID: 0x0620, Name: "accounts.announce"}

// Announcer says that the rows have reached a version, or are about to, and returns the highest
// that anybody has announced.
type Announcer func(ctx context.Context, version uint64) (highest uint64, err error)

// AnnounceTo returns the Announcer that calls the leading coordinator.
func AnnounceTo(leader rpc.Caller) Announcer {
	return func(ctx context.Context, version uint64) (uint64, error) { return announce.Call(ctx, leader, version) }
}

// RegisterService answers announcements on a coordinator, through any number of terms.
type RegisterService struct{ office coordinator.Office[Register] }

// NewRegisterService registers the procedure.
func NewRegisterService(endpoint *rpc.Endpoint) *RegisterService {
	s := new(RegisterService)
	coordinator.Serve(endpoint, &s.office, announce, (*Register).announce)
	return s
}

// Register holds the highest version announced. Until it leads it is a coordinator.Follower.
type Register struct {
	service *RegisterService
	term    coordinator.Term

	mu      sync.Mutex
	highest uint64
}

// Standby returns a register with no state.
func (s *RegisterService) Standby() *Register { return &Register{service: s} }

// Apply implements coordinator.Follower.
func (r *Register) Apply(op coordinator.Op) error {
	if op.Key != versionKey {
		return nil
	}
	stored := wire.NewReader(op.Value)
	if r.highest = stored.Uint(); stored.Err() != nil {
		return fmt.Errorf("%s: %w", versionKey, stored.Err())
	}
	return nil
}

// Lead has the register answer until term ends.
func (r *Register) Lead(term coordinator.Term) {
	r.term = term
	r.service.office.Occupy(term, r)
}

// announce syncs even if nothing has changed, because a deposed leader's answer may be too low.
func (r *Register) announce(ctx context.Context, version uint64) (uint64, error) {
	r.mu.Lock()
	if version > r.highest {
		r.highest = version
		r.term.Submit(coordinator.Op{Key: versionKey, Value: wire.AppendUint(nil, version)})
	}
	highest := r.highest
	r.mu.Unlock()
	return highest, r.term.Sync(ctx)
}
