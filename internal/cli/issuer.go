package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"strake/internal/disk"
	"strake/internal/object/account"
	"strake/internal/oidc"
)

func issuerCommand() *cobra.Command {
	return group("issuer", "Manage the OpenID Connect issuers whose tokens the cluster accepts",
		addIssuerCommand(),
		onAccounts("list", "List the issuers", listIssuers),
		onAccounts("remove NAME", "Stop accepting an issuer's tokens at once, and revoke the roles of all its subjects", removeIssuer),
	)
}

func addIssuerCommand() *cobra.Command {
	var issuer oidc.Issuer
	var keysFile string
	cmd := onAccounts("add NAME", "Accept an issuer's tokens, to which strake account grant can then give roles", func(cmd *cobra.Command, a accounts, args []string) (err error) {
		issuer.Name = args[0]
		if err := issuer.Check(); err != nil {
			return err
		}
		if cmd.Flags().Changed("jwks-file") {
			issuer.Keys, err = readKeys(keysFile)
		} else {
			issuer, err = issuer.Discover(cmd.Context())
		}
		if err != nil {
			return fmt.Errorf("getting the issuer's keys: %w", err)
		}
		if err := a.trust(cmd.Context(), issuer); err != nil {
			return err
		}
		return listIssuers(cmd, a, nil)
	})
	cmd.Long = cmd.Short + `.

The issuer's keys are fetched now, and stored in the cluster. Front-ends fetch them again every ten minutes,
and when they meet a token that no known key has signed. With --jwks-file nothing is ever fetched:
to replace the keys, add the issuer again.`
	flags := cmd.Flags()
	flags.StringVar(&issuer.URL, "url", "", "the issuer, as its tokens name it in iss")
	flags.StringVar(&issuer.Audience, "audience", oidc.DefaultAudience, "what its tokens must have in aud")
	flags.StringVar(&keysFile, "jwks-file", "", "a `file` with its keys, as a JSON Web Key Set")
	_ = cmd.MarkFlagRequired("url") // It fails only for a flag that does not exist.
	return cmd
}

func (a accounts) trust(ctx context.Context, issuer oidc.Issuer) error {
	err := a.Trust(ctx, issuer)
	if err == nil {
		account.Spread(ctx, frontendsOf(a.client)) // They drop any keys that have been replaced.
	}
	return err
}

func readKeys(path string) (string, error) {
	document, err := disk.ReadText(path)
	if err != nil {
		return "", err
	}
	keys, err := oidc.PublicKeys(document)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

type issuerReport struct {
	Name     string `json:"name"`
	URL      string `json:"url"`
	Audience string `json:"audience"`
	KeysURL  string `json:"jwks_uri,omitempty"`
}

func listIssuers(cmd *cobra.Command, a accounts, _ []string) error {
	s, err := account.Load(cmd.Context(), a.Executor, account.Snapshot{})
	if err != nil {
		return err
	}
	issuers := []issuerReport{}
	for _, i := range s.Issuers() {
		issuers = append(issuers, issuerReport{i.Name, i.URL, i.Audience, i.KeysURL})
	}
	return show(cmd, map[string]any{"issuers": issuers}, func(w io.Writer) {
		fmt.Fprintln(w, "ISSUER\tURL\tAUDIENCE\tKEYS FROM")
		for _, i := range issuers {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", i.Name, i.URL, i.Audience, cmp.Or(i.KeysURL, "a file"))
		}
	})
}

func removeIssuer(cmd *cobra.Command, a accounts, args []string) error {
	if err := a.Distrust(cmd.Context(), args[0]); err != nil {
		return err
	}
	return report(cmd, map[string]string{"removed": args[0]}, "Removed %s, and the grants to its subjects.", args[0])
}
