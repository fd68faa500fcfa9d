//go:build root

package place

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"strake/test/known"
	"strake/test/must"
)

func TestWhatRootPutsInAPlaceBelongsToItsOwner(t *testing.T) {
	const user, group = 990, 991
	for within, want := range map[string][2]uint32{".": {user, group}, "new": {0, uint32(os.Getegid())}} { // A place that root makes stays its own.
		dir := t.TempDir()
		must.Succeed(t, os.Chown(dir, user, group))
		dir = filepath.Join(dir, within)
		must.Succeed(t, must.Get(Open(Address{Location: dir})).Put(t.Context(), "files/a/b", strings.NewReader("bytes")))
		must.Succeed(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if owner := info.Sys().(*syscall.Stat_t); [2]uint32{owner.Uid, owner.Gid} != want || path != dir && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s belongs to %d:%d, with the mode %s", path, owner.Uid, owner.Gid, info.Mode())
			}
			return err
		}))
	}
}

func TestALinkInAPlaceGetsItsOwnerNothingElsewhere(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	must.Succeed(t, errors.Join(os.Chown(dir, 990, 990), os.Symlink(elsewhere, filepath.Join(dir, "files"))))
	must.Succeed(t, must.Get(Open(Address{Location: dir})).Put(t.Context(), "files/a/b", strings.NewReader("bytes")))
	for _, name := range []string{"a", "a/b"} {
		if owner := must.Get(os.Stat(filepath.Join(elsewhere, name))).Sys().(*syscall.Stat_t); owner.Uid != 0 {
			t.Errorf("%s belongs to %d", name, owner.Uid)
		}
	}
}

func TestWhatRootPutsInAPlaceOfAGroupCanBeReadByThat(t *testing.T) {
	const group, groupMayRead = 991, 0o040
	dir := t.TempDir()
	must.Succeed(t, errors.Join(os.Chown(dir, 0, group), os.Chmod(dir, 0o770|fs.ModeSetgid)))
	must.Succeed(t, must.Get(Open(Address{Location: dir})).Put(t.Context(), "a", strings.NewReader("bytes")))
	var symptom error
	if info := must.Get(os.Stat(filepath.Join(dir, "a"))); info.Sys().(*syscall.Stat_t).Gid != group || info.Mode()&groupMayRead == 0 {
		symptom = fmt.Errorf("the place's group cannot read the file, whose mode is %s", info.Mode())
	}
	known.Bug(t, "root-shuts-group-place", symptom)
}
