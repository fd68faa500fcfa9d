package blob

import (
	"strings"
	"testing"
)

var testTags = []Tag{{"depot", "Leeds"}, {"year", "2020"}, {"odd name", ""}}

func TestTagConditions(t *testing.T) {
	for expression, want := range map[string]bool{
		`depot='Leeds'`:                                      true,
		`"depot" <> 'Leeds'`:                                 false,
		`year >= '2020' and year < '2021'`:                   true,
		`year > '2020' OR year <= '2019'`:                    false,
		`"odd name" = ''`:                                    true,
		`absent <> 'x'`:                                      false,
		`depot = 'Leeds' OR depot = 'York' AND year = '1'`:   true,
		`(depot = 'Leeds' OR depot = 'York') AND year = '1'`: false,
	} {
		filter, err := ParseTagCondition(expression)
		if err != nil || filter.Matches(testTags) != want {
			t.Errorf("%s: %v; want %t", expression, err, want)
		}
	}
}

func TestTagSearches(t *testing.T) {
	filter, err := ParseTagSearch(`@container = 'scans' AND "year" > '2019'`)
	if err != nil || filter.Container != "scans" || !filter.Matches(testTags) || filter.Mentions("depot") {
		t.Errorf("got %+v, %v", filter, err)
	}
	for _, expression := range []string{
		``, `a`, `a = b`, `a = 'b`, `a == 'b'`, `a = 'b' AND`, `a = 'b' c = 'd'`, `(a = 'b'`, `a = 'é'`,
		`a = 'b' OR a = 'c'`, `a <> 'b'`, `@container > 'a'`, `@container = 'a' AND @container = 'b'`,
		strings.Repeat("(", 100) + `a = 'b'` + strings.Repeat(")", 100),
		strings.Repeat("a", MaxTagNameBytes+1) + ` = 'b'`, `a = '` + strings.Repeat("b", MaxTagValueBytes+1) + `'`,
		strings.Join(strings.Split("abcdefghijk", ""), ` = '1' AND `) + ` = '1'`,
	} {
		if _, err := ParseTagSearch(expression); err == nil {
			t.Errorf("%s was accepted", expression)
		}
	}
}

func FuzzTagExpression(f *testing.F) {
	f.Add(`(a = 'b' OR "c d" <> '') AND year >= '2'`)
	f.Add(`@container='c' AND depot='Leeds'`)
	f.Fuzz(func(t *testing.T, expression string) {
		condition, conditionErr := ParseTagCondition(expression)
		search, searchErr := ParseTagSearch(expression)
		if conditionErr == nil && condition.Matches(nil) {
			t.Errorf("%q holds for a blob with no tags", expression)
		}
		if searchErr == nil && search.Container == "" && (conditionErr != nil || search.Matches(testTags) != condition.Matches(testTags)) {
			t.Errorf("%q means one thing in a search and another in a condition", expression)
		}
	})
}
