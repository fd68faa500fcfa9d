package node

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/etcd"
	"strake/internal/disk"
	"strake/internal/host"
	"strake/internal/rpc"
	"strake/internal/socket"
)

// Platform is the machine that a node runs on. Run uses the real one, and tests give RunOn one in memory.
// The node's small files, such as its configuration and its disks' labels, are real on any platform.
type Platform interface {
	// Network carries the calls between nodes. The settings are nil without TLS.
	Network(*tls.Config) rpc.Network
	// Listen opens a port for HTTP.
	Listen(addr string) (net.Listener, error)
	// DialOutside connects to a webhook or a second site that an operator has named.
	DialOutside(ctx context.Context, network, addr string) (net.Conn, error)
	// OpenDisk opens a directory of extents.
	OpenDisk(dir string) (disk.FS, error)
	// NewMember makes a coordinator's part in the replicated store of the managers' state.
	NewMember(etcd.Config) (Member, error)

	// WallClock reads the machine's calendar.
	WallClock() time.Time

	// These are as in package host.
	Uptime() (boot string, elapsed time.Duration)
	ClockIsSynchronised() bool
	Overloaded() func() bool
	SchedulingDelay() func() time.Duration
	IdleProcessors() func() float64
	Stolen() func() float64
	LinkTraffic(host string) func() int64
	OpenExitPort(ip string) int
}

// Member elects a leader with the other coordinators, and gives the managers their terms. See etcd.Coordinator.
type Member interface {
	Run(context.Context) error
	KeepReserve(context.Context)
	Condition() coordinator.Condition
}

// osPlatform is real sockets, real disks and etcd.
type osPlatform struct{}

func (osPlatform) Network(secure *tls.Config) rpc.Network { return rpc.TCP{TLS: secure} }
func (osPlatform) Listen(addr string) (net.Listener, error) {
	return (&net.ListenConfig{Control: socket.Prepare}).Listen(context.Background(), "tcp", addr)
}
func (osPlatform) OpenDisk(dir string) (disk.FS, error)         { return disk.OS(dir) }
func (osPlatform) NewMember(config etcd.Config) (Member, error) { return etcd.New(config) }
func (osPlatform) WallClock() time.Time                         { return time.Now() }
func (osPlatform) Uptime() (string, time.Duration)              { return host.Uptime() }
func (osPlatform) ClockIsSynchronised() bool                    { return host.ClockIsSynchronised() }
func (osPlatform) Overloaded() func() bool                      { return host.Overloaded() }
func (osPlatform) SchedulingDelay() func() time.Duration        { return host.SchedulingDelay() }
func (osPlatform) IdleProcessors() func() float64               { return host.IdleProcessors() }
func (osPlatform) Stolen() func() float64                       { return host.Stolen() }
func (osPlatform) OpenExitPort(ip string) int                   { return host.OpenExitPort(ip) }

func (osPlatform) LinkTraffic(name string) func() int64 { return host.LinkTraffic(name) }

func (osPlatform) DialOutside(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, addr)
}

func (p *process) listen(network Network, port int) (net.Listener, error) {
	return p.platform.Listen(network.bind(port))
}
