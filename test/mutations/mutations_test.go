package main

import "testing"

// The mutations are run seldom, so this says at once when a change to the code has outdated one.
func TestEveryMutationFitsTheCode(t *testing.T) {
	t.Chdir("../..")
	for _, m := range mutations {
		if _, err := m.writeOverlay(t.TempDir()); err != nil {
			t.Errorf("rule %d, %s: %v", m.rule, m.what, err)
		}
	}
}
