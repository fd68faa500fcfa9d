package coordinator

import (
	"context"
	"sync"

	"strake/internal/rpc"
)

// Extent nodes keep telling every coordinator who they are, even one that has lost its disk. So a
// rebuild finds those that run, though every list that it can read may be older than they are.
var (
	// Introduce tells a coordinator of the caller.
	Introduce = rpc.Procedure[Member, rpc.None]{ID: 0x010a, Name: "coordinator.introduce"}

	// Callers asks a coordinator who has called since it started.
	Callers = rpc.Procedure[rpc.None, []Member]{ID: 0x010b, Name: "coordinator.callers"}
)

// ServeCallers serves Introduce and Callers.
func ServeCallers(endpoint *rpc.Endpoint) {
	var callers sync.Map // ID to Member.
	Introduce.Serve(endpoint, func(_ context.Context, caller Member) (rpc.None, error) {
		callers.Store(caller.ID, caller)
		return rpc.None{}, nil
	})
	Callers.Serve(endpoint, func(context.Context, rpc.None) (all []Member, err error) {
		for _, caller := range callers.Range {
			all = append(all, caller.(Member))
		}
		return all, nil
	})
}
