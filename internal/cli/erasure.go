package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func erasureCommand() *cobra.Command {
	on := &cobra.Command{Use: "on", Short: "Code settled blob extents, which needs six racks or more", Args: cobra.NoArgs}
	after := on.Flags().Duration("after", stream.DefaultErasureAfter, "for how long an extent must have been sealed")
	off := &cobra.Command{Use: "off", Short: "Give every coded extent three copies again", Args: cobra.NoArgs}
	status := &cobra.Command{Use: "status", Short: "Show the code, and how much is coded", Args: cobra.NoArgs}
	return group("erasure", "Keep settled blobs as Reed-Solomon fragments, in less space than three copies",
		onLeader(on, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			return setErasure(cmd, client, stream.NewErasurePolicy(stream.ErasureOn, *after))
		}),
		onLeader(off, turnErasureOff),
		onLeader(status, showErasure))
}

// turnErasureOff keeps the rest of the policy, so readers have as long to learn of replicas as they had of fragments.
func turnErasureOff(cmd *cobra.Command, client *admin.Client, _ []string) error {
	status, err := stream.Status.Call(cmd.Context(), client.Leader, rpc.None{})
	if err != nil {
		return err
	}
	policy := status.Erasure.Policy
	if policy.Mode == stream.ErasureOff {
		return showErasure(cmd, client, nil)
	}
	policy.Mode = stream.ErasureOff
	return setErasure(cmd, client, policy)
}

func setErasure(cmd *cobra.Command, client *admin.Client, policy stream.ErasurePolicy) error {
	if _, err := stream.SetErasure.Call(cmd.Context(), client.Leader, policy); err != nil {
		return err
	}
	return showErasure(cmd, client, nil)
}

func showErasure(cmd *cobra.Command, client *admin.Client, _ []string) error {
	status, err := stream.Status.Call(cmd.Context(), client.Leader, rpc.None{})
	if err != nil {
		return err
	}
	e := admin.DescribeErasure(status.Erasure)
	return show(cmd, e, func(w io.Writer) {
		fmt.Fprintf(w, "Erasure coding is %s.\nThere are %s. Fragments take %s.\n", e.Policy(), e.Progress(), size(e.FragmentBytes))
		if room := status.RoomOnAllDisks() + e.FragmentBytes/stream.Replicas; status.Erasure.Policy.Mode == stream.ErasureOff && e.CodedBytes > room {
			fmt.Fprintf(w, "Only about %s of that fits as three copies. The rest stays coded until there are more disks.\n", size(room))
		}
	})
}
