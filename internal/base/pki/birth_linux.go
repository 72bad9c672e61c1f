package pki

import "golang.org/x/sys/unix"

// birthNS is when a file was made, in Unix nanoseconds, or 0 if its file system does not say.
func birthNS(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
