package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"strake/internal/admin"
	"strake/internal/object/account"
)

const (
	// A command that has accepted a loss waits so long for the accounts. The leader goes on after that.
	reopenWait = 10 * time.Second

	accessChoices = `  keep   admits by what is stored, though a key, a grant or a policy that was withdrawn lately may work again.
  renew  replaces both keys of each account, and drops all grants, issuers, copy sources, webhook URLs,
         public access and stored policies. Every client then needs a new key or grant.`

	accessHelp = `

A loss may undo a withdrawal of access, so this asks at the start what is to become of access.
Without a terminal, give --keep-access or --renew-access.

` + accessChoices
)

var errNoChoice = errors.New("nothing was done, since a loss of data may undo a withdrawal of access: " +
	"give --keep-access to admit by what is stored, or --renew-access to replace all keys and drop all grants, public access and policies")

// accessFlags are those of a command that accepts a loss.
type accessFlags struct {
	keep, renew bool
	without     []string
}

func addAccessFlags(cmd *cobra.Command) *accessFlags {
	f := new(accessFlags)
	cmd.Long += accessHelp
	cmd.Flags().BoolVar(&f.keep, "keep-access", false, "admit by the keys, grants and policies that are stored")
	cmd.Flags().BoolVar(&f.renew, "renew-access", false, "replace all keys, and drop all grants, public access and policies")
	cmd.Flags().StringSliceVar(&f.without, "without", nil, "amid an upgrade from 0.8.0, renew though these `NODES` are silent: none of them runs that release")
	return f
}

// choose must come before the command changes anything.
func (f *accessFlags) choose(cmd *cobra.Command, client *admin.Client) (choice account.Choice, err error) {
	switch input, isFile := cmd.InOrStdin().(*os.File); {
	case f.keep && f.renew:
		return 0, errors.New("give only one of --keep-access and --renew-access")
	case f.keep:
		choice = account.Keep
	case f.renew:
		choice = account.Renew
	case isFile && term.IsTerminal(int(input.Fd())):
		choice, err = askForChoice(cmd.Context(), input, cmd.ErrOrStderr())
	default:
		err = errNoChoice
	}
	if choice == account.Renew {
		err = client.CheckCanRenew(cmd.Context(), f.without)
	}
	return choice, err
}

// askForChoice has no default, so a stray Enter chooses nothing.
func askForChoice(ctx context.Context, in io.Reader, out io.Writer) (account.Choice, error) {
	fmt.Fprintf(out, "A loss of data may undo a withdrawal of access. What is to become of access?\n\n%s\n\n", accessChoices)
	chosen := make(chan account.Choice, 1)
	go func() { // A read cannot be interrupted.
		defer close(chosen)
		choices := map[string]account.Choice{"keep": account.Keep, "renew": account.Renew}
		for lines := bufio.NewScanner(in); ; {
			fmt.Fprint(out, "Type keep or renew: ")
			if !lines.Scan() {
				return
			} else if choice, found := choices[strings.ToLower(strings.TrimSpace(lines.Text()))]; found {
				chosen <- choice
				return
			}
		}
	}()
	select {
	case choice, ok := <-chosen:
		if ok {
			return choice, nil
		}
	case <-ctx.Done():
	}
	return 0, errNoChoice
}

// mindingLoss gives the leader an order that may make a range go back. If none has, the choice is not needed.
func mindingLoss(cmd *cobra.Command, client *admin.Client, choice account.Choice, order func() error) (accessOutcome, error) {
	ctx := cmd.Context()
	before, err := client.LeastVersion(ctx)
	if err == admin.ErrOldLeader && choice == account.Keep { // It cannot say whether anything goes back.
		return afterLoss(cmd, client, choice, math.MaxUint64, order())
	} else if err != nil {
		return accessOutcome{}, fmt.Errorf("nothing was done: %w", err)
	}
	failure := order()
	after, err := client.LeastVersion(ctx)
	if err != nil {
		return accessOutcome{}, errUndecided(failure, err)
	}
	earlier, err := client.LatestDecision(ctx) // It may be under way.
	switch {
	case after != before && err != nil:
		return accessOutcome{}, errUndecided(failure, err)
	case after != before && (earlier.LeastVersion != after || earlier.Since > before):
		return afterLoss(cmd, client, choice, after, failure)
	case failure != nil:
		return accessOutcome{}, failure
	}
	if _, open := client.AwaitReopened(ctx, earlier, reopenWait); !open {
		return accessOutcome{word: accessClosed}, nil
	} else if hasForgottenKeys(client) {
		recordOwnKeys(cmd, client)
	}
	return accessOutcome{word: accessUnchanged}, nil
}

