package gatelink

import (
	"sync"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// mostDialled leaves most of the process's files to its clients.
var mostDialled = sync.OnceValue(func() int {
	const filesEach = 4
	limit := syscall.Rlimit{Cur: filesEach * campus.MostDialled}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // without it, only the usual bound holds
	return int(min(limit.Cur/filesEach, campus.MostDialled))
})

// Keep names the gates whose links stay open while they are idle. Until it is called, all do.
func (c *Client) Keep(gates map[reach.Gate]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = gates
}

// closeSurplus is due each campus.SweepS. A link that it closes has not been handed out since the last sweep, and cannot be
// again, so no caller sees it break.
func (c *Client) closeSurplus() {
	var closing []*link
	c.mu.Lock()
	var dialled []campus.Dialled
	for gate, attempt := range c.dials {
		if c.kept == nil || c.kept[gate] || !attempt.linked() {
			continue
		}
		if attempt.link.busy() {
			attempt.idleSweeps = 0
		}
		dialled = append(dialled, campus.Dialled{Gate: gate, IdleS: float64(attempt.idleSweeps) * campus.SweepS})
		attempt.idleSweeps++
	}
	for _, surplus := range campus.Surplus(dialled, mostDialled()) {
		closing = append(closing, c.dials[surplus.Gate].link)
		delete(c.dials, surplus.Gate)
	}
	c.mu.Unlock()
	for _, l := range closing {
		l.close()
	}
}

func (d *dial) linked() bool {
	select {
	case <-d.done:
		return !d.failed()
	default:
		return false
	}
}

func (l *link) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.streams) > 0
}
