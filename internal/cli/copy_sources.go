package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"strake/internal/object/account"
)

// origins is a flag that may be repeated.
type origins []string

func (o *origins) String() string { return strings.Join(*o, " ") }
func (*origins) Type() string     { return "url" }

func (o *origins) Set(text string) error {
	origin, err := account.ParseOrigin(text)
	*o = append(*o, origin)
	return err
}

func copySourcesCommand() *cobra.Command {
	var add, remove origins
	cmd := onAccounts("copy-sources NAME", "Show or change the outside hosts that an account's copies may fetch from", func(cmd *cobra.Command, a accounts, args []string) error {
		changed, err := a.changeCopySources(cmd, args[0], add, remove)
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"account": args[0], "copy_sources": append([]string{}, changed.CopySources...)}, func(w io.Writer) {
			fmt.Fprintf(w, "Copies may fetch from:\t%s\n", strings.Join(append([]string{"this cluster"}, changed.CopySources...), "\n\t"))
		})
	})
	cmd.Long = cmd.Short + `.

AzCopy and rclone ask the destination to fetch each blob from the source. Front-ends do that only for the hosts listed here,
which are none at first, and follow no redirect. Whoever may write to the account can have any path of such a host fetched.`
	cmd.Flags().Var(&add, "add", "allow this host, such as https://old.blob.core.windows.net; may be repeated")
	cmd.Flags().Var(&remove, "remove", "stop allowing this one")
	return cmd
}

func (a accounts) changeCopySources(cmd *cobra.Command, name string, add, remove origins) (account.Account, error) {
	if len(add)+len(remove) == 0 {
		return a.find(cmd, name)
	}
	return a.ChangeCopySources(cmd.Context(), name, add, remove)
}
