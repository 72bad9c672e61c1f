package registrar

import (
	"io/fs"
	"syscall"
	"time"
)

// changedAt is a time that no copy or restore can set.
func changedAt(info fs.FileInfo) time.Time {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return time.Unix(stat.Ctim.Unix())
	}
	return time.Now()
}
