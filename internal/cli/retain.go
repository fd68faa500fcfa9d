package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
)

func retainCommand() *cobra.Command {
	var length period
	var lock, allowAppends bool
	cmd := onAccounts("retain NAME CONTAINER", "Show or set how long a container's blobs cannot be changed or deleted", func(cmd *cobra.Command, a accounts, args []string) error {
		change := blob.RetentionChange{Lock: lock, Retention: blob.Optional{Set: cmd.Flags().Changed("for"), Value: int64(length)}}
		change.AllowAppends.Set = cmd.Flags().Changed("allow-appends")
		if allowAppends {
			change.AllowAppends.Value = 1
		}
		container := blob.Container{Catalog: catalog.New(catalog.Containers, a.Executor), Account: args[0], Name: args[1]}
		policy, err := a.retain(cmd, container, change)
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{
			"account": args[0], "container": args[1], "for": period(policy.Retention), "locked": policy.Locked, "allow_appends": policy.AllowAppends,
		}, func(w io.Writer) {
			fmt.Fprintf(w, "Retain blobs for:\t%s\nLocked:\t%t\nAllow appends:\t%t\n", period(policy.Retention), policy.Locked, policy.AllowAppends)
		})
	})
	cmd.Long = cmd.Short + `.

No blob, version or snapshot in the container can be changed or deleted until that long after it was last
modified, and the container cannot be deleted while it has such a blob. That covers what is there already, and is in force when
the command succeeds. If it fails, run it again. A period is in s, min, h, d, w or y (365 days).

A locked period can be made longer, but nobody can shorten or remove it. What is not mentioned stays as it is.`
	flags := cmd.Flags()
	flags.Var(&length, "for", "the period, such as 2555d, or off")
	flags.BoolVar(&lock, "lock", false, "lock the period for good")
	flags.BoolVar(&allowAppends, "allow-appends", false, "let append blobs go on growing; each append starts their period again")
	return cmd
}

// retain makes the change, if there is any, and returns the policy that results.
func (a accounts) retain(cmd *cobra.Command, container blob.Container, change blob.RetentionChange) (blob.ContainerPolicy, error) {
	if err := a.checkContainer(cmd, container.Account, container.Name); err != nil {
		return blob.ContainerPolicy{}, err
	}
	if cmd.Flags().Changed("lock") && !change.Lock {
		return blob.ContainerPolicy{}, errors.New("a period cannot be unlocked; leave --lock out to keep it as it is")
	}
	if change == (blob.RetentionChange{}) {
		status, err := container.Stat(cmd.Context(), "")
		return status.Policy, err
	}
	policy, err := container.Retain(cmd.Context(), change)
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused && refusal.Detail != "" {
		err = fmt.Errorf("nothing has been changed. %s", refusal.Detail)
	}
	return policy, err
}
