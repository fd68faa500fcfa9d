package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"strake/internal/admin"
)

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// show prints value as JSON, or else what forPeople writes, with its tabs aligned.
func show(cmd *cobra.Command, value any, forPeople func(io.Writer)) error {
	if wantsJSON(cmd) {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	forPeople(table)
	return table.Flush()
}

// report is show for an outcome that people are told in a sentence.
func report(cmd *cobra.Command, value any, format string, args ...any) error {
	return show(cmd, value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

func onOrOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func joinRoles(roles []admin.Role) string {
	names := make([]string, len(roles))
	for i, role := range roles {
		names[i] = string(role)
	}
	return strings.Join(names, ",")
}
