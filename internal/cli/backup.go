package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/backup/place"
	"strake/internal/disk"
	frontblob "strake/internal/frontend/blob"
	fronttable "strake/internal/frontend/table"
	"strake/internal/node"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/rpc"
	streams "strake/internal/stream/client"
)

// restoreStateFile lies in the cluster's directory while a restore is unfinished.
const restoreStateFile = "restore.state"

func backupCommand() *cobra.Command {
	cmd := group("backup", "Back a cluster up to a directory or a blob container, and restore from there",
		createBackupCommand(), restoreBackupCommand(), listBackupsCommand(), verifyBackupCommand(), pruneBackupsCommand(), backupAccessCommand())
	return checkFlags(cmd, textChecks)
}

// archiveFlags name an archive.
type archiveFlags struct{ location, keyFile, caFile string }

func (f *archiveFlags) add(cmd *cobra.Command, name string) *cobra.Command {
	cmd.Flags().StringVar(&f.location, name, "", "a directory, or a blob container's URL with a shared access signature")
	cmd.Flags().StringVar(&f.keyFile, "key-file", "", "a file of random bytes, with which the backups are encrypted")
	cmd.Flags().StringVar(&f.caFile, "ca-file", "", "certificates to trust for the container, besides the system's")
	return require(cmd, name)
}

func (f *archiveFlags) open(ctx context.Context, open func(context.Context, place.Place, []byte) (*backup.Archive, error)) (a *backup.Archive, err error) {
	address, secret := place.Address{Location: f.location}, []byte(nil)
	if f.caFile != "" {
		if address.Authorities, err = disk.ReadText(f.caFile); err != nil {
			return nil, err
		}
	}
	p, err := place.Open(address)
	if err == nil && f.keyFile != "" {
		secret, err = readBackupKey(ctx, f.keyFile, p)
	}
	if err != nil {
		return nil, err
	}
	return open(ctx, p, secret)
}

// withWorkers calls act with the cluster's workers, and shows their progress.
func withWorkers[T any](cmd *cobra.Command, client *admin.Client, act func(context.Context, backup.Cluster) (T, error)) (result T, err error) {
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	c := backup.Cluster{Workers: backup.Workers{Endpoint: client.Endpoint, Progress: new(backup.Progress)}, Leader: client.Leader, Build: node.Version(), LearnFormat: client.LearnFormat}
	if c.Accounts, err = client.Accounts(ctx); err != nil {
		return result, err
	}
	for _, member := range client.Cluster.Coordinators.Members {
		c.Coordinators = append(c.Coordinators, member.Addr)
	}
	c.Frontends = frontendsOf(client)
	for _, n := range client.Cluster.With(admin.Frontend) {
		c.Nodes = append(c.Nodes, rpc.Node{ID: n.ID, Addr: n.Addr})
	}
	reader := streams.New(streams.Config{Endpoint: client.Endpoint, Leader: client.Leader, Log: slog.New(slog.DiscardHandler)})
	(&backup.Worker{Streams: reader, Executor: c.Accounts.Executor}).Serve(client.Endpoint)
	defer reportWhileWaiting(cmd, describeBackup(c.Progress))()
	return act(ctx, c)
}

func describeBackup(p *backup.Progress) func(context.Context) string {
	return func(context.Context) string {
		line, done, total, nodes := p.Read()
		if done+total > 0 {
			line += ", " + size(done)
		}
		if total > 0 {
			line += " of " + size(total)
		}
		if nodes > 0 {
			return fmt.Sprintf("%s, on %d nodes", line, nodes)
		} else if done+total > 0 {
			return line + ", on this machine alone"
		}
		return line
	}
}

func createBackupCommand() *cobra.Command {
	var flags archiveFlags
	cmd := flags.add(&cobra.Command{Use: "create --to PLACE", Short: "Back the cluster up while it serves, copying only what is new", Args: cobra.NoArgs}, "to")
	inTheClear := cmd.Flags().Bool("no-encryption", false, "begin a new place with no key, though the cluster is encrypted")
	cmd.MarkFlagsMutuallyExclusive("key-file", "no-encryption")
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		a, err := flags.open(cmd.Context(), func(ctx context.Context, p place.Place, secret []byte) (*backup.Archive, error) {
			return openForBackup(ctx, client, p, secret, *inTheClear)
		})
		if err != nil {
			return err
		}
		began := time.Now()
		made, err := withWorkers(cmd, client, func(ctx context.Context, c backup.Cluster) (backup.Report, error) { return backup.Create(ctx, c, a) })
		if err != nil {
			return err
		}
		if err := client.NoteBackup(cmd.Context(), string(made.ID), time.Since(began)); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "WARNING: the backup is good, but the metrics will not show it, since the leader could not be told:", err)
		}
		return report(cmd, made, "Backup %s is complete. It holds %s, of which %s had to be copied; compaction had rewritten %s of that.",
			made.ID, size(made.Bytes), size(made.BytesCopied), size(made.CompactionBytes))
	})
}

