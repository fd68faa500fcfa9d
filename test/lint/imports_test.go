// Package lint checks the repository's own rules. The other folders of test/ check the running system.
package lint

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers lists the folders from the top down. A package may import from its own row and from the rows below.
var layers = [][]string{
	{"cmd/strake", "internal/cli"},
	{"internal/tools"},
	{"internal/local"},
	{"internal/node"},
	{"internal/admin"},
	{"internal/backup"},
	{"internal/migrate"},
	{"internal/fault"},
	{"internal/frontend"},
	{"internal/object"},
	{"internal/partition"},
	{"internal/stream"},
	{"internal/health"},
	{"internal/coordinator", "internal/membership"},
	{"internal/rpc", "internal/disk", "internal/wire", "internal/compress", "internal/certs", "internal/secret", "internal/tomlfile", "internal/oidc"},
	{"internal/socket", "internal/buffer"},
	{"internal/admission"},
	{"internal/accesslog", "internal/traffic", "internal/loop", "internal/host"},
	{"internal/experiment"},
	{"internal/wait", "internal/names", "internal/prefetch", "internal/flatmap", "internal/invariant", "internal/clock", "internal/retry", "internal/limits", "internal/format", "internal/base", "internal/trace"},
}

func TestImportsPointDown(t *testing.T) {
	depth := func(pkg string) int {
		if strings.HasPrefix(pkg+"/", "strake/test/") {
			return -1
		}
		row := slices.IndexFunc(layers, func(folders []string) bool {
			return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", "strake/"+folder+"/") })
		})
		if row < 0 {
			t.Fatalf("%s is in none of the layers", pkg)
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
