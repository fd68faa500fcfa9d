package known

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recorder struct {
	testing.TB
	said   string
	failed bool
}

func (r *recorder) Logf(format string, args ...any) { r.said = fmt.Sprintf(format, args...) }

func (r *recorder) Errorf(format string, args ...any) {
	r.Logf(format, args...)
	r.failed = true
}

func TestBug(t *testing.T) {
	t.Setenv(ReportVariable, "")
	symptom := errors.New("it hung")
	for name, tc := range map[string]struct {
		strict  string
		symptom error
		says    string
		fails   bool
	}{
		"excused":           {"", symptom, "as expected: it hung", false},
		"in earnest":        {"1", symptom, "it hung", true},
		"absent":            {"", nil, "did not show", false},
		"absent in earnest": {"1", nil, "did not show", false},
	} {
		t.Setenv(StrictVariable, tc.strict)
		r := &recorder{TB: t}
		if Bug(r, "hang", tc.symptom); r.failed != tc.fails || !strings.Contains(r.said, tc.says) {
			t.Errorf("%s: it said %q, and failed: %t", name, r.said, r.failed)
		}
	}
}
