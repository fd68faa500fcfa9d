// Package host asks the operating system and Go's runtime for things that make a
// busy process cheaper. Where one is refused, the process is merely slower.
package host
