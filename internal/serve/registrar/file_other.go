//go:build !linux

package registrar

import (
	"io/fs"
	"time"
)

// changedAt is of no use here, since a reboot cannot be told either.
func changedAt(fs.FileInfo) time.Time { return time.Now() }
