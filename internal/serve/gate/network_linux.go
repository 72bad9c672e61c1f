package gate

import "golang.org/x/sys/unix"

// networkID names this process's network namespace, or is 0 before Linux 5.14. Unlike its inode, it is not reused until a reboot.
func networkID() uint64 {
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
