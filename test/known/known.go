// Package known marks the tests of bugs that are still open, which the README lists under "Known issues".
//
// Such a test asserts the correct behaviour, and runs like any other. It hands Bug the one symptom that
// the bug is known to have, and fails as usual on anything else.
package known

import (
	"os"
	"testing"
)

// StrictVariable, if it is set in the environment, makes every open bug fail its test.
const StrictVariable = "STRAKE_FAIL_ON_KNOWN_BUGS"

// Bug excuses the symptom of the bug that journal/bugs/NAME.md describes. A nil symptom means that it did not show.
// That is no failure, since some bugs show in only some runs.
func Bug(t testing.TB, name string, symptom error) {
	t.Helper()
	switch {
	case symptom == nil:
		t.Logf("KNOWN BUG %s did not show: if it has been fixed, take this mark off its test", name)
	case os.Getenv(StrictVariable) != "":
		t.Errorf("KNOWN BUG %s: %v", name, symptom)
	default:
		t.Logf("KNOWN BUG %s failed, as expected: %v", name, symptom)
	}
}
