//go:build linux

package main

import (
	"context"
	"errors"
	"time"

	"strake/internal/host"
	"strake/internal/wait"
)

const (
	// A run is void if the host was busier than maxBusy over any busySeconds.
	maxBusy     = 0.7
	busySeconds = 5
)

// hostLoad is the share of the processors' time that was used, by the lab or by anything else.
type hostLoad struct {
	Mean float64 `json:"mean"`
	Peak float64 `json:"peak"` // Over busySeconds.
}

// summarizeLoad takes samples that are a second apart. Time that a hypervisor stole counts as used.
func summarizeLoad(samples []host.Ticks) hostLoad {
	share := func(from, to host.Ticks) float64 {
		spent := to.Since(from)
		return spent.BusyShare() + spent.StolenShare()
	}
	mean := share(samples[0], samples[len(samples)-1])
	load := hostLoad{Mean: mean, Peak: mean}
	for i := busySeconds; i < len(samples); i++ {
		load.Peak = max(load.Peak, share(samples[i-busySeconds], samples[i]))
	}
	return load
}

// watchHost samples the processors that the lab may use, until ctx ends.
func watchHost(ctx context.Context) (hostLoad, error) {
	var samples []host.Ticks
	for {
		ticks := host.ReadTicks()
		if ticks == (host.Ticks{}) {
			return hostLoad{}, errors.New("the processors' times cannot be read from /proc/stat")
		}
		samples = append(samples, ticks)
		if ctx.Err() != nil {
			return summarizeLoad(samples), nil
		}
		_ = wait.Sleep(ctx, time.Second) // The end gets a sample too.
	}
}
