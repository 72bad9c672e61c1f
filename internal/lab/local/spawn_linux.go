package local

import "syscall"

// childAttributes makes a node die with its parent, and miss the terminal's
// Ctrl-C, so that the parent can stop the nodes in order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
