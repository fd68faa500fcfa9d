package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"strake/test/must"
)

// TestFormatsHaveTheVersionsThatAreDocumented checks each link of the form [`constant`](file.go) 2.
func TestFormatsHaveTheVersionsThatAreDocumented(t *testing.T) {
	links := regexp.MustCompile("\\[`(\\w+)`\\]\\((\\S+\\.go)\\) (\\d+) \\|").FindAllStringSubmatch(string(must.Get(os.ReadFile("../../docs/reference/formats.md"))), -1)
	if len(links) == 0 {
		t.Fatal("the document names no version")
	}
	for _, link := range links {
		name, file, version := link[1], link[2], link[3]
		source, err := os.ReadFile("../../docs/reference/" + file)
		if err != nil || !regexp.MustCompile(`\b`+name+`\b[\w ,]*= `+version+`\b`).Match(source) {
			t.Errorf("docs/reference/formats.md says that %s in %s is %s, and it is not", name, file, version)
		}
	}
}

func TestNoMethodHasTheNumberOfAnotherOrOfARetiredOne(t *testing.T) {
	number, declaration := regexp.MustCompile(`0x[0-9a-f]{4}`), regexp.MustCompile(`\bID: +(0x[0-9a-f]{4})\b`)
	users := map[string]string{}
	for _, retired := range number.FindAll(regexp.MustCompile(`(?m)^\| methods \|.*`).Find(must.Get(os.ReadFile("../../docs/reference/formats.md"))), -1) {
		users[string(retired)] = "a retired method"
	}
	if len(users) == 0 {
		t.Fatal("docs/reference/formats.md lists no retired method")
	}
	must.Succeed(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, match := range declaration.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
			if other, taken := users[match[1]]; taken {
				t.Errorf("%s gives a method the number %s, which is that of %s", path, match[1], other)
			}
			users[match[1]] = "one in " + path
		}
		return nil
	}))
}
