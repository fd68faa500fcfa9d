package cli

import (
	"context"
	"net/url"
	"os"
	"os/user"
	"regexp"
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
	operator, _ := os.Hostname()
	if self, err := user.Current(); err == nil {
		operator = self.Username + "@" + operator
	}
	return client.Audit(cmd.Context(), admin.Command{Operator: operator, Name: strings.Join(words, " "), Args: auditedArgs(cmd, args)})
}

// auditedArgs gives a command's operands and flags without the secrets that they may hold.
func auditedArgs(cmd *cobra.Command, operands []string) string {
	var args []string
	for _, operand := range operands {
		args = append(args, withoutSecrets(operand, false))
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		for _, value := range values {
			args = append(args, "--"+flag.Name+"="+withoutSecrets(value, flag.Name == "webhook"))
		}
	})
	return strings.Join(args, " ")
}

var (
	secretSetting = regexp.MustCompile(`(?i)((?:AccountKey|SharedAccessSignature)\s*=)[^;]*`)
	malformedURL  = regexp.MustCompile(`(?s)(://).*|^[^/:@]+:[^/:@]*@`)
)

// withoutSecrets takes the credentials from a connection string, and the user, the password, the query and the fragment from a URL.
// A command is logged before its arguments are checked, so little is kept of a URL that cannot be parsed.
func withoutSecrets(value string, pathIsSecret bool) string {
	value = secretSetting.ReplaceAllString(value, "$1")
	if address, err := url.Parse(value); err == nil && address.Host != "" {
		kept := url.URL{Scheme: address.Scheme, Host: address.Host}
		if !pathIsSecret {
			kept.Path = address.Path
		}
		return kept.String()
	}
	if pathIsSecret {
		return ""
	}
	value, _, _ = strings.Cut(malformedURL.ReplaceAllString(value, "$1"), "?")
	return value
}

// runningCommand is the key under which a context has its *cobra.Command.
type runningCommand struct{}

func noteRunningCommand(cmd *cobra.Command, _ []string) {
	cmd.SetContext(context.WithValue(cmd.Context(), runningCommand{}, cmd))
}

// openCluster is how a command opens each cluster that it may change, which is told of it. The caller calls done in place of closing the client.
func openCluster(ctx context.Context, dir string) (client *admin.Client, done func(), err error) {
	client, err = admin.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	if err := checkRunningFormat(ctx, client); err != nil {
		client.Close()
		return nil, nil, err
	}
	cmd := ctx.Value(runningCommand{}).(*cobra.Command)
	told := audit(cmd, client, cmd.Flags().Args())
	return client, func() {
		told()
		client.Close()
	}, nil
}
