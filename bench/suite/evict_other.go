//go:build !linux

package main

import "os"

// evictPages has no portable form, so elsewhere the page cache serves the reads.
func evictPages(*os.File) {}
