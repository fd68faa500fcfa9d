package cli

import (
	"io"
	"strings"
	"testing"

	"strake/internal/object/account"
)

func TestOnlyAWholeWordChoosesWhatBecomesOfAccess(t *testing.T) {
	for typed, want := range map[string]account.Choice{
		"keep\n": account.Keep, " Renew\r\n": account.Renew, "\nyes\nk\nrenew\n": account.Renew, "": account.AsBefore, "\ny\n": account.AsBefore,
	} {
		if got, err := askForChoice(t.Context(), strings.NewReader(typed), io.Discard); got != want || (err == errNoChoice) != (want == account.AsBefore) {
			t.Errorf("%q chooses %d: %v", typed, got, err)
		}
	}
}
