// Package cores shares a decision's independent parts among a process's cores.
package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Share is a numeric.Parallel. The caller works too, and waits only for calls that have begun, so busy cores cost it little.
func Share(count int, do func(at int)) {
	var claimed atomic.Int64
	var left sync.WaitGroup
	left.Add(count)
	work := func() {
		for at := int(claimed.Add(1)) - 1; at < count; at = int(claimed.Add(1)) - 1 {
			do(at)
			left.Done()
		}
	}
	for range min(runtime.GOMAXPROCS(0), count) - 1 {
		go work()
	}
	work()
	left.Wait()
}
