package cli

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/backup"
	"strake/test/must"
)

func TestAFileOfAccountKeys(t *testing.T) {
	key := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("secret", 10)))
	for text, want := range map[string]string{
		"\ufeff# Ours\r\n\r\nacme\tKEY  KEY # both\r\nother KEY": "acme:2 other:1",

		"":                   "has no key",
		"# acme KEY\r\n":     "has no key",
		"acme":               "keys:1: want",
		"KEY acme":           "keys:1: want",
		"acme,KEY":           "keys:1: want",
		"acme KEY KEY KEY":   "keys:1: want",
		"account key1 key2":  "keys:1: key1 of account is not",
		"acme KEY KEY!":      "keys:1: key2 of acme is not",
		"acme KEY\nacme KEY": "keys:2: acme is listed twice",
	} {
		path := filepath.Join(t.TempDir(), "keys")
		must.Succeed(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "KEY", key)), 0o600))
		accounts, err := readAccountKeys(path)
		got := fmt.Sprint(err)
		for _, a := range accounts {
			got += fmt.Sprintf(" %s:%d", a.Name, len(a.Keys))
		}
		if !strings.Contains(got, want) || strings.Contains(got, key) {
			t.Errorf("%q: got %q, want %q in it", text, got, want)
		}
	}
}

func TestARestoreOfOneContainerAdvisesReinstatingOnlyThat(t *testing.T) {
	only := must.Get(selection("acme", "", "logs", "logs2"))
	if said := describeNextSteps(backup.Restored{}, only); !strings.Contains(said, " --account acme --container logs --as logs2,") {
		t.Error(said)
	}
}
