package node

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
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

// catchHangUps keeps SIGHUP from ending the process, from now on.
func catchHangUps() <-chan os.Signal {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	return hangUps
}
