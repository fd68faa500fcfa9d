package cli

import (
	"os"
	"os/user"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"strake/internal/admin"
)

// unaudited are the commands that change nothing and show no secret.
var unaudited = []string{"status", "locate", "verify", "list"}

// audit tells the coordinators of a command, for their access logs. The caller calls done before it exits.
func audit(cmd *cobra.Command, client *admin.Client, args []string) (done func()) {
	words := strings.Fields(cmd.CommandPath())[1:]
	if slices.ContainsFunc(words, func(word string) bool { return slices.Contains(unaudited, word) }) {
		return func() {}
	}
	args = slices.Clone(args)
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		value, _, _ := strings.Cut(flag.Value.String(), "?") // A URL's query may be a signature.
		args = append(args, "--"+flag.Name+"="+value)
	})
	operator, _ := os.Hostname()
	if self, err := user.Current(); err == nil {
		operator = self.Username + "@" + operator
	}
	return client.Audit(cmd.Context(), admin.Command{Operator: operator, Name: strings.Join(words, " "), Args: strings.Join(args, " ")})
}
