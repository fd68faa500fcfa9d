// Package host asks the operating system for things that make a busy Go process
// cheaper. All of it is advice: where it is refused, the process is merely slower.
package host
