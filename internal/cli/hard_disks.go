package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/stream"
)

func hardDisksCommand() *cobra.Command {
	after := &cobra.Command{Use: "after PERIOD", Short: "Set for how long blobs stay on SSDs, such as 30min or 2d", Args: operands(1)}
	status := &cobra.Command{Use: "status", Short: "Show what the hard disks hold, and when blobs move there", Args: cobra.NoArgs}
	return group("hard-disks", "Keep old and cool blobs on the disks that node.toml lists as hard_disks",
		onLeader(after, setHardAfter), onLeader(status, showHardDisks))
}

func setHardAfter(cmd *cobra.Command, client *admin.Client, args []string) error {
	var age period
	if err := age.Set(args[0]); err != nil {
		return err
	} else if age <= 0 {
		return errors.New("give a period of at least a second; to keep blobs off hard disks, take those off the nodes' lists")
	}
	if _, err := hardDisksOf(cmd, client); err != nil {
		return err
	}
	if _, err := stream.SetHardAfter.Call(cmd.Context(), client.Leader, time.Duration(age)); err != nil {
		return err
	}
	return showHardDisks(cmd, client, nil)
}

func hardDisksOf(cmd *cobra.Command, client *admin.Client) (*admin.HardDisks, error) {
	status, err := client.Status(cmd.Context())
	if err != nil {
		return nil, err
	} else if status.Space.HardDisks == nil {
		return nil, errors.New("the cluster uses no hard disks: list some as hard_disks in node.toml, and finalize any upgrade")
	}
	return status.Space.HardDisks, nil
}

func showHardDisks(cmd *cobra.Command, client *admin.Client, _ []string) error {
	hard, err := hardDisksOf(cmd, client)
	if err != nil {
		return err
	}
	return show(cmd, hard, func(w io.Writer) { fmt.Fprintf(w, "Hard disks:\t%s\n", describeHardDisks(hard)) })
}

func describeHardDisks(h *admin.HardDisks) string {
	return fmt.Sprintf("%s used and %s free, which is room for %s more; blobs move there after %s",
		size(h.UsedBytes), size(h.FreeBytes), size(h.RoomBytes), period(h.AfterSeconds*float64(time.Second)))
}
