package host

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

func TestPagesAreReleasedUnlessTheyHaveBeenChanged(t *testing.T) {
	path, content := filepath.Join(must.Get(filepath.EvalSymlinks(t.TempDir())), "a program"), bytes.Repeat([]byte{1}, 1<<20)
	must.Succeed(t, os.WriteFile(path, content, 0o600))
	file := must.Get(os.Open(path))
	defer file.Close()
	for _, changed := range []bool{false, true} {
		pages, want := must.Get(unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)), bytes.Clone(content)
		if changed {
			pages[7], want[7] = 2, 2
		}
		must.Succeed(t, unix.Mprotect(pages, unix.PROT_READ))
		before := bytes.Equal(pages, want)
		releasePages(path)
		if resident := mappingsOf(path)[0].kib["Rss:"]; (resident > 0) != changed || !before || !bytes.Equal(pages, want) {
			t.Errorf("changed: %t; %d KiB are resident, and the byte is %d", changed, resident, pages[7])
		}
		must.Succeed(t, unix.Munmap(pages))
	}
	ReleaseProgramPages() // The process lives on.
}
