//go:build !linux

package clock

import (
	"os"
	"time"
)

// pipeAlarm is a pipe that a timer writes to.
type pipeAlarm struct{ *os.File }

func newAlarm(period time.Duration) (alarm, time.Time, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, time.Time{}, err
	}
	first := time.Now().Add(period)
	go func() {
		defer in.Close()
		for due, err := first, error(nil); err == nil; due = due.Add(period) {
			time.Sleep(time.Until(due))
			_, err = in.Write([]byte{0})
		}
	}()
	return pipeAlarm{out}, first, nil
}

func (p pipeAlarm) wait() int {
	rings, _ := p.Read(make([]byte, 4096)) // an error reads nothing
	return rings
}
