package frontend

import (
	"context"
	"math/rand/v2"
	"time"

	"strake/internal/wait"
)

// resumeInterval is how often a front-end looks at one account for unfinished deletes.
const resumeInterval = 15 * time.Second

// resumeDeletes frees the space of tables and containers whose deletes were
// interrupted, and which nobody has asked for since.
func (f *Frontend) resumeDeletes(ctx context.Context) {
	for turn := rand.Uint32(); wait.Sleep(ctx, resumeInterval) == nil; turn++ {
		accounts := f.auth.Accounts()
		if len(accounts) == 0 {
			continue
		}
		name := accounts[turn%uint32(len(accounts))]
		for kind, c := range f.catalogs {
			if err := c.ResumeDeletes(ctx, name); err != nil {
				f.config.Log.Debug("cannot resume deletes at present", "account", name, "service", kind, "error", err)
			}
		}
	}
}
