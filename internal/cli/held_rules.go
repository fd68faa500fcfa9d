package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/object/account"
)

func resumeCommand() *cobra.Command {
	cmd := onAccounts("resume NAME", "Put an account's expiry rules in force again after a loss of data", func(cmd *cobra.Command, a accounts, args []string) error {
		changed, err := account.ResumeRules(cmd.Context(), a.Registry, args[0])
		return showProtection(cmd, changed, err)
	})
	cmd.Long = cmd.Short + `.

A forced recovery, a promotion or a restore may bring back a rule that had been removed or changed.
So the rules for blobs, for tables and for the change feed are then held, and do nothing. Read them
with strake account protect, and remove any that you do not want. The others start at once.`
	return cmd
}

func givenPeriod(stored time.Duration) period { return period(account.GivenAge(stored)) }

func isHeld(stored ...time.Duration) bool {
	return slices.ContainsFunc(stored, func(age time.Duration) bool { return givenPeriod(age) != period(age) })
}

func describeAge(stored time.Duration) string {
	return givenPeriod(stored).String() + heldMark(isHeld(stored))
}

func heldMark(held bool) string {
	if held {
		return " (held)"
	}
	return ""
}

// warnOfHeldRules follows a command that may have held some.
func warnOfHeldRules(cmd *cobra.Command, s account.Snapshot) {
	if text, next := admin.DescribeHeldRules(s.WithHeldRules()); text != "" {
		newProgress(cmd).say("%s %s", text, next)
	}
}

// readForWarning returns no accounts if it cannot read them soon. The status still tells.
func readForWarning(cmd *cobra.Command, client *admin.Client) account.Snapshot {
	ctx, cancel := context.WithTimeout(cmd.Context(), reopenWait)
	defer cancel()
	s, _ := account.Load(ctx, client.Executor(ctx), account.Snapshot{})
	return s
}