// errUndecided is for an order, which may have failed too, after which the leader could not be told of the choice.
func errUndecided(failure, cause error) error {
	const remedy = "the accounts may be closed until you run strake account reopen"
	if failure != nil {
		return fmt.Errorf("%w; %s", failure, remedy)
	}
	return fmt.Errorf("that is done, but %s: %w", remedy, cause)
}

// afterLoss follows an order that may have closed the accounts, by raising the least version so far, as even one that has failed may.
// It returns that failure, if any.
func afterLoss(cmd *cobra.Command, client *admin.Client, choice account.Choice, least uint64, failure error) (accessOutcome, error) {
	forgetKeys(cmd, client, choice)
	d, err := client.Propose(cmd.Context(), account.Proposal{Choice: choice, LeastVersion: least})
	switch {
	case err != nil:
		return accessOutcome{}, errUndecided(failure, err)
	case failure != nil && d.Choice == account.Renew:
		return accessOutcome{}, fmt.Errorf("%w; access is being renewed all the same, and strake account keys will show the new keys", failure)
	case failure != nil:
		return accessOutcome{}, failure
	}
	return awaitReopened(cmd, client, d, reopenWait), nil
}

func reopenAccountsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reopen [NAME]", Short: "Open the accounts that a loss of data has closed, or one of them", Args: cobra.MaximumNArgs(1),
		Long: `Open the accounts that a loss of data has closed, or one of them.

A forced recovery, a forced seal and the reopening of a range close every account, and reopen them
as the operator chose. This is for when such a command was interrupted, or when one account is to
be treated otherwise. It leaves an open account alone, and can be run again.`,
	}
	flags := addAccessFlags(cmd)
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		registry, err := client.Accounts(ctx)
		if err != nil {
			return err
		}
		closed, least, err := closedAmong(ctx, client, &registry, args)
		if err != nil {
			return err
		} else if len(closed) == 0 {
			return report(cmd, map[string]any{"reopened": []string{}}, "Nothing was changed, since no such account is closed.")
		}
		choice, err := flags.choose(cmd, client)
		if err != nil {
			return err
		}
		if slices.Contains(closed, client.Cluster.Account) {
			forgetKeys(cmd, client, choice)
		}
		opened, d, err := reopenAccounts(cmd, client, registry, account.Proposal{Choice: choice, LeastVersion: least, Replaces: true}, args)
		if err != nil {
			return err
		}
		outcome := concludeReopening(cmd, client, opened, d, closed)
		return report(cmd, map[string]any{"reopened": closed, "access": outcome}, "Reopened %s. %s", strings.Join(closed, ", "), outcome.explain())
	})
}

// closedAmong returns the closed ones among the named accounts, or among all, and the least version. It adds the front-ends' accounts to the registry.
func closedAmong(ctx context.Context, client *admin.Client, registry *account.Registry, names []string) ([]string, uint64, error) {
	registry.Configured = account.Union(account.AskConfigured(ctx, frontendsOf(client)), registry.Configured)
	s, err := account.Load(ctx, registry.Executor, account.Snapshot{})
	if err != nil {
		return nil, 0, fmt.Errorf("the accounts cannot be read; strake status says why: %w", err)
	}
	for _, name := range names {
		if _, found := s.Find(name, registry.Configured); !found {
			return nil, 0, fmt.Errorf("there is no account %s", name)
		}
	}
	return slices.DeleteFunc(s.Closed(registry.Configured), func(name string) bool { return len(names) > 0 && name != names[0] }), s.LeastVersion(), nil
}

// reopenAccounts returns the rows as that has left them, and the decision if the leader has carried one out.
func reopenAccounts(cmd *cobra.Command, client *admin.Client, registry account.Registry, p account.Proposal, names []string) (s account.Snapshot, d account.Decision, err error) {
	ctx := cmd.Context()
	if len(names) > 0 {
		if _, err := client.Decide(ctx, account.AsBefore); err != nil { // The next loss must close it again.
			return s, d, err
		}
		if err := account.ReopenAt(ctx, registry, names[0], p.Choice, p.LeastVersion); err != nil {
			return s, d, err
		}
		if s, err = account.Load(ctx, registry.Executor, s); err == nil {
			err = cmp.Or(s.CheckOpen(names[0]), s.ExemptLaterRows(ctx, registry.Executor))
		}
		return s, d, err
	}
	const timeout = time.Minute
	if d, err = client.Propose(ctx, p); err != nil {
		return s, d, err
	} else if d.Since > p.LeastVersion && d.Choice == account.AsBefore {
		return s, d, errors.New("the cluster has accepted another loss meanwhile; run this again")
	}
	s, open := client.AwaitReopened(ctx, d, timeout)
	if !open {
		err = errors.New("some accounts are still closed, and the leader goes on with them; strake status names them, and any ranges that they wait for")
	}
	return s, d, err
}
