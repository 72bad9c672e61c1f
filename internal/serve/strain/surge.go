package strain

import (
	"context"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/node"
)

// The mean lag takes about a second to rise. In that time a router that is offered twice its capacity falls a second behind,
// and clients of HTTP/1.1 open a connection for each request that waits. So once a sample is long, a router samples ten
// times as often, and goes by the newest sample. See journal/bearing-overload.md.
const (
	closePeriodS = 0.005
	// A surge begins when the lag has been above calmLagS for standingS and for standingSamples in a row. A pause of the
	// process makes one long sample, and a few more while the backlog drains.
	standingS       = 0.1
	standingSamples = 3
	// The process must also have used busyCores meanwhile. A lag that others on its host cause is left to the mean.
	busyCores = 0.25
	// A surge ends calmS after the lag last stood so, and close sampling calmS after the last long sample.
	calmS = 1.0
)

// surge is what the close samples say. Times are in this package's seconds.
type surge struct {
	// lagS is the newest sample, which ended at atS.
	lagS, atS float64
	// longSamples counts the latest ones in a row that were above calmLagS. The first of them ended at longFromS,
	// when the process had used cpuFromS.
	longSamples         int
	longFromS, cpuFromS float64
	// lastLongS is when the last long sample ended.
	lastLongS float64
	// untilS is when the surge ends. It is in the past if there is none.
	untilS float64
}

// next returns the state after a sample, and reports false once there is no more need for close samples.
func (s surge) next(nowS, lagS, cpuS float64) (surge, bool) {
	s.lagS, s.atS = lagS, nowS
	if lagS <= calmLagS {
		s.longSamples = 0
		return s, nowS-s.lastLongS < calmS
	}
	if s.longSamples == 0 {
		s.longFromS, s.cpuFromS = nowS, cpuS
	}
	s.longSamples, s.lastLongS = s.longSamples+1, nowS
	if stoodS := nowS - s.longFromS; s.longSamples >= standingSamples && stoodS >= standingS && cpuS-s.cpuFromS >= busyCores*stoodS {
		s.untilS = nowS + calmS
	}
	return s, true
}

func (s surge) stands() bool { return s.atS < s.untilS }

// presentLagS also counts the wait of a sample that is overdue, so that one long turn of the scheduler limits itself.
func (s surge) presentLagS(nowS float64) float64 { return max(s.lagS, nowS-s.atS-closePeriodS) }

// closeWatch takes the close samples.
type closeWatch struct {
	wanted, running atomic.Bool
	// surge is nil while none are taken.
	surge atomic.Pointer[surge]
}

// WatchSurges makes a monitor from Watch sample more often while the lag is long.
func (m *Monitor) WatchSurges() { m.closely.wanted.Store(true) }

// watchClosely samples until the lag has been short for calmS. It returns at once if that is under way already.
func (m *Monitor) watchClosely(ctx context.Context, firstLagS float64) {
	if !m.closely.wanted.Load() || m.closely.running.Swap(true) {
		return
	}
	defer m.closely.running.Store(false)
	defer m.closely.surge.Store(nil)
	rings, err := m.clock.Alarm(ctx, closePeriodS*m.stretch)
	if err != nil { // the process is out of files, and the mean lag still decides
		return
	}
	m.ObserveClosely(firstLagS, node.CPUUsed().Seconds())
	for lateS := range rings {
		if !m.ObserveClosely(lateS/m.stretch, node.CPUUsed().Seconds()) {
			return
		}
	}
}

// ObserveClosely takes a close sample that has just ended, with the CPU time that the process has used so far.
// It reports whether more are needed. Only one goroutine may call it.
func (m *Monitor) ObserveClosely(lagS, cpuS float64) (more bool) {
	var last surge
	if s := m.closely.surge.Load(); s != nil {
		last = *s
	}
	next, more := last.next(m.clock.NowS()/m.stretch, lagS, cpuS)
	if more {
		m.closely.surge.Store(&next)
	} else {
		m.closely.surge.Store(nil)
	}
	return more
}

// surging reports whether the lag has lately stood above what strains a node, though its mean may not show that yet.
func (m *Monitor) surging() bool {
	s := m.closely.surge.Load()
	return s != nil && s.stands()
}

// presentLagS is the lag at this moment. It is 0 while no close samples are taken.
func (m *Monitor) presentLagS() float64 {
	if s := m.closely.surge.Load(); s != nil {
		return s.presentLagS(m.clock.NowS() / m.stretch)
	}
	return 0
}

// OwnLagS is how long arrived data may have waited for this process, in site seconds. It is 0 for a lag that is usual.
func (m *Monitor) OwnLagS() float64 {
	if lagS := max(m.LagS(), m.presentLagS()); lagS > calmLagS {
		return lagS * m.stretch
	}
	return 0
}

// RefusedShare is the share of new work that the node should refuse now. It is 0 or less for none.
// The share grows with the lag, so that load settles instead of swinging.
func (m *Monitor) RefusedShare() float64 {
	lagS := m.state.Load().lastingLagS
	if m.surging() {
		lagS = max(lagS, m.presentLagS())
	}
	return (lagS - calmLagS) / (fullLagS - calmLagS)
}
