package tomlfile

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"strake/test/must"
)

type sample struct {
	Format   int `toml:"format"`
	Accounts []struct {
		Name   string   `toml:"name"`
		Keys   []string `toml:"keys"`
		Tables []struct {
			Name string `toml:"name"`
		} `toml:"tables"`
	} `toml:"accounts"`
	Network struct {
		Host string `toml:"host"`
	} `toml:"network"`
}

const sampleText = `format = 1
network.host = 'H'

[[accounts]]
name = 'A'
tables = [{name = 'B'}, {"name" = 'C'}]

[[accounts]]
name = 'D'
keys = [
  'E',
  'F',
]

[[accounts.tables]]
name = 'G'
`

func read(t *testing.T, text string) (s sample, f File, err error) {
	path := filepath.Join(t.TempDir(), "typed.toml")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	f, err = Read(path, &s)
	return s, f, err
}

func TestAKeyInAnotherCaseIsRefusedWithItsLine(t *testing.T) {
	for _, at := range regexp.MustCompile(`[a-z]`).FindAllStringIndex(sampleText, -1) { // Only keys have small letters.
		text := sampleText[:at[0]] + strings.ToUpper(sampleText[at[0]:at[1]]) + sampleText[at[1]:]
		want := fmt.Sprintf("typed.toml:%d: unknown setting", 1+strings.Count(text[:at[0]], "\n"))
		if _, _, err := read(t, text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, and not %s", text, err, want)
		}
	}
}

func TestAPastedCharacterIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"format\u00a0= 1": `\u00a0`, "format =\u00a01": `\u00a0`, "\u00a0format = 1": `\u00a0`, "format = 1\u200b": `\u200b`, "network.host = ‘a’": `\u2018`,
		"format = 'é'": "takes no string",
	} {
		if _, _, err := read(t, "# É\n"+line); !strings.Contains(fmt.Sprint(err), "typed.toml:2: ") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", line, err)
		}
	}
}

func TestASettingIsFoundHoweverTheFileIsSpaced(t *testing.T) {
	want, _, err := read(t, sampleText)
	must.Succeed(t, err)
	for seed := range uint64(50) {
		random, text := rand.New(rand.NewPCG(seed, 0)), ""
		for line := range strings.Lines(sampleText) {
			text += []string{"", "\n", "# Name = 'x'\r\n", "\t "}[random.IntN(4)] + line
		}
		got, f, err := read(t, text)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d gives %+v, %v", seed, got, err)
		}
		for key, value := range map[string]string{".network.host": "'H'", ".accounts.0.tables.1.name": "'C'", ".accounts.1.keys.1": "'F'", ".accounts.1.tables.0.absent": "[[accounts.tables"} {
			if line := 1 + strings.Count(text[:strings.Index(text, value)], "\n"); f.Where(key) != fmt.Sprint(f.Path, ":", line) {
				t.Errorf("seed %d: %s is on line %d, and not at %s", seed, key, line, f.Where(key))
			}
		}
	}
}
