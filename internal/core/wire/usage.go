package wire

import "math"

// Usage is what a gate says of a run beside its answer. The zero value says nothing.
type Usage struct {
	// Joules is the run's share of its instance's energy above idle, since the gate last told any reader.
	Joules float32
	// Slowdown is the instance's step time over its profile's, and Running the requests that it has.
	Slowdown float32
	Running  uint16
}

// Add sums the energy, and keeps the worst of the rest. It ignores figures that are not numbers, as a peer could send.
func (u *Usage) Add(more Usage) {
	if sum := float64(more.Joules + more.Slowdown); math.IsNaN(sum) || math.IsInf(sum, 0) {
		return
	}
	u.Joules += more.Joules
	u.Slowdown, u.Running = max(u.Slowdown, more.Slowdown), max(u.Running, more.Running)
}
