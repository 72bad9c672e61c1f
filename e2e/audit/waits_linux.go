//go:build long

package audit

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/e2e/stall"
)

// watchWaits records how long the kernel kept each node's threads waiting for a core. A node that sleeps or is stopped is not waiting,
// so this tells a busy machine from a slow Ebbgate.
func (l *Local) watchWaits(ctx context.Context, r *run) {
	const periodS, noticeS = 0.25, 0.01
	threads := stall.Threads{}
	for fromS := r.nowS(); ctx.Err() == nil; r.sleep(periodS) {
		span := Span{fromS, r.nowS()}
		for _, nodes := range l.nodes {
			for _, n := range nodes {
				longest, _ := threads.Waited(fmt.Sprint("/proc/", n.pid.Load()))
				if waitedS := longest.Seconds() * r.clockScale; waitedS > noticeS {
					r.add(func(h *History) { h.Waits = append(h.Waits, Wait{span, n.role, n.index, waitedS}) })
				}
			}
		}
		fromS = span.ToS
	}
}
