package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// Place says where the file system of dir is mounted, and the path that dir has, or would have, within it.
// It stays the same if the directory is emptied or another disk is mounted in place of its own, and changes
// if none is. It is empty if the system does not say what is mounted.
func Place(dir string) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	entry, place := placeAmong(string(mounts), Resolve(dir))
	return strings.TrimSpace(entry + " " + place)
}

// Resolve makes path absolute, and follows the links in as much of it as exists.
func Resolve(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working directory, and then no mount matches.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(Resolve(parent), filepath.Base(path))
	}
	return path
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// placeAmong goes by the deepest mount above path, and by the later of two at one point. Entry is the first point
// on the way to path at which that file system is mounted, so a directory that is bound onto itself does not count.
func placeAmong(mountinfo, path string) (entry, place string) {
	const deviceField, rootField, pointField = 2, 3, 4
	deepest, device, entries := 0, "", map[string]string{}
	for line := range strings.Lines(mountinfo) {
		fields := strings.Fields(line)
		if len(fields) <= pointField {
			continue
		}
		point := mountEscapes.Replace(fields[pointField])
		rest, err := filepath.Rel(point, path)
		if err != nil || !filepath.IsLocal(rest) {
			continue
		}
		if first, seen := entries[fields[deviceField]]; !seen || len(point) < len(first) {
			entries[fields[deviceField]] = point
		}
		if len(point) >= deepest {
			deepest, device, place = len(point), fields[deviceField], filepath.Join(mountEscapes.Replace(fields[rootField]), rest)
		}
	}
	return entries[device], place
}
