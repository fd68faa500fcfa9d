// Package cli is the strake command.
//
// Every command prints tables for people, or one JSON value with --json. One
// that fails exits with status 1, after one line on standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
)

const defaultDir = ".strake"

// errNowhereToSay is a failure whose report would keep the process from ending.
var errNowhereToSay = errors.New("standard error is blocked")

// Main runs the command in args and returns the process's exit status.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); errors.Is(err, errNowhereToSay) {
		return 1
	} else if err != nil {
		fmt.Fprintln(stderr, "strake:", strings.Join(strings.Fields(err.Error()), " "))
		return 1
	}
	return 0
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "strake",
		Short: "A self-hosted blob, table and queue store that speaks the Azure Storage REST API",

		Version: node.Version(),

		SilenceUsage: true, SilenceErrors: true,
		PersistentPreRun: noteRunningCommand,
	}
	root.SetVersionTemplate("strake {{.Version}}\n")
	root.PersistentFlags().Bool("json", false, "print JSON in place of tables")
	root.AddCommand(
		upCommand(), demoCommand(), initCommand(), kubernetesCommand(), nodeCommand(), statusCommand(), usageCommand(), traceCommand(), locateCommand(), verifyCommand(),
		rangeCommand(), balancerCommand(), erasureCommand(), hardDisksCommand(), encryptionCommand(), clockCommand(), accountCommand(), applyCommand(), siteCommand(), issuerCommand(), coordinatorCommand(), extentCommand(), certsCommand(),
		backupCommand(), importCommand(), upgradeCommand(), benchCommand(), chaosCommand(), versionCommand(),
	)
	return checkFlags(root, numberChecks)
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this build's version", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return report(cmd, map[string]string{"version": node.Version()}, "strake %s", node.Version())
		},
	}
}

// group makes a command that only holds others.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		names := make([]string, len(commands))
		for i, c := range commands {
			names[i] = c.Name()
		}
		return fmt.Errorf("usage: %s %s", cmd.CommandPath(), strings.Join(names, "|"))
	}}
	cmd.AddCommand(commands...)
	return cmd
}

// action is the body of a command that talks to a cluster.
type action func(cmd *cobra.Command, client *admin.Client, args []string) error

// onCluster gives cmd a --dir, and runs act on the cluster that it names.
func onCluster(cmd *cobra.Command, act action) *cobra.Command {
	dir := cmd.Flags().String("dir", defaultDir, "the cluster's directory")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, done, err := openCluster(cmd.Context(), *dir)
		if err != nil {
			return err
		}
		defer done()
		defer noteIncarnation(cmd, client)
		return act(cmd, client, args)
	}
	return cmd
}

// noteIncarnation is for machines that are reinstalled from the cluster's directory, and would otherwise look new.
func noteIncarnation(cmd *cobra.Command, client *admin.Client) {
	if client.Leader.Addr() == "" {
		return
	}
	if err := local.MarkFounded(client.Cluster); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "WARNING: cannot record that the cluster has been founded:", err)
	}
}

// onLeader is onCluster for commands that need the managers.
func onLeader(cmd *cobra.Command, act action) *cobra.Command {
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		if err := client.AwaitLeader(cmd.Context()); err != nil {
			return err
		}
		client.LearnFormat(cmd.Context())
		return act(cmd, client, args)
	})
}

// operands accepts exactly the arguments that the command's usage line shows.
func operands(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

// require marks flags that cmd cannot do without.
func require(cmd *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
	return cmd
}
