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

// The compiler drops a branch before it decides what to inline and to move to the heap only if its condition is a constant.
func TestEverySwitchIsAConstantInANormalBuild(t *testing.T) {
	question, asked := regexp.MustCompile(`(Built && )?[\w.]+\.On\(\)`), 0
	must.Succeed(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, match := range question.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
			if asked++; match[1] == "" {
				t.Errorf("%s: write experiment.Built && %s", path, match[0])
			}
		}
		return nil
	}))
	if asked == 0 {
		t.Error("no switch was found")
	}
}
