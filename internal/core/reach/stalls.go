package reach

import "maps"

// A gate whose host or network keeps stalling falls silent for a second or two at a time, and comes back. Moving its answers
// then runs them twice for nothing. Its packets come late well before that, so the gate knows in time to ask its routers
// for patience. If it dies while it stalls, its answers are late. See journal/a-stalling-gate.md.
const (
	// A gate stalls once packets were late on stallingShare of its links in use, and on leastStalling, within lossMemoryS.
	// Fewer could be the routers' own trouble.
	stallingShare, leastStalling = 0.2, 3
	// stallHoldsTicks outlast the pauses between one host's stalls.
	stallHoldsTicks = 150
	// A stalling gate says so on each busy link every stallPulseTicks.
	stallPulseTicks = 10
)

// Stalls finds whether a gate's own packets keep being held up. End tells its links apart. The zero value is ready.
type Stalls[End comparable] struct {
	// lateTicks has the tick at which each link last had a late packet.
	lateTicks         map[End]int
	ticks, untilTicks int
}

// Late says that a link has sent a packet again whose first copy then arrived.
func (s *Stalls[End]) Late(end End) {
	if s.lateTicks == nil {
		s.lateTicks = map[End]int{}
	}
	s.lateTicks[end] = s.ticks
}

// Tick takes the number of links that have streams. It is due each LinkTickS.
func (s *Stalls[End]) Tick(busy int) {
	s.ticks++
	maps.DeleteFunc(s.lateTicks, func(_ End, tick int) bool { return float64(s.ticks-tick)*LinkTickS > lossMemoryS })
	if late := len(s.lateTicks); late >= leastStalling && float64(late) >= stallingShare*float64(busy) {
		s.untilTicks = s.ticks + stallHoldsTicks
	}
}

// Stalling reports whether the gate should ask for patience.
func (s *Stalls[End]) Stalling() bool { return s.ticks < s.untilTicks }
