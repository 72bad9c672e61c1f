package socket

import (
	"errors"
	"os"
	"syscall"
)

// Rounds lets a goroutine with much to do share the process with the readers of sockets. runtime.Gosched would not do:
// Go looks at its sockets only when it has nothing else to run, and a goroutine that has yielded counts as something.
// One goroutine may use it at a time.
type Rounds struct {
	out, in *os.File
	raw     syscall.RawConn
}

// NewRounds opens a pipe, which Close closes.
func NewRounds() (*Rounds, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	raw, _ := out.SyscallConn() // the file is open
	return &Rounds{out, in, raw}, nil
}

// Next returns once the goroutines that are ready, and those whose sockets are, have had a turn. In an idle process that is at once.
func (r *Rounds) Next() {
	var token [1]byte
	sent := false
	_ = r.raw.Read(func(fd uintptr) (done bool) { // it fails only after Close
		if sent {
			_, _ = syscall.Read(int(fd), token[:]) // the token is there
			return true
		}
		sent = true
		_, err := r.in.Write(token[:])
		return err != nil
	})
}

// Close ends any wait in Next.
func (r *Rounds) Close() error { return errors.Join(r.in.Close(), r.out.Close()) }
