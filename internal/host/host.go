// Package host asks the operating system and Go's runtime for things that make a
// busy process cheaper. Where one is refused, the process is merely slower. It also
// says how long the process has to wait for processors.
package host
