package strain

import "runtime"

// busyShare of its threads' time leaves a process little to spare.
const busyShare = 0.85

// cpuMeter gives the CPU that a process has used between two readings.
type cpuMeter struct{ atS, usedS float64 }

func (c *cpuMeter) cores(nowS, usedS float64) float64 {
	cores := (usedS - c.usedS) / (nowS - c.atS)
	c.atS, c.usedS = nowS, usedS
	return cores
}

// ObserveCores takes the cores that the process has used since the last call.
func (m *Monitor) ObserveCores(cores float64) {
	m.threadsFull.Store(cores >= busyShare*float64(runtime.GOMAXPROCS(0)))
}

// Busy reports whether the process has next to no idle time, even if it keeps up with its sockets.
// Only the lag can show that where others take part of its cores.
func (m *Monitor) Busy() bool { return m.threadsFull.Load() || m.LagS() > usualLagS }
