// Package host asks the operating system and Go's runtime for things that make a
// busy process cheaper, and says how long the process has to wait for processors.
//
// Invariants:
//  1. Where a request is refused, the process is merely slower.
//  2. Block and BlockOn give what the same system call would without them.
package host
