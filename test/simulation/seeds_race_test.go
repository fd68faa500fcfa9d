//go:build race

package simulation

// The race detector makes a run about ten times as slow.
const defaultSeeds = 8