func restoreBackupCommand() *cobra.Command {
	var flags archiveFlags
	cmd := flags.add(&cobra.Command{
		Use: "restore --from PLACE", Short: "Fill an empty cluster from a backup, or add one table or container to any", Args: cobra.NoArgs,
	}, "from")
	id := cmd.Flags().String("id", "", "the backup (default: the latest)")
	table := cmd.Flags().String("table", "", "restore only this table")
	container := cmd.Flags().String("container", "", "restore only this container")
	accountName := cmd.Flags().String("account", "", "the account of that table or container (default: the cluster's own)")
	as := cmd.Flags().String("as", "", "the name to give it (default: the one that it had)")
	readOnly := cmd.Flags().Bool("read-only", false, "write nothing to the place; no prune may run there until the restore is over")
	keysFile := cmd.Flags().String("account-keys", "", "a file with lines of the form \"account key1 [key2]\" (default: fresh keys, but for the cluster's own account)")
	cmd.MarkFlagsMutuallyExclusive("table", "container")
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		only, err := selection(cmp.Or(*accountName, client.Cluster.Account), *table, *container, *as)
		if only.Name == "" && *accountName+*as != "" {
			return errors.New("--account and --as go with --table or --container")
		} else if err != nil {
			return fmt.Errorf("%s is not a name that Azure allows", only.As)
		}
		a, err := flags.open(cmd.Context(), backup.Open)
		if err != nil {
			return err
		}
		options := backup.RestoreOptions{ID: backup.ID(*id), Only: only, StateFile: filepath.Join(client.Cluster.Dir, restoreStateFile), ReadOnly: *readOnly, Scatter: client.ScatterAt}
		if options.Keys, err = readAccountKeys(*keysFile); err != nil {
			return err
		}
		restored, err := withWorkers(cmd, client, func(ctx context.Context, c backup.Cluster) (backup.Restored, error) {
			return backup.Restore(ctx, c, a, options)
		})
		if err != nil {
			return err
		}
		warnOfHeldRules(cmd, readForWarning(cmd, client))
		return report(cmd, restored, "Restored %s from backup %s.%s", cmp.Or(only.As, "everything"), restored.ID, describeNextSteps(restored, only))
	})
}

func describeNextSteps(r backup.Restored, only backup.Selection) string {
	scope := "" // Without it, --reinstate would also reopen what has been closed in the rest of the cluster.
	if only.Name != "" {
		kind := backup.KindContainer
		if only.Service == catalog.Tables {
			kind = backup.KindTable
		}
		scope = fmt.Sprintf(" --account %s --%s %s --as %s", only.Account, kind, shellWord(only.Name), shellWord(only.As))
	}
	text := fmt.Sprintf("\nNo public access or stored policy has come back. To see what the backup had, run strake backup access --from PLACE --id %s%s, and add --reinstate to bring it back.", r.ID, scope)
	if len(r.FreshKeys) > 0 {
		text += fmt.Sprintf("\nThese accounts have new keys, which strake account keys shows: %s.", strings.Join(r.FreshKeys, ", "))
	}
	if r.HeldBy != "" {
		text += fmt.Sprintf("\nAn interrupted run still keeps prunes off this backup. Unless it goes on in a copy of this cluster, run strake backup prune --from PLACE --release %s.", r.HeldBy)
	}
	return text
}

// shellWord protects the dollar sign of a name such as $root.
func shellWord(name string) string { return strings.ReplaceAll(name, "$", `\$`) }

// selection fails if the name that the table or the container is to have is not allowed.
func selection(account, table, container, as string) (backup.Selection, error) {
	s := backup.Selection{Account: account, Name: table + container, As: cmp.Or(as, table+container)}
	switch {
	case table != "":
		s.Service = catalog.Tables
		return s, fronttable.CheckName([]byte(s.As))
	case container != "":
		s.Service = catalog.Containers
		return s, frontblob.CheckNames(blob.Ref{Container: blob.Container{Name: s.As}})
	}
	return backup.Selection{}, nil
}

