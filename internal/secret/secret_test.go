package secret

import (
	"encoding/base64"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFetch(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"key": "\ufeff hush\r\n", "blank": "\n", "agent": "echo hush; sleep 2 >/dev/null &"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, source := range []Source{"hush", "file:key", File(filepath.Join(dir, "key")), "command:echo  hush", "command:sh agent"} {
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

func TestAMistypedSourceIsNoSecret(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "Token"), []byte("hush"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, source := range []Source{
		"File:a", "FILE:a", " file:a", "\u00a0file:a", "file :a", "fiel:a", "file：a", "file=a", "file;a", "file a", "file/etc/a", `"file:a"`, "Command:cat a", "cmd:cat a", "command cat a",
		"env:TOKEN", "https://vault.example.com/a", "/run/secrets/key1", "./a", "../a", "~/a", "Token", Source(filepath.Join(dir, "Token")), "$TOKEN", "${token}", "$(cat a)", "{{ token }}",
	} {
		if got, err := source.Fetch(dir); got != "" || err != errMistyped {
			t.Errorf("%q gives %q, %v", source, got, err)
		}
	}
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, 32)
	secrets := []string{"", "filed-away", "correct horse battery staple", "s3cr3t:x"}
	for range 2000 {
		random.Read(key)
		secrets = append(secrets, base64.StdEncoding.EncodeToString(key))
	}
	for _, secret := range secrets {
		if got, err := Source(secret).Fetch(dir); got != secret || err != nil {
			t.Errorf("%q gives %q, %v", secret, got, err)
		}
	}
}
