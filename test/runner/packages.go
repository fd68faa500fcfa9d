package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// goPackage is a package as go list describes it.
type goPackage struct {
	path string // From the module's directory, as in test/faults.

	ImportPath                string
	Module                    struct{ Path string }
	TestGoFiles, XTestGoFiles []string
	TestImports, XTestImports []string
}

func (p goPackage) hasTests() bool { return len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 }

// imports reports whether the package's tests import another.
func (p goPackage) imports(other string) bool {
	return slices.Contains(p.TestImports, other) || slices.Contains(p.XTestImports, other)
}

func (b build) flags() []string { return []string{fmt.Sprint("-race=", b.race), "-tags=" + b.tags} }

// listPackages takes no pattern to mean every package.
func listPackages(ctx context.Context, root string, b build, patterns []string) (packages []goPackage, err error) {
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	const fields = "-json=ImportPath,Module,TestGoFiles,XTestGoFiles,TestImports,XTestImports"
	listing, err := output(ctx, root, slices.Concat([]string{"go", "list", fields}, b.flags(), patterns)...)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(strings.NewReader(listing)); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			return nil, fmt.Errorf("reading the list of packages: %w", err)
		}
		p.path = strings.TrimPrefix(p.ImportPath, p.Module.Path+"/")
		packages = append(packages, p)
	}
	return packages, nil
}

// editedPackages returns the packages with a file that has changed since this branch left main, committed or not.
// Where there is no such branch, it goes by the last commit.
func editedPackages(ctx context.Context, root string) ([]string, error) {
	base, err := output(ctx, root, "git", "merge-base", "HEAD", "main")
	if err != nil {
		base = "HEAD"
	}
	changed, err := output(ctx, root, "git", "diff", "-z", "--name-only", "--no-renames", strings.TrimSpace(base))
	if err != nil {
		return nil, err
	}
	added, err := output(ctx, root, "git", "ls-files", "-z", "--others", "--exclude-standard")
	if err != nil {
		return nil, err
	}
	packages, err := listPackages(ctx, root, build{}, nil)
	if err != nil {
		return nil, err
	}
	return owners(strings.Split(changed+added, "\x00"), packages), nil
}

// owners returns the nearest package above each file, as patterns. The linter's tests read the manual.
func owners(files []string, packages []goPackage) (patterns []string) {
	for _, file := range files {
		if path.Ext(file) == ".md" {
			file = "test/lint/" + path.Base(file)
		}
		for dir := path.Dir(file); dir != "."; dir = path.Dir(dir) {
			if slices.ContainsFunc(packages, only(dir)) {
				patterns = append(patterns, "./"+dir)
				break
			}
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// output runs a command in dir. Its error includes all that the command printed.
func output(ctx context.Context, dir string, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.Dir, command.Stdout, command.Stderr = dir, &stdout, &stderr
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("%s %.80s: %w\n%s%s", filepath.Base(args[0]), strings.Join(args[1:], " "), err, &stdout, &stderr)
	}
	return stdout.String(), nil
}
