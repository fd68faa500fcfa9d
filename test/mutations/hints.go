package main

import (
	"bytes"
	_ "embed"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// hints has a line for some mutations, with a test that has noticed it. That test is tried first, since its
// package's others may take minutes. A line that is out of date costs only time.
//
//go:embed hints.txt
var hints string

// hint is empty if m has none.
func (m mutation) hint() string {
	_, rest, _ := strings.Cut("\n"+hints, "\n"+m.what+": ")
	test, _, _ := strings.Cut(rest, "\n")
	return test
}

// packagesWith returns those that have a test of that name.
func packagesWith(test string) (packages []string, err error) {
	for _, root := range []string{"internal", "test"} {
		err = filepath.WalkDir(root, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(file, "_test.go") {
				return err
			}
			source, err := os.ReadFile(file)
			if bytes.Contains(source, []byte("\nfunc "+test+"(")) {
				packages = append(packages, "./"+filepath.Dir(file))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return packages, nil
}
