package node

// version names this release. The Makefile reads it for the packages, and a test compares it with the changelog's first heading.
const version = "0.10.0"

// Version names this build's release.
func Version() string { return version }
