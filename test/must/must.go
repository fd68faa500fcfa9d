// Package must ends a test when a step that only sets it up fails.
package must

import "testing"

// Get returns a call's result, or panics with its error. Any goroutine may call it.
func Get[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// Succeed fails the test at once if there is an error.
func Succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
