package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"strake/internal/disk"
)

// directory is an absolute path.
type directory string

func openDirectory(path string) (Place, error) {
	if path == "" {
		return nil, errors.New("a directory or a container's URL is needed")
	}
	if first, _, _ := strings.Cut(path, "/"); strings.ContainsAny(first, `:\`) || strings.HasPrefix(path, "~") || strings.Contains(path, "sig=") {
		unsigned, _, _ := strings.Cut(path, "?")
		return nil, fmt.Errorf("%s would be taken for a directory under this one; give a full path, or a container's URL with its https://", unsigned)
	}
	absolute, err := filepath.Abs(path)
	return directory(absolute), err
}

func (d directory) Address() Address { return Address{Location: string(d)} }

func (d directory) String() string { return string(d) }

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// Put gives what root makes to the owner of the place. That is the nodes' user, who could otherwise no longer read it.
func (d directory) Put(_ context.Context, name string, content io.Reader) error {
	owner := disk.OwnerOf(string(d))
	if err := owner.MakeDirs(filepath.Dir(d.path(name))); err != nil {
		return err
	}
	return owner.WriteFile(d.path(name), content)
}

func (d directory) Open(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	if length == 0 {
		length = 1 << 62
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

func (d directory) List(_ context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(d)), folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				sizes[name] = info.Size()
			}
		}
		return unlessMissing(err)
	})
}

// Remove is durable, so that a manifest cannot come back after the files that it needs have gone.
func (d directory) Remove(_ context.Context, name string) error {
	dir := filepath.Dir(d.path(name))
	err := errors.Join(unlessMissing(os.Remove(d.path(name))), unlessMissing(disk.SyncDir(dir)))
	_ = os.Remove(dir) // It fails unless the folder is empty.
	return err
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
