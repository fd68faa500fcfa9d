package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"strake/internal/certs"
	"strake/internal/wait"
)

// reloadAtHangUp answers each SIGHUP by reading the certificates again and reopening the access log.
func (p *process) reloadAtHangUp(ctx context.Context, hangUps <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-hangUps:
		}
		err := p.accessLog.Reopen()
		if p.credentials != nil {
			err = errors.Join(err, p.credentials.reload())
		}
		if err != nil {
			p.log.Error("cannot reload, so carrying on as before", "error", err)
		} else {
			p.log.Info("reloaded the certificates and reopened the access log, where it has those; other settings need a restart")
		}
	}
}

// followFiles takes up each certificate whose file has been replaced. Its key's may follow a moment later.
func (c *credentials) followFiles(ctx context.Context, log *slog.Logger) {
	const interval = 5 * time.Second
	complained := map[*certs.Keeper]bool{}
	for range wait.Ticks(ctx, interval) {
		for _, k := range c.fromFiles() {
			if !k.IsOutdated() {
				continue
			}
			err := k.Reload()
			if err == nil {
				log.Info("using a renewed certificate", "name", k.Certificate().Subject.CommonName, "until", k.Certificate().NotAfter)
			} else if !complained[k] {
				log.Warn("a certificate has changed and cannot be used yet, so carrying on as before", "error", err)
			}
			complained[k] = err != nil
		}
	}
}

// catchHangUps keeps SIGHUP from ending the process, from now on.
func catchHangUps() <-chan os.Signal {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	return hangUps
}
