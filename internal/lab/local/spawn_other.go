//go:build !linux

package local

import "os/exec"

// spawn leaves a node in its parent's process group: this system cannot end it
// with its parent, but the terminal's signals still reach it.
func spawn(command *exec.Cmd) error { return command.Start() }
