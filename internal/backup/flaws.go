package backup

import (
	"fmt"
	"slices"
	"strings"

	"strake/internal/object/catalog"
)

// flaw is a reason for which a backup may not have all of an account. The numbers are stored. Only backups from before format 8 have the first two.
type flaw uint8

const (
	renamesCrossed flaw = 0
	eventsCrossed  flaw = 1
	leftOut        flaw = 2
)

var flawFormats = [...]string{
	renamesCrossed: "may lack files of %s that were renamed while its snapshots were taken",
	eventsCrossed:  "may lack events of %s that were delivered while its snapshots were taken",
	leftOut:        "lacks %s, which a link to another site may have been filling while its snapshots were taken",
}

// addFlaw replaces any other flaw of the account.
func (m *manifest) addFlaw(account string, f flaw) {
	if !slices.Contains(m.Crossed, account) {
		m.Crossed = append(m.Crossed, account)
	}
	if m.Flaws == nil {
		m.Flaws = map[string]flaw{}
	}
	m.Flaws[account] = f
}

func (f flaw) concerns(account string, only Selection) bool {
	return only == Selection{} || only.Account == account && (f == leftOut || f == renamesCrossed && only.Service == catalog.Containers)
}

// doubt says what the backup may lack of a selection, or nothing if that is whole.
func (m *manifest) doubt(only Selection) string {
	var doubts []string
	for f, format := range flawFormats {
		accounts := slices.DeleteFunc(slices.Clone(m.Crossed), func(a string) bool { return m.Flaws[a] != flaw(f) || !flaw(f).concerns(a, only) })
		if len(accounts) > 0 {
			doubts = append(doubts, fmt.Sprintf(format, strings.Join(accounts, ", ")))
		}
	}
	return strings.Join(doubts, ", and ")
}
