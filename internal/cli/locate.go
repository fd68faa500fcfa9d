package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"strake/internal/admin"
)

func locateCommand() *cobra.Command {
	return group("locate", "Say who serves a key, and which nodes hold its range's log",
		locate("table TABLE PARTITION_KEY", "Locate a partition key of a table", func(a []string) admin.Key { return admin.TableKey(a[0], a[1]) }),
		locate("blob CONTAINER NAME", "Locate a blob", func(a []string) admin.Key { return admin.BlobKey(a[0], a[1]) }),
		locate("queue QUEUE", "Locate a queue", func(a []string) admin.Key { return admin.QueueKey(a[0]) }),
	)
}

func locate(use, short string, key func(args []string) admin.Key) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: operands(strings.Count(use, " "))}
	account := cmd.Flags().String("account", "", "the storage account (default the one in "+admin.ClusterFile+")")
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		l, err := client.Locate(cmd.Context(), cmp.Or(*account, client.Cluster.Account), key(args))
		if err != nil {
			return err
		}
		return show(cmd, l, func(w io.Writer) {
			fmt.Fprintln(w, "RANGE\tOWNER\tEPOCH\tLOG REPLICAS\tKEY")
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", l.Range, cmp.Or(l.Owner, "-"), l.Epoch, strings.Join(l.LogReplicas, ","), l.Key)
		})
	})
}
