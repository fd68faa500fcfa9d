// Package slow has the tests that are timed, or take minutes or gigabytes, and so would make their
// neighbours fail. They have the build tag "slow", and make test-slow runs them.
package slow
