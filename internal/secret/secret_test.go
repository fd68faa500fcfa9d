package secret

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFetch(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"key": "\ufeff hush\r\n", "blank": "\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, source := range []Source{"hush", "file:key", File(filepath.Join(dir, "key")), "command:echo  hush"} {
		if got, err := source.Fetch(dir); got != "hush" || err != nil {
			t.Errorf("%s gives %q, %v", source, got, err)
		}
	}
	for source, want := range map[Source]string{
		"file:absent":            "no such file",
		"file:blank":             "file:blank is empty",
		"command:":               "no program follows",
		"command:./absent":       "absent",
		"command:cat blank":      "is empty",
		"command:cat key absent": "cat failed with exit status 1: cat: ",
	} {
		if got, err := source.Fetch(dir); got != "" || err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s gives %q, %v", source, got, err)
		}
	}
}
