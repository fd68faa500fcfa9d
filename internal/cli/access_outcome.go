package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/replication"
)

// accessOutcome is what a command that has accepted a loss says of the accounts. It comes from their rows, and never
// from the operator's choice: that may have found nothing closed, or another command may have come first.
type accessOutcome struct {
	word string
	kept []string // The accounts that were not renewed, if others were.
}

const (
	accessUnchanged     = "unchanged"
	accessKept          = "kept"
	accessRenewed       = "renewed"
	accessPartlyRenewed = "partly-renewed"
	accessClosed        = "closed"
)

// MarshalText implements encoding.TextMarshaler.
func (o accessOutcome) MarshalText() ([]byte, error) { return []byte(o.word), nil }

func (o accessOutcome) explain() string {
	switch o.word {
	case accessUnchanged:
		return "Nothing has gone back, so access is unchanged."
	case accessKept:
		return "The accounts are open, with their access as it is stored."
	case accessRenewed:
		return "The accounts are open, with their access renewed: strake account keys NAME shows the new keys."
	case accessPartlyRenewed:
		return fmt.Sprintf("The accounts are open. These have their access as it is stored: %s. The others have new keys, which strake account keys NAME shows.", strings.Join(o.kept, ", "))
	}
	return "Some accounts are closed until their ranges are served. If strake status still says accounts-closed then, run strake account reopen."
}

// awaitReopened is for a decision whose loss this command has accepted.
func awaitReopened(cmd *cobra.Command, client *admin.Client, d account.Decision, timeout time.Duration) accessOutcome {
	s, open := client.AwaitReopened(cmd.Context(), d, timeout)
	if !open {
		return accessOutcome{word: accessClosed}
	}
	var names []string
	for _, a := range s.Accounts([]account.Account{{Name: client.Cluster.Account}}) {
		names = append(names, a.Name)
	}
	outcome := concludeReopening(cmd, client, s, d, names)
	if outcome.word == accessKept && d.Since < d.LeastVersion {
		outcome.word = accessUnchanged
	}
	return outcome
}

// concludeReopening is for accounts that are open again. It brings the cluster's description up to date too.
func concludeReopening(cmd *cobra.Command, client *admin.Client, s account.Snapshot, d account.Decision, names []string) accessOutcome {
	warnOfHeldRules(cmd, s)
	renewed, kept := s.SortByReopening(names, d)
	if own := client.Cluster.Account; slices.Contains(renewed, own) || slices.Contains(kept, own) && hasForgottenKeys(client) {
		recordOwnKeys(cmd, client)
	}
	switch {
	case len(renewed) == 0:
		return accessOutcome{word: accessKept}
	case len(kept) == 0:
		return accessOutcome{word: accessRenewed}
	}
	return accessOutcome{accessPartlyRenewed, kept}
}

// explainPromotedAccess goes by the keys, since another command may have promoted the site after the first snapshot.
func explainPromotedAccess(before, after account.Snapshot, name string, wasToRenew bool) string {
	configured := []account.Account{{Name: name}}
	old, _ := before.Find(name, configured)
	present, _ := after.Find(name, configured)
	isOld := func(key []byte) bool {
		return slices.ContainsFunc(old.Keys, func(other []byte) bool { return bytes.Equal(key, other) })
	}
	switch link := before.LinkOf(name); {
	case !wasToRenew && link.State() != replication.Promoted:
		return ""
	case after.Version == 0:
		return "The site has been promoted, but its access could not be read."
	case wasToRenew && !slices.ContainsFunc(present.Keys, isOld):
		return "Access has been renewed."
	}
	return "This site had been promoted already, so access stays as that left it."
}
