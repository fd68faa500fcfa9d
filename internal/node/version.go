package node

import (
	"runtime/debug"
)

// Version names this build, by the commit that it was made from.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
