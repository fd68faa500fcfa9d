package lint

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"strake/test/must"
)

// retired maps a pattern for a word that the code and the manual no longer use to what they say instead.
// Names that users see keep their spelling, so strings, code spans and links are not searched.
var retired = map[string]string{
	`acquaintances?`:         "node record",
	`ailments?`:              "failover reason",
	`barren`:                 "known-empty interval",
	`census(es)?`:            "node list, or liveness scan",
	`chores?`:                "pending command",
	`climate`:                "cluster conditions",
	`convoys?`:               "batch",
	`deput(y|ies)`:           "fallback",
	`detours?`:               "forwarding route",
	`doubtful`:               "unconfirmed",
	`duty|duties`:            "administrative state",
	`excus(e|es|ed|able)`:    "postponed failover",
	`floors?`:                "minimum version, recovery base or baseline",
	`forfeit(s|ed)?`:         "truncate",
	`hearsay`:                "location hint",
	`hemmed`:                 "partially partitioned",
	`limp(s|ed|ing)?`:        "fail-slow",
	`loans?`:                 "grant",
	`lobby`:                  "unauthenticated connections",
	`office`:                 "leader state",
	`patience`:               "timeout",
	`premises?`:              "precondition",
	`rosters?`:               "membership",
	`scout(s|ing)?`:          "link probe",
	`seats?`:                 "member",
	`shun(s|ned)?`:           "eject",
	`strangers?`:             "anonymous caller, or unknown node",
	`swamp(s|ed)?`:           "overloaded",
	`unexplained`:            "orphaned",
	`upkeep`:                 "maintenance",
	`vouch(es|ed|ers?|ing)?`: "confirm",
	`wardens?`:               "quota enforcer",
	`(un)?witness(es|ed)?`:   "clock peer, observer or counterexample",
}

var (
	word = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)

	// verbatim matches code spans, link targets, indented examples, and names with a dash, a dot or a slash in them.
	verbatim = regexp.MustCompile("`[^`]*`|\\]\\([^)]*\\)|(?m)^    .*|\\w+([-./]\\w+)+")
)

func TestNoRetiredTermIsUsed(t *testing.T) {
	patterns := map[*regexp.Regexp]string{}
	var alternatives []string
	for pattern, instead := range retired {
		patterns[regexp.MustCompile(`^(`+pattern+`)$`)] = instead
		alternatives = append(alternatives, pattern)
	}
	isRetired := regexp.MustCompile(`^(` + strings.Join(alternatives, "|") + `)$`)
	check := func(path, text string) {
		for _, used := range word.FindAllString(text, -1) {
			if !isRetired.MatchString(strings.ToLower(used)) {
				continue
			}
			for pattern, instead := range patterns {
				if pattern.MatchString(strings.ToLower(used)) {
					t.Errorf("%s says %q; use %s", path, used, instead)
				}
			}
		}
	}
	for _, root := range []string{"internal", "cmd", "docs", "README.md", "SECURITY.md", "CONTRIBUTING.md"} {
		must.Succeed(t, filepath.WalkDir(filepath.Join("../..", root), func(path string, _ fs.DirEntry, err error) error {
			switch {
			case err != nil || strings.HasSuffix(path, "_test.go"):
			case strings.Contains(path, "format6"): // These keep the words of the format that they speak, until they are deleted.
			case strings.HasSuffix(path, ".go"):
				check(path, namesAndComments(must.Get(os.ReadFile(path))))
			case strings.HasSuffix(path, ".md"):
				check(path, verbatim.ReplaceAllString(string(must.Get(os.ReadFile(path))), " "))
			}
			return err
		}))
	}
}

func namesAndComments(source []byte) string {
	var s scanner.Scanner
	s.Init(token.NewFileSet().AddFile("", -1, len(source)), source, nil, scanner.ScanComments)
	var text strings.Builder
	for {
		switch _, kind, literal := s.Scan(); kind {
		case token.EOF:
			return text.String()
		case token.IDENT:
			text.WriteString(strings.TrimPrefix(literal, "Floor") + " ") // That alone is package math's.
		case token.COMMENT:
			text.WriteString(verbatim.ReplaceAllString(literal, " ") + " ")
		}
	}
}
