package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
)

func protectCommand() *cobra.Command {
	var wanted blob.Protection
	cmd := onAccounts("protect NAME", "Show or change what an account keeps of the blobs and containers that it deletes", func(cmd *cobra.Command, a accounts, args []string) error {
		edits := map[string]func(*blob.Protection){
			"versioning":       func(p *blob.Protection) { p.Versioning = wanted.Versioning },
			"keep-blobs":       func(p *blob.Protection) { p.KeepBlobs = wanted.KeepBlobs },
			"keep-containers":  func(p *blob.Protection) { p.KeepContainers = wanted.KeepContainers },
			"permanent-delete": func(p *blob.Protection) { p.PermanentDelete = wanted.PermanentDelete },
		}
		var given []func(*blob.Protection)
		for flag, edit := range edits {
			if cmd.Flags().Changed(flag) {
				given = append(given, edit)
			}
		}
		if len(given) == 0 {
			found, err := a.find(cmd, args[0])
			return showProtection(cmd, found, err)
		}
		changed, err := a.Protect(cmd.Context(), args[0], func(p *blob.Protection) {
			for _, edit := range given {
				edit(p)
			}
		})
		return showProtection(cmd, changed, err)
	})
	cmd.Long = cmd.Short + `.

What is not mentioned stays as it is. A change is in force when the command succeeds, also for
uploads that are under way. That takes every range of the account's blobs, so if it fails, run it again.`
	flags := cmd.Flags()
	flags.BoolVar(&wanted.Versioning, "versioning", false, "keep a previous version at each overwrite and delete; --versioning=false stops that")
	flags.Var((*period)(&wanted.KeepBlobs), "keep-blobs", "how long a deleted blob can be undeleted, such as 7d, or off")
	flags.Var((*period)(&wanted.KeepContainers), "keep-containers", "how long a deleted container can be restored, or off")
	flags.BoolVar(&wanted.PermanentDelete, "permanent-delete", false, "let clients destroy a soft-deleted snapshot or version before its time")
	return cmd
}

func expireCommand() *cobra.Command {
	var rule blob.Rule
	var rowAge period
	var remove bool
	cmd := onAccounts("expire NAME CONTAINER[/PREFIX]|TABLE", "Set a rule that cools or deletes blobs, or deletes their previous versions or a table's rows, by age", func(cmd *cobra.Command, a accounts, args []string) error {
		if cmd.Flags().Changed("rows-after") {
			return a.expireRows(cmd, args[0], args[1], time.Duration(rowAge))
		}
		within, err := parseRulePrefix(args[1])
		if err != nil {
			return err
		}
		rule.Container, rule.Prefix = within.Container, within.Prefix
		if hasAge := rule.BlobAge+rule.VersionAge+rule.CoolAge > 0; hasAge == remove {
			return errors.New("give any of --blobs-after, --versions-after and --cool-after, or else --remove; for a table, give --rows-after")
		}
		if !remove {
			if err := a.checkContainer(cmd, args[0], rule.Container); err != nil {
				return err
			}
		}
		changed, err := a.SetRule(cmd.Context(), args[0], rule)
		return showProtection(cmd, changed, err)
	})
	cmd.Long = cmd.Short + `.

The container must exist. A period is in s, min, h, d, w or y (365 days).
The rule replaces any for the same prefix, and starts at once. It deletes as a client would, so what it
deletes is kept as strake account protect says, and it leaves blobs that are leased or have snapshots.
A rule that is removed or replaced deletes nothing once the command has succeeded.

A table and a container can share a name, so only --rows-after ever means a table.`
	flags := cmd.Flags()
	flags.Var(&rowAge, "rows-after", "delete a table's rows this long after their last change, or off")
	flags.Var((*period)(&rule.BlobAge), "blobs-after", "delete a blob this long after it was last modified, such as 90d")
	flags.Var((*period)(&rule.VersionAge), "versions-after", "delete a previous version this long after it was replaced")
	flags.Var((*period)(&rule.CoolAge), "cool-after", "give a hot block blob the tier Cool this long after it was last modified")
	flags.BoolVar(&remove, "remove", false, "remove the rule for that prefix")
	for _, forBlobs := range []string{"blobs-after", "versions-after", "cool-after", "remove"} {
		cmd.MarkFlagsMutuallyExclusive("rows-after", forBlobs)
	}
	return cmd
}

