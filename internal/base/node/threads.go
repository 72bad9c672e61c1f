package node

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

const (
	// CPU use is sampled every lookS. A process gets all its threads as soon as it uses busyCores, and goes back to one
	// thread after calmLooks samples under half of that.
	busyCores = 0.2
	calmLooks = 10
	lookS     = 0.5
)

// SpareThreads runs Go code on one thread while the process has little to do, until ctx ends. With
// more, each goroutine that becomes ready wakes another thread, which mostly finds nothing.
func SpareThreads(ctx context.Context, clk clock.Clock) {
	most, chooser := runtime.GOMAXPROCS(0), threadChooser{}
	defer runtime.GOMAXPROCS(most)
	lastAt, lastUsed := time.Now(), CPUUsed()
	clk.Every(ctx, lookS*clk.Scale(), func() {
		at, used := time.Now(), CPUUsed()
		runtime.GOMAXPROCS(chooser.threads(float64(used-lastUsed)/float64(at.Sub(lastAt)), most)) // it stops the world only for a change
		lastAt, lastUsed = at, used
	})
}

// threadChooser chooses the number of threads. calmLeft is how many more calm samples it takes to go back to one.
type threadChooser struct{ calmLeft int }

func (t *threadChooser) threads(cores float64, most int) int {
	switch {
	case cores > busyCores:
		t.calmLeft = calmLooks
	case cores < busyCores/2 && t.calmLeft > 0:
		t.calmLeft--
	}
	if t.calmLeft > 0 {
		return most
	}
	return 1
}

// CPUUsed is the process's user and system time so far.
func CPUUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // its arguments are right
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
