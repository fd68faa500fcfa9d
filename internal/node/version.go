package node

import (
	"runtime/debug"
)

// release is set by the linker, in a build that is one.
var release string

// Version names this build: by its release, or else by the commit that it was made from.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
