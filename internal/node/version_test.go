package node

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"strake/internal/format"
	"strake/test/must"
)

func TestTheDocumentsNameThisVersionAndItsFormat(t *testing.T) {
	if first := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(must.Get(os.ReadFile("../../CHANGELOG.md"))); string(first[1]) != Version() {
		t.Errorf("the changelog begins with %s, and this is %s", first[1], Version())
	}
	row := fmt.Sprintf("\n| %s | %d |", Version(), format.Newest)
	if !strings.Contains(string(must.Get(os.ReadFile("../../docs/operations/upgrade.md"))), row) {
		t.Errorf("the table of releases lacks %q", row)
	}
}
