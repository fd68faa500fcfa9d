package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/backup"
	"strake/internal/disk"
	"strake/internal/object/access"
	"strake/internal/object/account"
)

// accessReport is one container, table or queue in the output of strake backup access.
type accessReport struct {
	Account  string         `json:"account"`
	Kind     string         `json:"kind"`
	Name     string         `json:"name"`
	Public   string         `json:"public"`
	Policies []policyReport `json:"policies"`
	Outcome  backup.Outcome `json:"outcome,omitempty"`
}

type policyReport struct {
	ID          string    `json:"id"`
	Permissions string    `json:"permissions"`
	Start       time.Time `json:"start,omitzero"`
	Expiry      time.Time `json:"expiry,omitzero"`
}

var publicLevels = map[access.Public]string{access.Private: "no", access.PublicBlobs: "blob", access.PublicContainer: "container"}

func backupAccessCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "access --from PLACE", Short: "List the public access and stored policies that a backup has, or reinstate them"}
	cmd.Long = cmd.Short + `.

A restore brings back neither, since they may have been withdrawn after the backup was made.
Read the list, and then add --reinstate, with the names of those that are still wanted or with none for all.`
	flags := cmd.Flags()
	id := flags.String("id", "", "the backup (default: the latest)")
	owner := flags.String("account", "", "only those of this account")
	names := map[string]*[]string{}
	for _, kind := range []string{backup.KindContainer, backup.KindTable, backup.KindQueue} {
		names[kind] = flags.StringSlice(kind, nil, "only this "+kind+", and any others that are named")
	}
	as := flags.String("as", "", "the name under which the one that is named was restored")
	reinstate := flags.Bool("reinstate", false, "give them back in the cluster; it needs --id")
	dir := flags.String("dir", defaultDir, "the cluster's directory")
	return onArchive(cmd, func(a *backup.Archive) error {
		if *reinstate && *id == "" {
			return errors.New("--reinstate needs the --id of the backup that was restored")
		}
		found, resources, err := a.Access(cmd.Context(), backup.ID(*id))
		if err == nil {
			resources, err = chooseResources(resources, *owner, names, *as)
		}
		if err != nil {
			return err
		}
		reports := describeResources(resources)
		if *reinstate {
			if err := reinstateAll(cmd, *dir, resources, reports); err != nil {
				return err
			}
		}
		return show(cmd, map[string]any{"id": found, "access": reports}, func(w io.Writer) { printAccess(w, found, reports) })
	})
}

// chooseResources refuses a name that matches nothing, which is likely to be a slip.
func chooseResources(all []backup.Resource, owner string, names map[string]*[]string, as string) (chosen []backup.Resource, err error) {
	all = slices.DeleteFunc(all, func(r backup.Resource) bool { return owner != "" && r.Account != owner })
	for kind, list := range names {
		for _, name := range *list {
			i := slices.IndexFunc(all, func(r backup.Resource) bool { return r.Kind == kind && strings.EqualFold(r.Name, name) })
			if i < 0 {
				return nil, fmt.Errorf("the backup has no public access or policy for a %s called %s", kind, name)
			}
			if slices.ContainsFunc(all[i+1:], func(r backup.Resource) bool { return r.Kind == kind && strings.EqualFold(r.Name, name) }) {
				return nil, fmt.Errorf("several accounts have a %s called %s; give --account", kind, name)
			}
			chosen = append(chosen, all[i])
		}
	}
	switch {
	case as != "" && len(chosen) != 1:
		return nil, errors.New("--as goes with one --container or --table")
	case as != "":
		chosen[0].Name = as
	case len(chosen) == 0:
		chosen = all
	}
	return chosen, nil
}

func describeResources(resources []backup.Resource) []accessReport {
	reports := []accessReport{}
	for _, r := range resources {
		report := accessReport{Account: r.Account, Kind: r.Kind, Name: r.Name, Public: publicLevels[r.Rules.Public], Policies: []policyReport{}}
		for _, p := range r.Rules.Policies {
			report.Policies = append(report.Policies, policyReport{p.ID, p.Permissions, p.Start.UTC(), p.Expiry.UTC()})
		}
		reports = append(reports, report)
	}
	return reports
}

func reinstateAll(cmd *cobra.Command, dir string, resources []backup.Resource, reports []accessReport) error {
	client, done, err := openCluster(cmd.Context(), dir)
	if err != nil {
		return err
	}
	defer done()
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	if err := client.AwaitLeader(ctx); err != nil {
		return err
	}
	executor := client.Executor(ctx)
	for i, r := range resources {
		if reports[i].Outcome, err = backup.Reinstate(ctx, executor, r); err != nil {
			return fmt.Errorf("the %s %s of %s: %w; run this again", r.Kind, r.Name, r.Account, err)
		}
	}
	return nil
}

func printAccess(w io.Writer, id backup.ID, reports []accessReport) {
	if len(reports) == 0 {
		fmt.Fprintf(w, "Backup %s has no such public access or stored policy.\n", id)
		return
	}
	fmt.Fprintf(w, "Backup %s has these.\n\nACCOUNT\tKIND\tNAME\tPUBLIC\tPOLICIES\t\n", id)
	for _, r := range reports {
		var policies []string
		for _, p := range r.Policies {
			policy := strconv.Quote(p.ID) + " " + cmp.Or(p.Permissions, "as signed")
			if !p.Expiry.IsZero() {
				policy += " until " + p.Expiry.Format(time.DateOnly)
			}
			policies = append(policies, policy)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", r.Account, r.Kind, r.Name, r.Public, strings.Join(policies, ", "), r.Outcome)
	}
}

// readAccountKeys reads lines of the form "account key1 [key2]". Its errors show nothing that could be a key.
func readAccountKeys(path string) (accounts []account.Account, err error) {
	if path == "" {
		return nil, nil
	}
	text, err := disk.ReadText(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		a, err := parseAccountKeys(fields)
		if err == nil && slices.ContainsFunc(accounts, func(other account.Account) bool { return other.Name == a.Name }) {
			err = fmt.Errorf("%s is listed twice", a.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		accounts = append(accounts, a)
	}
	if len(accounts) == 0 {
		return nil, fmt.Errorf(`%s has no key; it needs lines of the form "account key1 [key2]"`, path)
	}
	return accounts, nil
}

func parseAccountKeys(fields []string) (account.Account, error) {
	a := account.Account{Name: fields[0]}
	if len(fields) < 2 || len(fields) > 1+account.KeyCount || account.CheckName(a.Name) != nil {
		return a, errors.New(`want "account key1 [key2]", with spaces between them`)
	}
	for slot, field := range fields[1:] {
		key, err := parseKey(field)
		if err != nil {
			return a, fmt.Errorf("%s of %s %w", account.KeyName(slot), a.Name, err)
		}
		a.Keys = append(a.Keys, key)
	}
	return a, nil
}
