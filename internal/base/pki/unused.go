package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// unusedFile lies beside a new authority until a site first starts under it. The file holds its own inode number and
// creation time, and the host's boot id. So neither a copy nor a disk image that is booted again passes for the original.
const unusedFile = "ca.unused"

func markUnused(dir string) error {
	path := filepath.Join(dir, unusedFile)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString(stampOf(path))
	return errors.Join(err, file.Close())
}

// ClaimFirstUse reports whether the authority in dir is certain never to have had a site. It does so at most once,
// and only in the directory where the authority was made, which it must be able to write to.
func ClaimFirstUse(dir string) bool {
	path := filepath.Join(dir, unusedFile)
	stamp, err := os.ReadFile(path)
	return err == nil && string(stamp) == stampOf(path) && os.Remove(path) == nil
}

func stampOf(path string) string {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status)                           // A file that has gone cannot be removed either.
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has one.
	return fmt.Sprintln(status.Ino, birthNS(path), string(boot))
}
