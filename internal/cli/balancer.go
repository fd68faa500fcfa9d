package cli

import (
	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/partition"
)

func balancerCommand() *cobra.Command {
	turn := func(on bool, short string) *cobra.Command {
		return onLeader(&cobra.Command{Use: onOrOff(on), Short: short, Args: cobra.NoArgs}, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			if _, err := partition.SetBalancing.Call(cmd.Context(), client.Leader, on); err != nil {
				return err
			}
			return report(cmd, map[string]bool{"balancing": on}, "The balancer is %s.", onOrOff(on))
		})
	}
	return group("balancer", "Switch automatic splits, merges and moves on or off",
		turn(true, "Let ranges follow the load"), turn(false, "Leave ranges as they are, except to fail over or drain"))
}
