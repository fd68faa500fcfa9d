//go:build experiments

package experiment

// Built says whether switches can be turned on in this build.
const Built = true
