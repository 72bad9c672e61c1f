package local

import "syscall"

// childAttributes makes a node die with its parent, and gives it a session of
// its own. It then misses the terminal's Ctrl-C, so the parent can stop the nodes
// in order; and Linux, which shares CPU out by session, treats it as a machine
// of its own instead of giving the whole cluster the share of one program.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}
