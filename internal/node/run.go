package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/disk"
)

// Run makes this process a node, and plays the configured roles until ctx ends or one of them fails. When
// ctx ends it first tries to hand its ranges to other nodes. Ending hurry skips that, or cuts it short.
func Run(ctx, hurry context.Context, config *Config, log *slog.Logger) error {
	hangUps := catchHangUps()
	if err := disk.MakeDirs(config.stateDir()); err != nil {
		return err
	}
	pidFile, err := ownPIDFile(config, log)
	if errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w; --state-dir names another place for what the node writes there", err)
	} else if err != nil {
		return err
	}
	defer pidFile.Close()
	AwaitPorts(config)
	tuneRuntime(config)
	if config.Has(admin.Coordinator) {
		defer outliveEtcd(ctx, pidFile, log)()
	}
	return run(ctx, hurry, osPlatform{}, config, log, func(p *process) {
		reload := func(ctx context.Context) error { return p.reloadAtHangUp(ctx, hangUps) }
		p.parts = slices.Insert(p.parts, 0, part{name: "reloading", run: reload}) // It stops after the roles.
		p.addTuning()
	})
}

// AwaitPorts gives an earlier run a moment to let go of them. One that was killed keeps its sockets
// while the kernel frees the removed files that it had open, which is after it has lost its pid file.
func AwaitPorts(config *Config) {
	const timeout, pause = 3 * time.Second, 20 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for _, port := range config.Ports() {
		for time.Now().Before(deadline) {
			listener, err := net.Listen("tcp", config.Network.bind(port.Number))
			if err == nil {
				listener.Close()
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				break
			}
			time.Sleep(pause)
		}
	}
}
