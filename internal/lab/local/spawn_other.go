//go:build !linux

package local

import "syscall"

// childAttributes leaves a node in its parent's process group: this system
// cannot end it with its parent, but the terminal's signals still reach it.
func childAttributes() *syscall.SysProcAttr { return nil }
