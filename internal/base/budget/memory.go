package budget

import (
	"math"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// assumedBytes stands in where the system does not say how much memory it has.
	assumedBytes = 2 << 30
	// runtimeShare leaves room for what Go does not count: the binary and the kernel's socket buffers.
	runtimeShare = 0.9
	// binaryBytes is about what is resident of the binary, with what the heap overshoots its limit by.
	binaryBytes = 48 << 20
)

// MemoryBytes is the memory that this process may use: GOMEMLIMIT if that is set, and otherwise
// most of the cgroup's limit or of the machine's memory, whichever is less.
var MemoryBytes = sync.OnceValue(func() int {
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		return int(min(limit, math.MaxInt))
	}
	total, err := memlimit.FromSystem()
	if err != nil {
		total = assumedBytes
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int(min(uint64(runtimeShare*float64(total)), math.MaxInt))
})

// LimitRuntime has the collector keep the whole process within MemoryBytes, garbage and binary included.
func LimitRuntime() { debug.SetMemoryLimit(int64(MemoryBytes() - min(binaryBytes, MemoryBytes()/8))) }
