package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/object/quota"
	"strake/internal/rpc"
)

func accountCommand() *cobra.Command {
	return group("account", "Manage the storage accounts, their keys, roles, quotas and protection",
		onAccounts("list", "List the accounts, with their sizes and quotas", listAccounts),
		onAccounts("create NAME", "Make an account, and print its keys", createAccount),
		onAccounts("keys NAME", "Print an account's keys and connection strings, and when each key was last used", showKeys),
		rotateCommand(),
		onAccounts("quota NAME SIZE|default", "Limit what an account may hold; by default, to nine times the cluster's free space", setQuota),
		reopenAccountsCommand(), protectCommand(), expireCommand(), resumeCommand(), retainCommand(), copySourcesCommand(), accessCommand(), grantCommand(), revokeCommand(),
		subscribeCommand(), changeFeedCommand(),
		onAccounts("unsubscribe NAME RULE", "Remove a subscription, and drop the events that it has yet to deliver", unsubscribe),
		onAccounts("subscriptions NAME", "List an account's subscriptions and its change feed, with their backlogs", listSubscriptions),
		onAccounts("delete NAME", "Remove an account that holds no containers, tables or queues", deleteAccount),
	)
}

// accounts is what the account commands act on.
type accounts struct {
	account.Registry
	cluster   *admin.Cluster
	estimator quota.Estimator
	client    *admin.Client
}

func onAccounts(use, short string, act func(*cobra.Command, accounts, []string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: operands(strings.Count(use, " "))}
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		registry, err := client.Accounts(ctx)
		if err != nil {
			return err
		}
		return act(cmd, accounts{registry, client.Cluster, quota.Estimator{Endpoint: client.Endpoint, Leader: client.Leader}, client}, args)
	})
}

func frontendsOf(client *admin.Client) (frontends []rpc.Caller) {
	for _, n := range client.Cluster.With(admin.Frontend) {
		frontends = append(frontends, rpc.Node{ID: n.ID, Addr: n.Addr}.Peer(client.Endpoint))
	}
	return frontends
}

func listAccounts(cmd *cobra.Command, a accounts, _ []string) error {
	all, err := a.withServed(cmd).List(cmd.Context())
	if err != nil {
		return err
	}
	weights, unweighed, err := a.estimator.Weigh(cmd.Context())
	if err != nil {
		return err
	}
	names, usage := make([]string, len(all)), map[string]accountUsage{}
	for i, found := range all {
		u := accountUsage{Quota: found.Quota, Full: found.Full}
		if unweighed.Spares(found.Name) {
			u.Bytes = new(weights[found.Name])
		}
		names[i], usage[found.Name] = found.Name, u
	}
	return show(cmd, map[string]any{"accounts": names, "usage": usage}, func(w io.Writer) {
		fmt.Fprintln(w, "ACCOUNT\tHOLDS\tQUOTA\tWRITES")
		for _, name := range names {
			fmt.Fprintf(w, "%s\t%s\n", name, usage[name])
		}
	})
}

type accountUsage struct {
	Bytes *int64 `json:"bytes"` // Nil while a range is changing hands.
	Quota int64  `json:"quota,omitempty"`
	Full  bool   `json:"full"`
}

func (u accountUsage) String() string {
	holds, limit, writes := "not known yet", "default", "allowed"
	if u.Bytes != nil {
		holds = size(*u.Bytes)
	}
	if u.Quota > 0 {
		limit = size(u.Quota)
	}
	if u.Full {
		writes = "refused"
	}
	return holds + "\t" + limit + "\t" + writes
}

// parseQuota gives zero for the default.
func parseQuota(text string) (int64, error) {
	const leastBareBytes = 1 << 20 // Below this, a number alone is likelier to have lost its unit.
	var limit node.Bytes
	if text == "default" {
		return 0, nil
	} else if err := limit.Set(text); err != nil {
		return 0, err
	} else if limit == 0 {
		return 0, errors.New("a quota must be above zero, or default")
	} else if limit < leastBareBytes && !strings.ContainsFunc(text, unicode.IsLetter) {
		return 0, fmt.Errorf("%s needs a unit, as in %[1]sGiB", text)
	}
	return int64(limit), nil
}

func setQuota(cmd *cobra.Command, a accounts, args []string) error {
	limit, err := parseQuota(args[1])
	if err != nil {
		return err
	}
	changed, err := a.SetQuota(cmd.Context(), args[0], limit)
	if err != nil {
		return err
	}
	return report(cmd, map[string]any{"account": changed.Name, "quota": changed.Quota},
		"The quota of %s is now %s. That takes some seconds to have its effect.", changed.Name, args[1])
}

func createAccount(cmd *cobra.Command, a accounts, args []string) error {
	created, err := a.Create(cmd.Context(), args[0])
	if err != nil {
		return err
	}
	return a.show(cmd, created, nil)
}

// withServed adds the accounts in the front-ends' configuration, which may have no rows before format 9. Their keys are
// the ones that work, if those differ from the cluster's description.
func (a accounts) withServed(cmd *cobra.Command) accounts {
	if a.client.Endpoint.Format().AtLeast(format.V9) {
		return a
	}
	a.Configured = account.Union(account.AskConfigured(cmd.Context(), frontendsOf(a.client)), a.Configured)
	return a
}

func (a accounts) find(cmd *cobra.Command, name string) (account.Account, error) {
	all, err := a.List(cmd.Context())
	if err != nil {
		return account.Account{}, err
	}
	for _, found := range all {
		if found.Name == name {
			return found, nil
		}
	}
	return account.Account{}, fmt.Errorf("there is no account %s", name)
}

func deleteAccount(cmd *cobra.Command, a accounts, args []string) error {
	if err := a.Delete(cmd.Context(), args[0]); err != nil {
		return err
	}
	return report(cmd, map[string]string{"deleted": args[0]}, "Deleted %s.", args[0])
}
