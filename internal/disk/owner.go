package disk

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Owner is the user for whom root makes files. The zero value stands for the process's own.
type Owner struct{ user, group uint32 }

// OwnerOf returns that of a directory. It is zero if there is no such directory, or if this process cannot give files away.
func OwnerOf(dir string) Owner {
	var info unix.Stat_t
	if os.Geteuid() != 0 || unix.Stat(dir, &info) != nil || info.Uid == 0 {
		return Owner{}
	}
	return Owner{info.Uid, info.Gid}
}

// take gives away only what lies in one of the owner's directories, since a link of that user's may have led root anywhere.
// It goes on if the file system has no owners, or does not let root change them.
func (o Owner) take(file *os.File) {
	if o == (Owner{}) {
		return
	}
	dir, err := os.OpenFile(filepath.Dir(file.Name()), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer dir.Close()
	var parent, listed, opened unix.Stat_t
	err = errors.Join(
		unix.Fstat(int(dir.Fd()), &parent), unix.Fstat(int(file.Fd()), &opened),
		unix.Fstatat(int(dir.Fd()), filepath.Base(file.Name()), &listed, unix.AT_SYMLINK_NOFOLLOW))
	if err == nil && parent.Uid == o.user && listed.Dev == opened.Dev && listed.Ino == opened.Ino {
		_ = file.Chown(int(o.user), int(o.group))
	}
}

func (o Owner) takeDir(path string) {
	if o == (Owner{}) {
		return
	}
	if dir, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0); err == nil {
		defer dir.Close()
		o.take(dir)
	}
}
