package frontend

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/object/settings"
	"strake/internal/wait"
)

// resumeInterval is how often a front-end looks at one account for unfinished changes.
const resumeInterval = 15 * time.Second

// resumeInterrupted frees the space of tables and containers whose deletes were interrupted, and which
// nobody has asked for since. It also finishes interrupted changes to access rules and to CORS rules.
// That is left to front-ends, and not to the leader, because only they know every configured account.
func (f *Frontend) resumeInterrupted(ctx context.Context) {
	for turn := rand.Uint32(); wait.Sleep(ctx, resumeInterval) == nil; turn++ {
		accounts := f.auth.Accounts()
		if len(accounts) == 0 {
			continue
		}
		name := accounts[turn%uint32(len(accounts))]
		err := settings.ResumeRevocations(ctx, f.config.Executor, name)
		for _, c := range f.catalogs {
			err = errors.Join(err, c.ResumeRevocations(ctx, name), c.ResumeDeletes(ctx, name))
		}
		if err != nil {
			f.config.Log.Debug("cannot resume interrupted changes at present", "account", name, "error", err)
		}
	}
}

func (f *Frontend) accountsForJobs() []string {
	return slices.DeleteFunc(slices.Clone(f.auth.Accounts()), func(name string) bool { return !f.auth.AdmitsJobs(name) })
}
