package lint

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"strake/test/known"
	"strake/test/must"
)

var knownIssuesSection = regexp.MustCompile(`(?s)\n## Known issues\n.*?\n## `)

// testSources returns the text of every test file.
func testSources(t *testing.T) string {
	var text strings.Builder
	for _, root := range []string{"internal", "test"} {
		must.Succeed(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, "_test.go") {
				text.Write(must.Get(fs.ReadFile(repository, path)))
			}
			return err
		}))
	}
	return text.String()
}

var bugMark = regexp.MustCompile(`known\.Bug\([\w.]+, "([\w-]+)"`)

func TestEveryIntermittentTestHasAMark(t *testing.T) {
	sources := testSources(t)
	for test := range known.Intermittent {
		_, rest, _ := strings.Cut(sources, "\nfunc "+test+"(")
		body, _, _ := strings.Cut(rest, "\n}\n")
		if !bugMark.MatchString(body) {
			t.Errorf("test/known/intermittent.go lists %s, which is gone or has no mark: remove or rename the entry", test)
		}
	}
}

func TestOpenBugsAreBothTestedAndListed(t *testing.T) {
	marked := map[string]bool{}
	for _, match := range bugMark.FindAllStringSubmatch(testSources(t), -1) {
		marked[match[1]] = true
	}
	for _, script := range known.Scripts {
		marked[script.Bug()] = true
	}
	inReadme := knownIssuesSection.FindString(string(must.Get(fs.ReadFile(repository, "README.md"))))
	for name := range marked {
		if !strings.Contains(inReadme, "(docs/known-issues.md#"+name+")") {
			t.Errorf("a test is marked with %s, which is not among the README's known issues", name)
		}
	}
	issues := prose(repository, "docs/known-issues.md")
	for _, section := range regexp.MustCompile(`(?m)^### (.+)$`).FindAllStringSubmatch(issues, -1) {
		if !marked[section[1]] {
			t.Errorf("docs/known-issues.md lists %s, and no test is marked with it", section[1])
		}
		delete(marked, section[1])
	}
	for name := range marked {
		t.Errorf("a test is marked with %s, which is not in docs/known-issues.md", name)
	}
}

func TestEveryScriptOfABugIsRun(t *testing.T) {
	const folder = "test/known/scripts/"
	var listed []string
	for _, script := range known.Scripts {
		listed = append(listed, folder+script.Path)
	}
	slices.Sort(listed)
	// The name of a bug has a dash, and that of a Python module cannot.
	if found := must.Get(fs.Glob(repository, folder+"*/*-*.py")); !slices.Equal(found, listed) {
		t.Errorf("test/known/scripts.go lists %q, and there are %q", listed, found)
	}
}

func TestEveryBugIsInTheJournalsIndex(t *testing.T) {
	index := string(must.Get(os.ReadFile("../../journal/bugs/README.md")))
	for _, file := range must.Get(os.ReadDir("../../journal/bugs")) {
		if file.Name() != "README.md" && !strings.Contains(index, "]("+file.Name()+")") {
			t.Errorf("journal/bugs/README.md does not list %s", file.Name())
		}
	}
}
