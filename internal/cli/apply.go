package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/oidc"
)

func applyCommand() *cobra.Command {
	var dryRun, prune bool
	cmd := onAccounts("apply FILE", "Give the cluster the accounts, keys, grants, rules and subscriptions that a file declares", func(cmd *cobra.Command, a accounts, args []string) error {
		p, err := planApply(cmd.Context(), a, args[0], prune)
		if err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		if !dryRun {
			if err := p.carryOut(cmd.Context(), newProgress(cmd)); err != nil {
				return err
			}
		}
		return p.show(cmd, dryRun)
	})
	cmd.Long = cmd.Short + `.

FILE is TOML, as docs/operations/apply.md describes. All of it is checked before anything is changed, and a mistake is
named with its line. What it does not mention stays as it is. If the command is interrupted, run it again.`
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would change")
	cmd.Flags().BoolVar(&prune, "prune", false, "remove the grants, rules, subscriptions and copy sources that the file's accounts have and it does not list")
	return cmd
}

// applyPlan is what makes a cluster as a file declares it. Each step is what one of the single commands does.
type applyPlan struct {
	accounts
	present account.Snapshot
	prune   bool
	issuers []string // The names that grants may use.

	steps   []applyStep
	notes   []string
	failure error // Of a question to the cluster.
}

// applyStep is a change. One with no text only puts in force what an earlier run may have stored and left at that.
type applyStep struct {
	spot
	text string
	do   func(context.Context) error
}

func planApply(ctx context.Context, a accounts, path string, prune bool) (*applyPlan, error) {
	declared, top, err := readDeclaration(path)
	if err != nil {
		return nil, err
	}
	if !a.client.Endpoint.Format().AtLeast(format.V9) { // Before that, nothing remembers which keys have been replaced.
		return nil, fmt.Errorf("this needs format %d: run strake upgrade finalize first", format.V9)
	}
	if err := a.Settle(ctx); err != nil {
		return nil, err
	}
	a.Registry = a.ForManyChanges()
	p := &applyPlan{accounts: a, prune: prune}
	if p.present, err = account.Load(ctx, a.Executor, account.Snapshot{}); err != nil {
		return nil, err
	}
	var issuers, names []string
	for _, issuer := range p.present.Issuers() {
		p.issuers = append(p.issuers, issuer.Name)
	}
	trusted := slices.Clone(p.present.Issuers())
	for i, d := range declared.Issuers {
		once(top.at("issuers", i, "name"), &issuers, d.Name)
		trusted = append(trusted, p.planIssuer(ctx, top.at("issuers", i), d, trusted))
	}
	for i, d := range declared.Accounts {
		once(top.at("accounts", i, "name"), &names, d.Name)
		if at := top.at("accounts", i); at.at("name").check(account.CheckName(d.Name)) && p.failure == nil {
			p.planAccount(ctx, at, d)
		}
	}
	return p, cmp.Or(p.failure, top.file.mistake)
}

func (p *applyPlan) add(at spot, text string, do func(context.Context) error) {
	p.steps = append(p.steps, applyStep{at, text, do})
}

func (p *applyPlan) planIssuer(ctx context.Context, at spot, d declaredIssuer, others []oidc.Issuer) oidc.Issuer {
	issuer := oidc.Issuer{Name: d.Name, URL: d.URL, Audience: cmp.Or(d.Audience, oidc.DefaultAudience)}
	p.issuers = append(p.issuers, d.Name)
	if !at.at("name").check(oidc.CheckName(d.Name)) || !at.at("audience").check(oidc.CheckAudience(issuer.Audience)) || !at.at("url").check(issuer.Check()) {
		return issuer
	}
	var old oidc.Issuer
	for _, other := range others {
		at.check(issuer.CheckBeside(other))
		if other.Name == d.Name {
			old = other
		}
	}
	var err error
	switch {
	case filepath.IsAbs(d.KeysFile):
		issuer.Keys, err = readKeys(d.KeysFile)
	case d.KeysFile != "":
		issuer.Keys, err = readKeys(filepath.Join(at.folder(), d.KeysFile))
	case old.KeysURL != "": // Front-ends keep its keys fresh.
		return issuer
	case at.file.mistake == nil:
		issuer, err = issuer.Discover(ctx)
	}
	at.at("jwks_file").check(err)
	if issuer.Keys == old.Keys && issuer.KeysURL == old.KeysURL {
		p.add(at, "", func(ctx context.Context) error { return p.EnforceIssuer(ctx, d.Name) })
	} else {
		p.add(at, "trust the issuer "+d.Name, func(ctx context.Context) error { return p.trust(ctx, issuer) })
	}
	return issuer
}

func (p *applyPlan) carryOut(ctx context.Context, progress *progress) error {
	for _, step := range p.steps {
		if err := step.do(ctx); err != nil {
			return fmt.Errorf("%s: %s: %w; run this again to finish", step.spot, cmp.Or(step.text, "putting this in force"), err)
		}
		if step.text != "" {
			progress.say("%s", step.text)
		}
	}
	return nil
}

func (p *applyPlan) show(cmd *cobra.Command, dryRun bool) error {
	changes := []string{}
	for _, step := range p.steps {
		if step.text != "" {
			changes = append(changes, step.text)
		}
	}
	return show(cmd, map[string]any{"dry_run": dryRun, "changes": changes, "notes": append([]string{}, p.notes...)}, func(w io.Writer) {
		lines, outcome := p.notes, "The cluster is now as the file declares."
		if len(changes) == 0 {
			outcome = "There is nothing to change."
		} else if dryRun {
			lines, outcome = append(changes, lines...), "Nothing was changed, since this is a dry run."
		}
		for _, line := range append(lines, outcome) {
			fmt.Fprintln(w, line)
		}
	})
}
