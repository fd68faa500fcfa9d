package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"strake/internal/frontend/auth"
	frontblob "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	fronttable "strake/internal/frontend/table"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
)

func grantCommand() *cobra.Command {
	var delegateFor period
	grant := func(g account.Registry, ctx context.Context, name string, a access.Assignment) (account.Account, error) {
		a.DelegateFor = time.Duration(delegateFor)
		if err := checkDelegation(a, "--delegate-for"); err != nil {
			return account.Account{}, err
		}
		return g.Grant(ctx, name, a)
	}
	cmd := onAssignment("grant", "Give a role to a token's oid or sub, or to one of its groups", grant)
	cmd.Flags().Var(&delegateFor, "delegate-for", "for a group: how long its members' user delegation keys keep the role after their tokens have expired, such as 7d")
	return cmd
}

func checkDelegation(a access.Assignment, setting string) error {
	if a.DelegateFor > 0 && a.Role&access.BlobReaders == 0 {
		return fmt.Errorf("%s goes only with a role that can read blobs, since no signature has another", setting)
	} else if a.DelegateFor > auth.MaxDelegationLife {
		return fmt.Errorf("%s can be at most 7d, since no user delegation key lasts longer", setting)
	}
	return nil
}

func revokeCommand() *cobra.Command {
	return onAssignment("revoke", "Take a role away at once, also from the signatures that its holder has made", account.Registry.Revoke)
}

func onAssignment(verb, short string, change func(account.Registry, context.Context, string, access.Assignment) (account.Account, error)) *cobra.Command {
	var scope string
	cmd := onAccounts(verb+" NAME ISSUER/SUBJECT ROLE", short, func(cmd *cobra.Command, a accounts, args []string) error {
		assignment, err := parseAssignment(args[1], args[2])
		if err == nil && cmd.Flags().Changed("scope") { // An empty one must not become the whole account.
			assignment.Scope, err = strings.ToLower(scope), checkScope(assignment.Role, scope)
		}
		if err != nil {
			return err
		}
		changed, err := change(a.withServed(cmd).Registry, cmd.Context(), args[0], assignment)
		return showAccess(cmd, changed, err)
	})
	cmd.Long = short + ".\n\nThe roles are Azure's:\n  " + strings.Join(access.RoleNames, "\n  ")
	cmd.Flags().StringVar(&scope, "scope", "", "the `name` of one container, queue or table; by default, the whole account")
	return cmd
}

func parseAssignment(holder, role string) (a access.Assignment, err error) {
	if a, err = parseHolder(holder); err == nil {
		a.Role, err = access.ParseRole(role)
	}
	return a, err
}

func parseHolder(holder string) (a access.Assignment, err error) {
	const maxSubjectBytes = 255 // As OpenID Connect has it.
	a.Issuer, a.Subject, _ = strings.Cut(holder, "/")
	hidden := strings.ContainsFunc(a.Subject, func(c rune) bool { return !unicode.IsPrint(c) || c == unicode.ReplacementChar })
	if a.Subject == "" || len(a.Subject) > maxSubjectBytes || hidden || a.Subject != strings.TrimSpace(a.Subject) {
		return a, fmt.Errorf("%q is not an issuer's name, a slash, and a subject of up to %d printable bytes with no space around it", holder, maxSubjectBytes)
	}
	return a, nil
}

// checkScope refuses a name that nothing in the role's service could have.
func checkScope(role access.Roles, scope string) error {
	kind, err := "queue", rest.CheckName(scope)
	switch {
	case role == access.BlobDelegator:
		return errors.New("that role can be granted only in the whole account")
	case role&access.BlobReaders != 0:
		kind, err = "container", frontblob.CheckNames(blob.Ref{Container: blob.Container{Name: scope}})
	case role&access.TableReaders != 0:
		kind, err = "table", fronttable.CheckName([]byte(scope))
	}
	if err != nil {
		return fmt.Errorf("the scope %q is not the name of a %s", scope, kind)
	}
	return nil
}

func accessCommand() *cobra.Command {
	var sharedKeys bool
	cmd := onAccounts("access NAME", "Show who has roles in an account, or change whether it accepts shared keys", func(cmd *cobra.Command, a accounts, args []string) error {
		a = a.withServed(cmd)
		if !cmd.Flags().Changed("shared-keys") {
			found, err := a.find(cmd, args[0])
			return showAccess(cmd, found, err)
		}
		changed, err := a.RefuseKeys(cmd.Context(), args[0], !sharedKeys)
		return showAccess(cmd, changed, err)
	})
	cmd.Flags().BoolVar(&sharedKeys, "shared-keys", true, "--shared-keys=false refuses the account's keys at once, and all signatures made with them")
	return cmd
}

type grantReport struct {
	Issuer  string `json:"issuer"`
	Subject string `json:"subject"`
	Role    string `json:"role"`
	Scope   string `json:"scope,omitempty"`

	DelegateFor period `json:"delegate_for,omitzero"`
}

// showAccess prints who may use an account, unless finding that out failed.
func showAccess(cmd *cobra.Command, a account.Account, err error) error {
	if err != nil {
		return err
	}
	grants := []grantReport{}
	for _, g := range a.Assignments {
		grants = append(grants, grantReport{g.Issuer, g.Subject, g.Role.Name(), g.Scope, period(g.DelegateFor)})
	}
	return show(cmd, map[string]any{"account": a.Name, "shared_keys": !a.RefusesKeys, "grants": grants}, func(w io.Writer) {
		fmt.Fprintf(w, "Shared keys:\t%s\n\nHOLDER\tROLE\tSCOPE\n", onOrOff(!a.RefusesKeys))
		for _, g := range grants {
			fmt.Fprintf(w, "%s/%s\t%s\t%s", g.Issuer, g.Subject, g.Role, cmp.Or(g.Scope, "(the account)"))
			if g.DelegateFor > 0 {
				fmt.Fprintf(w, "\tcan be delegated for %s", g.DelegateFor)
			}
			fmt.Fprintln(w)
		}
	})
}
