package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// KeepsNoJournal reports true only for ext4, and only if the kernel says so.
func (o osFS) KeepsNoJournal() bool {
	volume := Volume(o.root.Name())
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(volume), unix.Minor(volume)))
	if err != nil {
		return false
	}
	task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
	return err == nil && strings.TrimSpace(string(task)) == "<none>"
}