// parseRulePrefix takes CONTAINER[/PREFIX].
func parseRulePrefix(text string) (rule blob.Rule, err error) {
	rule.Container, rule.Prefix, _ = strings.Cut(text, "/")
	if rest.CheckName(rule.Container) != nil && !slices.Contains([]string{"$root", "$web"}, rule.Container) {
		err = fmt.Errorf("%q is not the name of a container", rule.Container)
	}
	return rule, err
}

func (a accounts) expireRows(cmd *cobra.Command, owner, table string, age time.Duration) error {
	_, err := a.find(cmd, owner)
	if err != nil {
		return err
	}
	if age > 0 {
		_, err = catalog.New(catalog.Tables, a.Executor).Get(cmd.Context(), owner, table)
	}
	if _, missing := errors.AsType[*partition.Refusal](err); missing {
		return fmt.Errorf("the account %s has no table %q; create it first", owner, table)
	}
	if err != nil {
		return err
	}
	changed, err := a.SetRowRule(cmd.Context(), owner, table, age)
	return showProtection(cmd, changed, err)
}

// checkContainer refuses a name that no container has, since a rule for it would silently delete nothing.
func (a accounts) checkContainer(cmd *cobra.Command, owner, name string) error {
	if _, err := a.find(cmd, owner); err != nil {
		return err
	}
	_, err := catalog.New(catalog.Containers, a.Executor).Get(cmd.Context(), owner, name)
	if _, missing := errors.AsType[*partition.Refusal](err); !missing {
		return err
	}
	if _, err := catalog.New(catalog.Tables, a.Executor).Get(cmd.Context(), owner, name); err == nil {
		return fmt.Errorf("%s is a table and no container; only --rows-after means a table", name)
	}
	return fmt.Errorf("the account %s has no container %s; create it first", owner, name)
}

type ruleReport struct {
	Prefix        string `json:"prefix"`
	BlobsAfter    period `json:"blobs_after"`
	VersionsAfter period `json:"versions_after"`
	CoolAfter     period `json:"cool_after,omitzero"`
	Held          bool   `json:"held,omitzero"`
}

type rowRuleReport struct {
	Table     string `json:"table"`
	RowsAfter period `json:"rows_after"`
	Held      bool   `json:"held,omitzero"`
}

// showProtection prints an account's protection and rules, unless getting those failed.
func showProtection(cmd *cobra.Command, a account.Account, err error) error {
	if err != nil {
		return err
	}
	p, rules := a.Protection, []ruleReport{}
	for _, r := range a.Rules {
		rules = append(rules, ruleReport{r.Container + "/" + r.Prefix, givenPeriod(r.BlobAge), givenPeriod(r.VersionAge), givenPeriod(r.CoolAge), isHeld(r.BlobAge, r.VersionAge, r.CoolAge)})
	}
	rowRules := []rowRuleReport{}
	for _, r := range a.RowRules {
		rowRules = append(rowRules, rowRuleReport{r.Table, givenPeriod(r.Age), isHeld(r.Age)})
	}
	return show(cmd, map[string]any{
		"account": a.Name, "versioning": p.Versioning, "keep_blobs": period(p.KeepBlobs), "keep_containers": period(p.KeepContainers),
		"permanent_delete": p.PermanentDelete, "rules": rules, "table_rules": rowRules,
		"keep_change_feed": givenPeriod(a.Events.KeepFeed), "has_held_rules": a.HasHeldRules(),
	}, func(w io.Writer) {
		fmt.Fprintf(w, "Versioning:\t%t\nKeep deleted blobs:\t%s\nKeep deleted containers:\t%s\nPermanent delete:\t%t\n",
			p.Versioning, period(p.KeepBlobs), period(p.KeepContainers), p.PermanentDelete)
		if len(rules) > 0 {
			fmt.Fprintln(w, "\nPREFIX\tBLOBS AFTER\tVERSIONS AFTER\tCOOL AFTER")
		}
		for _, r := range rules {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s%s\n", r.Prefix, r.BlobsAfter, r.VersionsAfter, r.CoolAfter, heldMark(r.Held))
		}
		if len(rowRules) > 0 {
			fmt.Fprintln(w, "\nTABLE\tROWS AFTER")
		}
		for _, r := range rowRules {
			fmt.Fprintf(w, "%s\t%s%s\n", r.Table, r.RowsAfter, heldMark(r.Held))
		}
		if a.Events.KeepFeed > 0 {
			fmt.Fprintf(w, "\nKeep the change feed:\t%s\n", describeAge(a.Events.KeepFeed))
		}
		if a.HasHeldRules() {
			fmt.Fprintf(w, "\nA rule that is held does nothing. Remove those that you do not want, and run strake account resume %s.\n", a.Name)
		}
	})
}
