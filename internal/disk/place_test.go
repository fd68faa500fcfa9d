package disk

import "testing"

func TestPlaceAmong(t *testing.T) {
	const root = "32 2 254:0 / / rw - ext4 /dev/vda rw\n"
	for name, tc := range map[string]struct{ mounts, path, want string }{
		"mounted":                  {root + "40 32 8:1 / /mnt/a rw - xfs /dev/sda1 rw\n", "/mnt/a/strake", "/strake"},
		"the mount point itself":   {root + "40 32 8:1 / /mnt/a rw - xfs /dev/sda1 rw\n", "/mnt/a", "/"},
		"not mounted":              {root, "/mnt/a/strake", "/mnt/a/strake"},
		"a bare point, bound":      {root + "40 32 254:0 /mnt/a /mnt/a rw - ext4 /dev/vda rw\n", "/mnt/a", "/mnt/a"},
		"a name that begins alike": {root + "40 32 8:1 / /mnt/a rw - xfs /dev/sda1 rw\n", "/mnt/ab", "/mnt/ab"},
		"one mount over another":   {root + "40 32 8:1 /x /mnt rw\n41 40 8:2 /y /mnt rw\n", "/mnt/a", "/y/a"},
		"a space":                  {root + `40 32 8:1 / /mnt/a\040b rw` + "\n", "/mnt/a b/strake", "/strake"},
		"the system does not say":  {"", "/mnt/a", ""},
	} {
		if _, got := placeAmong(tc.mounts, tc.path); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

// The volume holds the directory under the very path at which it is bound.
func TestAVolumeThatMirrorsItsPathIsToldFromItsMountPoint(t *testing.T) {
	const root = "32 2 254:0 / / rw - ext4 /dev/vda rw\n"
	for name, tc := range map[string]struct{ mounts, want string }{
		"mounted":             {root + "40 32 8:1 /srv/a /srv/a rw - xfs /dev/sda1 rw\n", "/srv/a"},
		"replaced":            {root + "40 32 8:2 /srv/a /srv/a rw - xfs /dev/sda2 rw\n", "/srv/a"},
		"not mounted":         {root, "/"},
		"a bare point, bound": {root + "40 32 254:0 /srv/a /srv/a rw - ext4 /dev/vda rw\n", "/"},
	} {
		if got, _ := placeAmong(tc.mounts, "/srv/a"); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}
