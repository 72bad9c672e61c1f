//go:build !linux

package clock

import (
	"os"
	"time"
)

// pipeAlarm is a pipe that a timer writes to.
type pipeAlarm struct{ *os.File }

func newAlarm(period time.Duration) (alarm, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	due := time.Now().Add(period)
	go func() {
		defer in.Close()
		for err := error(nil); err == nil; due = due.Add(period) {
			time.Sleep(time.Until(due))
			_, err = in.Write([]byte{0})
		}
	}()
	return pipeAlarm{out}, nil
}

func (p pipeAlarm) wait() bool {
	_, err := p.Read(make([]byte, 256))
	return err == nil
}
