package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/internal/admin/usage"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/rpc"
)

type usageReport struct {
	*usage.Largest
	Accounts []usage.Line `json:"accounts"`
}

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "usage", Short: "List the largest containers, tables and queues, and each account's traffic", Args: cobra.NoArgs}
	only := cmd.Flags().String("account", "", "list only those of this account")
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		ctx := cmd.Context()
		if *only != "" {
			if err := checkAccountExists(ctx, client, *only); err != nil {
				return err
			}
		}
		status, err := partition.Status.Call(ctx, client.Leader, rpc.None{})
		if err != nil {
			return err
		}
		report := usageReport{Largest: usage.FindLargest(ctx, client.Endpoint, status.Ranges, *only, partition.MaxLargest)}
		encoded, err := dashboard.FromLeader{Client: client}.Usage(ctx)
		if err != nil {
			return err
		}
		var recent usage.Usage
		if err := json.Unmarshal(encoded, &recent); err != nil {
			return err
		}
		report.Accounts = slices.DeleteFunc(recent.Accounts, func(l usage.Line) bool { return *only != "" && l.Account != *only })
		return show(cmd, report, report.print)
	})
}

func checkAccountExists(ctx context.Context, client *admin.Client, name string) error {
	registry, err := client.Accounts(ctx)
	if err != nil {
		return err
	}
	all, err := registry.List(ctx)
	if err == nil && !slices.ContainsFunc(all, func(a account.Account) bool { return a.Name == name }) {
		return fmt.Errorf("there is no account %q", name)
	}
	return err
}

func (r usageReport) print(w io.Writer) {
	kinds := map[string]string{"blob": "container", "table": "table", "queue": "queue"}
	fmt.Fprintln(w, "ACCOUNT\tNAME\tKIND\tHOLDS")
	for _, h := range r.Resources {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", h.Account, h.Resource, kinds[h.Service], size(h.StoredBytes))
	}
	if r.UnweighedRanges > 0 {
		fmt.Fprintf(w, "\n%d of the ranges could not be weighed, so this list is not complete.\n", r.UnweighedRanges)
	}
	fmt.Fprintln(w, "\nACCOUNT\tREQUESTS/S\tBYTES/S")
	for _, l := range r.Accounts {
		fmt.Fprintf(w, "%s\t%.0f\t%s\n", l.Account, l.Requests, size(int64(l.Bytes)))
	}
}
