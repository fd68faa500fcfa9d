package disktest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"strake/internal/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func put(tree disk.FS, name string, content []byte) disk.File {
	file := must(tree.Create(name))
	must(file.WriteAt(content, 0))
	return file
}

func contents(tree disk.FS, name string) []byte {
	file := must(tree.Open(name))
	defer file.Close()
	return must(io.ReadAll(io.NewSectionReader(file, 0, 1<<20)))
}

// suite is what both implementations must do. Each case is given a mounted tree
// with a directory "d", and a way to mount the tree again.
var suite = map[string]func(t *testing.T, tree disk.FS, mount func() (disk.FS, error)){
	"writes leave holes of zeros and reads stop at the end": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		file := put(tree, "d/a", []byte("ab"))
		defer file.Close()
		must(file.WriteAt([]byte("z"), 5000))
		check(t, file.Writeback(0, 5001), file.Sync())
		want := slices.Concat([]byte("ab"), make([]byte, 4998), []byte("z"))
		if !bytes.Equal(contents(tree, "d/a"), want) {
			t.Error("wrong contents")
		}
		p := make([]byte, 2)
		if n, err := file.ReadAt(p, 5000); n != 1 || err != io.EOF {
			t.Errorf("a read past the end gave %d, %v", n, err)
		}
		if file.ReadCached(p, 5000) || file.ReadCached(p, 0) && string(p) != "ab" {
			t.Error("a cached read gave the wrong bytes")
		}
	},
	"direct reads see what was written, at any offset": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		want := make([]byte, 3*disk.PageBytes+100)
		must(rand.Read(want))
		file := put(tree, "d/a", want)
		defer file.Close()
		check(t, tree.Rename("d/a", "d/b"))
		var reads sync.WaitGroup
		for i := range 1000 { // More than may be in hand at once.
			offset, p := i*37%len(want), make([]byte, 1+i*53%9000)
			reads.Add(1)
			done := func(err error) {
				defer reads.Done()
				if past := offset+len(p) > len(want); past && err != io.EOF || !past && (err != nil || !bytes.Equal(p, want[offset:][:len(p)])) {
					t.Errorf("%d bytes at %d are wrong: %v", len(p), offset, err)
				}
			}
			if !file.ReadDirect(p, int64(offset), done) {
				_, err := file.ReadAt(p, int64(offset))
				done(err)
			}
		}
		reads.Wait()
	},
	"direct writes mix with others, at any offset": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		file, want := put(tree, "d/a", nil), make([]byte, 200_000)
		must(rand.Read(want))
		for offset, i := 0, 0; offset < len(want); i++ {
			p := want[offset:min(len(want), offset+[]int{2 * disk.PageBytes, 100, 3*disk.PageBytes + 7, disk.PageBytes}[i%4])]
			check(t, file.WriteDirect(p, int64(offset)))
			if offset += len(p); !bytes.Equal(contents(tree, "d/a"), want[:offset]) {
				t.Fatalf("wrong contents after %d bytes", offset)
			}
		}
		check(t, file.Sync(), file.Close())
	},
	"truncation forgets": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		file := put(tree, "d/a", []byte("abcd"))
		check(t, file.Truncate(2), file.Truncate(3), file.Close())
		if got := contents(tree, "d/a"); string(got) != "ab\x00" {
			t.Errorf("got %q", got)
		}
	},
	"names change and open files follow": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		kept := put(tree, "d/a", []byte("kept"))
		defer kept.Close()
		check(t, put(tree, "d/b", nil).Close(), put(tree, "d/c", nil).Close(), put(tree, "d/0", []byte("x")).Close())
		check(t, tree.Rename("d/a", "d/b"), tree.Remove("d/c"), tree.SyncDir("d"), tree.MakeDir("d"))
		must(kept.WriteAt([]byte("!"), 4))
		if got, want := must(tree.List("d")), []disk.Entry{{Name: "0", Size: 1}, {Name: "b", Size: 5}}; !slices.Equal(got, want) {
			t.Errorf("listed %v, want %v", got, want)
		}
	},
	"missing files are told apart": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		_, open := tree.Open("d/a")
		_, create := tree.Create("e/a")
		_, list := tree.List("e")
		_, size := tree.Size("d/a")
		for i, err := range []error{open, create, list, size, tree.Remove("d/a"), tree.Rename("d/a", "d/b")} {
			if !errors.Is(err, fs.ErrNotExist) || !disk.IsFault(err) {
				t.Errorf("call %d gave %v", i, err)
			}
		}
	},
	"synchronous writes are seen by readers": func(t *testing.T, tree disk.FS, _ func() (disk.FS, error)) {
		page := disk.AlignedBuffer(disk.PageBytes)
		for i, text := range []string{"old", "new"} {
			file := must(tree.OpenSynchronous("d/a"))
			copy(page, text)
			must(file.WriteAt(page, disk.PageBytes))
			check(t, file.Close())
			if got := contents(tree, "d/a"); !bytes.Equal(got[disk.PageBytes:], page) {
				t.Errorf("write %d is not there", i)
			}
		}
	},
	"one process at a time": func(t *testing.T, tree disk.FS, mount func() (disk.FS, error)) {
		if must(tree.FreeBytes()) <= 0 {
			t.Error("no free space")
		}
		if _, err := mount(); !errors.Is(err, disk.ErrInUse) {
			t.Errorf("a second mount gave %v", err)
		}
		check(t, put(tree, "d/a", []byte("a")).Close(), tree.Close())
		again := must(mount())
		defer again.Close()
		if string(contents(again, "d/a")) != "a" {
			t.Error("the file did not outlast the process")
		}
	},
}

func TestImplementations(t *testing.T) {
	for name, test := range suite {
		dir := filepath.Join(t.TempDir(), "not", "yet", "there")
		for kind, mount := range map[string]func() (disk.FS, error){
			"os":     func() (disk.FS, error) { return disk.OS(dir) },
			"memory": NewMemory(1).Mount,
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				tree := must(mount())
				defer tree.Close()
				check(t, tree.MakeDir("d"))
				test(t, tree, mount)
			})
		}
	}
}

func TestOneFileThatCannotBeLookedUpSpoilsNoListing(t *testing.T) {
	dir := t.TempDir()
	tree := must(disk.OS(dir))
	defer tree.Close()
	check(t, tree.MakeDir("d"), put(tree, "d/b", []byte("b")).Close(), os.Symlink("a", filepath.Join(dir, "d", "a"))) // It leads to itself.
	if got := must(tree.List("d")); len(got) != 2 || !disk.IsFault(got[0].Err) || got[1] != (disk.Entry{Name: "b", Size: 1}) {
		t.Errorf("listed %v", got)
	}
}
