package lint

import (
	"io/fs"
	"strings"
	"testing"

	"strake/test/must"
)

const (
	maxReadmeWords = 900
	maxManualWords = 25_000
)

// wordsIn counts the words of a page as wc -w does.
func wordsIn(page string) int {
	return len(strings.Fields(string(must.Get(fs.ReadFile(repository, page)))))
}

func TestTheReadmeIsShort(t *testing.T) {
	if words := wordsIn("README.md"); words > maxReadmeWords {
		t.Errorf("README.md has %d words, and may have %d", words, maxReadmeWords)
	}
}

func TestTheManualIsShort(t *testing.T) {
	words := 0
	for _, page := range pagesUnder(t, "docs") {
		if !strings.HasPrefix(page, "docs/reference/") {
			words += wordsIn(page)
		}
	}
	if words > maxManualWords {
		t.Errorf("the pages outside docs/reference have %d words, and may have %d; CONTRIBUTING.md says what belongs elsewhere", words, maxManualWords)
	}
}
