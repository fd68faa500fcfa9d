package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/fault"
	"strake/internal/rpc"
)

// surroundings are how the roles reach the world outside the process.
type surroundings struct {
	network      rpc.Network
	wallClock    func() time.Time
	synchronised func() bool // Whether a time service is setting wallClock.
	uptime       func() (boot string, elapsed time.Duration)
	disk         func(disk.FS) disk.FS
	hardDisk     func(disk.FS) disk.FS // In place of disk, unless it is nil.
	raft         func(http.Handler) http.Handler
	stallDisk    func(context.Context)
	noForwarding func() bool
	onEncoded    func(payload []byte)
}

// findSurroundings gives the platform's, unless the configuration asks for faults.
func (p *process) findSurroundings() error {
	p.outside = surroundings{
		network:   p.platform.Network(p.admission.Handshakes(p.internalTLS, "")),
		wallClock: p.platform.WallClock, synchronised: p.platform.ClockIsSynchronised, uptime: p.platform.Uptime,
		disk: func(real disk.FS) disk.FS { return real },
	}
	if p.config.FaultFile == "" {
		return nil
	}
	faults, err := fault.Open(p.config.FaultFile, p.log)
	if err != nil {
		return fmt.Errorf("%s: %w", p.config.FaultFile, err)
	}
	p.outside = surroundings{faults.Network(p.outside.network), faults.WallClock, faults.ClockIsSynchronised, faults.Uptime, faults.FS, faults.HardFS, faults.Raft, faults.Stall, faults.NoForwarding, faults.OnEncoded}
	p.parts = append(p.parts, part{name: "faults", run: faults.Run})
	if p.config.Has(admin.Coordinator) {
		p.parts = append(p.parts, part{name: "disk faults", run: faults.LimitProcess})
	}
	return nil
}
