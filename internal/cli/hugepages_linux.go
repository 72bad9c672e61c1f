package cli

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks that the heap's next bytes be in huge pages. Go has no setting for that, and most systems give them
// only on request. So this marks one large allocation and frees it untouched, and the heap then grows into the same addresses.
func preferHugePages(bytes uint64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	halfOfMemory := uint64(system.Totalram) * uint64(system.Unit) / 2            //nolint:unconvert // its type differs by architecture
	_ = unix.Madvise(make([]byte, min(bytes, halfOfMemory)), unix.MADV_HUGEPAGE) // without them it is only slower
	runtime.GC()
}
