// Package contain keeps a panic to the request whose input caused it. Without that, a request that trips a bug in a parser
// would end its node, move, and end the next one.
//
// It is only for code that takes no lock and changes nothing that other requests share. After any other panic the node's state is
// unknown, and a crash is right.
package contain

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

var (
	log    atomic.Pointer[slog.Logger]
	panics atomic.Int64
)

// ReportTo has the process contain panics from now on, and log them. Until then, and after a call with nil, none is contained,
// so that a test or a fuzzer sees each one.
func ReportTo(logger *slog.Logger) { log.Store(logger) }

// Count is how many panics have been contained.
func Count() int64 { return panics.Load() }

// Panic must be deferred directly. If its caller panics, it calls fail, which sets the results with which that caller then returns.
func Panic(fail func()) {
	logger := log.Load()
	if logger == nil {
		return
	}
	value := recover()
	if value == nil {
		return
	}
	cause := fmt.Sprintf("%T", value) // a library's own message could quote a prompt
	if err, ok := value.(runtime.Error); ok {
		cause = err.Error()
	}
	panics.Add(1)
	logger.Error("a request met a bug in Ebbgate, and has failed: please report this", "panic", cause, "stack", string(debug.Stack()))
	fail()
}
