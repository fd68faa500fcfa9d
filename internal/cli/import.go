package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	streamclient "strake/internal/stream/client"
	"strake/internal/tools/importer"
	"strake/internal/tools/importer/source"
)

const importVariable = "STRAKE_IMPORT_FROM"

// An import of small objects has a small heap, and would otherwise spend a fifth of its time on collecting it.
const importGCPercent, importMemoryBytes = 400, 768 << 20

func importCommand() *cobra.Command {
	var prefix string
	var moveQueues, overwrite, final bool
	cmd := onAccounts("import NAME", "Copy an account from Azure, or anything with its API, into an account here", func(cmd *cobra.Command, a accounts, args []string) error {
		config, err := a.importConfig(cmd, args[0], prefix)
		if err != nil {
			return err
		}
		debug.SetGCPercent(importGCPercent)
		debug.SetMemoryLimit(importMemoryBytes)
		first := &importer.Pass{Config: config, MoveMessages: moveQueues, Overwrite: overwrite}
		if final { // The next pass tells it all again.
			first.Tell = func(importer.Event) {}
		}
		if err := runPass(cmd, "copy", first); err != nil || !final {
			return cmp.Or(err, skippedIn(first))
		}
		return finishImport(cmd, &importer.Pass{Config: config, Verify: true, Follows: first})
	})
	cmd.Long = cmd.Short + `.

` + importVariable + ` holds the source's connection string. Each run compares both sides, and copies and deletes until this one
is as the source was. The source may stay in use. To resume, or to catch up, run it again.
What a client has changed here is skipped and named.

At the cutover, stop the source's clients, and run it with --move-queues --final. That succeeds only if a second pass finds no
difference, and every blob reads back as it was sent. No later import touches what it has covered.`
	flags := cmd.Flags()
	flags.StringVar(&prefix, "prefix", "", "copy only what starts so, of blob/CONTAINER/NAME, table/TABLE/PARTITION-KEY and queue/QUEUE")
	flags.BoolVar(&moveQueues, "move-queues", false, "move the queues' messages, which deletes them at the source")
	flags.BoolVar(&overwrite, "overwrite", false, "undo what clients have changed or deleted here so far, but for the blobs that they have written")
	flags.BoolVar(&final, "final", false, "check that both sides agree, and then end the import for good")
	return cmd
}

func (a accounts) importConfig(cmd *cobra.Command, name, prefix string) (config importer.Config, err error) {
	config = importer.Config{Executor: a.Executor, Leader: a.client.Leader, Account: name, Tell: func(e importer.Event) { tellOfImport(cmd, e) }}
	connection := os.Getenv(importVariable)
	if connection == "" {
		return config, errors.New("set " + importVariable + " to the connection string of the account to copy")
	}
	if config.Source, err = source.Open(connection); err != nil {
		return config, fmt.Errorf("%s: %w", importVariable, err)
	}
	if config.Prefix, err = importer.ParsePrefix(prefix); err != nil {
		return config, err
	}
	config.Streams = streamclient.New(streamclient.Config{Endpoint: a.client.Endpoint, Leader: a.client.Leader, Log: slog.New(slog.DiscardHandler)})
	go config.Streams.Run(cmd.Context())
	_, err = a.find(cmd, name)
	return config, err
}

// tellOfImport prints a line at once. In JSON too, since there may be millions.
func tellOfImport(cmd *cobra.Command, e importer.Event) {
	switch out := cmd.OutOrStdout(); {
	case wantsJSON(cmd):
		_ = json.NewEncoder(out).Encode(e) // As with any other line, nobody could be told of a failure.
	case e.Kind == importer.Snapshot:
		fmt.Fprintf(out, "snapshot %q: %q is now %q\n", e.Name, e.Snapshot, e.Detail)
	default:
		fmt.Fprintf(out, "%s %q: %s\n", e.Kind, e.Name, e.Detail)
	}
}

func runPass(cmd *cobra.Command, kind string, pass *importer.Pass) error {
	c := &pass.Counts
	describe := func(context.Context) string {
		return fmt.Sprintf("%s: %d compared, %d copied (%s), %d deleted, %d changing, %d skipped",
			kind, c.Compared.Load(), c.Copied.Load(), humanize.IBytes(uint64(c.Bytes.Load())), c.Deleted.Load(), c.Moving.Load(), c.Skipped.Load())
	}
	stop := reportWhileWaiting(cmd, describe)
	err := pass.Run(cmd.Context())
	stop()
	if wantsJSON(cmd) {
		err = cmp.Or(err, json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
			"kind": kind, "compared": c.Compared.Load(), "copied": c.Copied.Load(), "bytes": c.Bytes.Load(),
			"deleted": c.Deleted.Load(), "changing": c.Moving.Load(), "skipped": c.Skipped.Load(),
		}))
	} else {
		fmt.Fprintln(cmd.OutOrStdout(), describe(cmd.Context()))
	}
	if err == nil && c.Collections.Load() == 0 && c.Skipped.Load() == 0 && pass.Prefix != (importer.Prefix{}) {
		return errors.New("the source has no container, table or queue under that prefix")
	}
	return err
}

func skippedIn(pass *importer.Pass) error {
	if n := pass.Counts.Skipped.Load(); n > 0 {
		return fmt.Errorf("the sides do not agree: %d skipped, as listed", n)
	}
	return nil
}

func finishImport(cmd *cobra.Command, pass *importer.Pass) error {
	if err := runPass(cmd, "check", pass); err != nil {
		return err
	}
	if n := pass.Counts.Differences(); n > 0 {
		return cmp.Or(skippedIn(pass), fmt.Errorf("the check found differences, %d in all; stop the source's writers, and run this again", n))
	}
	if err := pass.Finish(cmd.Context()); err != nil {
		return err
	}
	if pass.Counts.Finished.Load() > 0 {
		newProgress(cmd).say("What an earlier import had finished was not compared. Both sides agree in anything else, and the import has finished.")
	} else {
		newProgress(cmd).say("Both sides agree, and the import has finished.")
	}
	return nil
}
