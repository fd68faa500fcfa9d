// Package test checks the repository's own rules. Its folders test the running system.
package test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// layers reads the table of folders in the architecture document, top row first.
func layers(t *testing.T) (rows [][]string) {
	text, err := os.ReadFile("../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "## The folders")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\|").FindAllStringSubmatch(section, -1) {
		rows = append(rows, strings.Split(row[1], "`, `"))
	}
	return rows
}

func TestImportsPointDown(t *testing.T) {
	rows := layers(t)
	depth := func(pkg string) int {
		if strings.HasPrefix(pkg+"/", "strake/test/") {
			return -1
		}
		row := slices.IndexFunc(rows, func(folders []string) bool {
			return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", "strake/"+folder+"/") })
		})
		if row < 0 {
			t.Fatalf("%s is in none of the folders that docs/architecture.md lists", pkg)
		}
		return row
	}
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "strake/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listing)) {
		packages := strings.Fields(line)
		own := depth(packages[0])
		for _, imported := range packages[1:] {
			if strings.HasPrefix(imported, "strake/") && depth(imported) < own {
				t.Errorf("%s imports %s, which lies above it", packages[0], imported)
			}
		}
	}
}
