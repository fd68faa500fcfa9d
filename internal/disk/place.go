package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// Place is the path that dir has, or would have, within its own file system. It stays the same if the
// directory is emptied or another disk is mounted in place of its own, and changes if none is. It is
// empty if the system does not say what is mounted.
func Place(dir string) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return placeAmong(string(mounts), resolve(dir))
}

// resolve follows the links in as much of path as exists.
func resolve(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working directory, and then no mount matches.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// placeAmong goes by the deepest mount above path, and by the later of two at one point.
func placeAmong(mountinfo, path string) (place string) {
	const rootField, pointField = 3, 4
	deepest := 0
	for line := range strings.Lines(mountinfo) {
		fields := strings.Fields(line)
		if len(fields) <= pointField {
			continue
		}
		point := mountEscapes.Replace(fields[pointField])
		if rest, err := filepath.Rel(point, path); err == nil && filepath.IsLocal(rest) && len(point) >= deepest {
			deepest, place = len(point), filepath.Join(mountEscapes.Replace(fields[rootField]), rest)
		}
	}
	return place
}
