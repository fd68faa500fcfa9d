package host

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// ReleaseProgramPages takes the pages of the program's own file out of the process's resident memory. Those that it uses again come
// back from the kernel's cache. About 10 MiB do not, which the libraries of other roles and commands touched as they were initialized.
func ReleaseProgramPages() {
	if program, err := os.Readlink("/proc/self/exe"); err == nil {
		releasePages(program)
	}
}

// releasePages passes over a mapping that can be written, or has been, as by a dynamic linker or a debugger. Its changes would be lost.
func releasePages(file string) {
	for _, m := range mappingsOf(file) {
		if !m.writable && m.kib["Anonymous:"] == 0 && m.kib["Swap:"] == 0 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_DONTNEED)
		}
	}
}

// mapping is an entry of /proc/self/smaps.
type mapping struct {
	start, end uintptr
	writable   bool
	kib        map[string]int
}

func mappingsOf(file string) (all []mapping) {
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return nil
	}
	wanted := false
	for line := range strings.Lines(string(smaps)) {
		var start, end uintptr
		var word string
		var kib int
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &word); err == nil {
			wanted = strings.HasSuffix(line, " "+file+"\n")
			if wanted {
				all = append(all, mapping{start, end, strings.Contains(word, "w"), map[string]int{}})
			}
		} else if _, err := fmt.Sscan(line, &word, &kib); err == nil && wanted {
			all[len(all)-1].kib[word] = kib
		}
	}
	return all
}