// onArchive makes a command that needs no cluster.
func onArchive(cmd *cobra.Command, act func(*backup.Archive) error) *cobra.Command {
	var flags archiveFlags
	cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error {
		a, err := flags.open(cmd.Context(), backup.Open)
		if err != nil {
			return err
		}
		return act(a)
	}
	return flags.add(cmd, "from")
}

func listBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --from PLACE", Short: "List the backups, oldest first"}
	return onArchive(cmd, func(a *backup.Archive) error {
		all, err := a.List(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"backups": all}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tCLUSTER\tBEGAN\tHOLDS\tSTATE")
			for _, b := range all {
				state := cmp.Or(b.Problem, "unfinished")
				if b.Complete && b.Problem == "" {
					state = "complete"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", b.ID, b.Cluster, b.Began.Format(time.DateTime), size(b.Bytes), state)
			}
		})
	})
}

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify --from PLACE", Short: "Read every byte of a backup, and check it"}
	id := cmd.Flags().String("id", "", "the backup (default: the latest)")
	dir := cmd.Flags().String("dir", "", "the directory of a cluster whose nodes are to share the work")
	return onArchive(cmd, func(a *backup.Archive) error {
		verify := func(ctx context.Context, c backup.Cluster) (backup.Summary, error) {
			return backup.Verify(ctx, c.Workers, a, backup.ID(*id))
		}
		var checked backup.Summary
		client, err := admin.Open(*dir)
		if *dir == "" {
			alone := backup.Workers{Endpoint: rpc.NewEndpoint("", rpc.TCP{}, slog.New(slog.DiscardHandler)), Progress: new(backup.Progress)}
			defer alone.Endpoint.Close()
			new(backup.Worker).Serve(alone.Endpoint)
			stop := reportWhileWaiting(cmd, describeBackup(alone.Progress))
			checked, err = verify(cmd.Context(), backup.Cluster{Workers: alone})
			stop()
		} else if err == nil {
			defer client.Close()
			checked, err = withWorkers(cmd, client, verify)
		}
		if err != nil {
			return err
		}
		return report(cmd, checked, "Backup %s is sound: %s read.", checked.ID, size(checked.Bytes))
	})
}

func pruneBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "prune --from PLACE", Short: "Remove backups, and the files that no other needs"}
	keep := cmd.Flags().Int("keep", 0, "remove all but this many of each cluster's latest backups")
	names := cmd.Flags().StringSlice("id", nil, "remove this backup")
	released := cmd.Flags().StringSlice("release", nil, "first stop keeping a backup for this restore, which has ended or been given up; a backup's ID stands for all its restores")
	return onArchive(cmd, func(a *backup.Archive) error {
		if cmd.Flags().Changed("keep") && *keep < 1 {
			return errors.New("--keep must be at least 1; --id can remove the last backup")
		}
		for _, name := range *released {
			if err := a.Release(cmd.Context(), name); err != nil {
				return err
			}
		}
		var ids []backup.ID
		for _, name := range *names {
			ids = append(ids, backup.ID(name))
		}
		pruned, err := a.Prune(cmd.Context(), *keep, ids)
		if err != nil {
			return err
		}
		return report(cmd, pruned, "Removed %d backups, and freed %s.%s", len(pruned.Backups), size(pruned.BytesFreed), describeSpared(pruned))
	})
}

func describeSpared(pruned backup.Pruned) (text string) {
	for _, id := range pruned.BeingRestored {
		text += fmt.Sprintf("\nBackup %s stays, since it is being restored. If that has ended or been given up, add --release %[1]s.", id)
	}
	for _, id := range pruned.BeforeStop {
		text += fmt.Sprintf("\nBackup %s stays, since the cluster stopped after it, and the later ones could be a copy's. If they are not, add --id %[1]s.", id)
	}
	for _, id := range pruned.BeforeLoss {
		text += fmt.Sprintf("\nBackup %s stays, since the later ones lack bytes of blobs, which verify names. If you do not need those, add --id %[1]s.", id)
	}
	for _, name := range pruned.Damaged {
		text += fmt.Sprintf("\n%s is damaged, so older backups may have been kept. Remove it, and make a new backup.", name)
	}
	return text
}
