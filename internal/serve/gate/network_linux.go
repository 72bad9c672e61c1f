package gate

import "golang.org/x/sys/unix"

// networkID names this process's network namespace, or is 0 if that cannot be found.
// Before Linux 5.14 it is the namespace's inode, which a later namespace may reuse.
func networkID() uint64 {
	if cookie := networkCookie(); cookie != 0 {
		return cookie
	}
	var stat unix.Stat_t
	if unix.Stat("/proc/self/ns/net", &stat) != nil {
		return 0
	}
	return stat.Ino
}

func networkCookie() uint64 {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(socket) }() // it was never connected
	cookie, err := unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if err != nil {
		return 0
	}
	return cookie
}
