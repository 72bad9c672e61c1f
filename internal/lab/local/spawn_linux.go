package local

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawn makes a node die with its parent, and gives it a session of its own. It
// then misses the terminal's Ctrl-C, so the parent can stop the nodes in order;
// and Linux, which shares CPU out by session, treats it as a machine of its own
// instead of giving the whole cluster the share of one program.
func spawn(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	lastingThread() <- func() { started <- command.Start() }
	return <-started
}

// lastingThread runs jobs on a thread that never exits: the parent whose death kills a child is a thread, not a process.
var lastingThread = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})
