package reach

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// A link that owes bytes and sends none is given up, which fails every stream on it. Silence
// is counted on the awake clock, so that a node which was itself held up does not blame its peers.
const (
	// LinkTickS is the period of Liveness.Tick.
	LinkTickS = 0.1
	// A gate with nothing else to send pulses after gatePulseTicks, and at once when its router does.
	// A router does so before quietTicks of silence are up, so a live gate is never silent for that long.
	gatePulseTicks, routerPulseTicks, quietTicks = 2, 8, 3
	// A router gives up on a gate after 1.0 to 1.1 s. That leaves more than
	// half of fleet.RecoveryGapS to continue the answer elsewhere.
	gateSilentTicks = 10
	// SilenceS is the longest that this takes.
	SilenceS = (gateSilentTicks + 1) * LinkTickS
	// It gives up sooner once the silence has taken silenceShare of the time that an answer on the link can spare, but not before 0.6 s.
	silenceShare, leastSilentTicks = 0.4, 6
	// When several gates have failed together, those limits are 0.5 s and quietTicks. See SharedFailure.
	sharedSilentTicks = 5
	// A gate gives up on a router after 2 s. It cannot wait longer: if only what
	// the router sends is lost, this is how the router finds out.
	routerSilentTicks = 20
	// An end that is short of CPU doubles those times. More would break the recovery gap for a machine that stutters before it hangs.
	strainedFactor = 2
	// If both ends are, the shortage is likely to be everywhere, and moving answers would only add to it. The link is then given 15 s.
	starvedSilentTicks = 150
	// A peer's word that it is short of CPU holds for 3 s of hearing it.
	strainHoldsTicks = 30
)

// Traffic is what one end of a link has seen since its last tick.
type Traffic struct {
	// AwakeTicks is how much of a tick, or how many, this node could have heard in.
	AwakeTicks float64
	// Busy is set while the link has streams.
	Busy bool
	// NeedS is the most of the recovery gap that any of them needs for other things than this silence.
	NeedS float64
	// Asked is set if this end opened a stream and has heard nothing since.
	Asked                  bool
	Heard, Wrote           bool
	Strained, PeerStrained bool
}

// Liveness is one end's watch over a link. The zero value is a router's.
type Liveness struct {
	AtGate bool

	last                   Traffic
	silentTicks            float64
	muteTicks, strainTicks int
}

// PeerStrained reports whether the peer has lately said that it is short of CPU.
func (l *Liveness) PeerStrained() bool { return l.strainTicks > 0 }

// SilentS is how long the peer had been silent at the last tick.
func (l *Liveness) SilentS() float64 { return l.silentTicks * LinkTickS }

func (l *Liveness) silentFor(ticks float64) bool {
	return math.Round(l.silentTicks) >= math.Round(ticks)
}

func (l *Liveness) affordedTicks() float64 {
	return silenceShare * (fleet.RecoveryGapS - l.last.NeedS) / LinkTickS
}

// Tick advances the watch, and reports whether to pulse. That tells the peer that this end is alive, and whether it is strained.
// An idle link has no pulses: a site has routers times gates of them. All of a node's links share one SharedFailure.
func (l *Liveness) Tick(t Traffic, shared *SharedFailure) (pulse bool) {
	wasQuiet := l.silentFor(quietTicks)
	l.last = t
	l.silentTicks += t.AwakeTicks
	if t.Heard || !t.Busy && !t.Asked {
		l.silentTicks = 0
	}
	shared.note(t.Heard, wasQuiet, l.silentFor(quietTicks))
	if t.PeerStrained {
		l.strainTicks = strainHoldsTicks
	} else if l.silentTicks == 0 && l.PeerStrained() {
		l.strainTicks--
	}
	l.muteTicks++
	if t.Wrote || !t.Busy {
		l.muteTicks = 0
	}
	pulse = t.Strained && (t.Busy || t.Wrote) || l.pulseDue()
	if pulse {
		l.muteTicks = 0
	}
	return pulse
}

func (l *Liveness) pulseDue() bool {
	if l.AtGate {
		return l.muteTicks >= gatePulseTicks
	}
	// The gate gets two ticks to reply before its link could be given up.
	askFromTicks := numeric.Clamp(l.affordedTicks(), quietTicks, quietTicks+1) - 2
	return l.muteTicks >= routerPulseTicks || l.silentFor(askFromTicks) && !l.silentFor(quietTicks)
}

// Overdue reports whether to give the link up. It is due after the SharedFailure's tick.
func (l *Liveness) Overdue(shared *SharedFailure) bool {
	var limitTicks float64
	switch {
	case l.AtGate:
		limitTicks = routerSilentTicks
	case !shared.found:
		limitTicks = numeric.Clamp(l.affordedTicks(), leastSilentTicks, gateSilentTicks)
	case shared.wide:
		limitTicks = sharedSilentTicks
	default:
		limitTicks = numeric.Clamp(l.affordedTicks(), quietTicks, sharedSilentTicks)
	}
	if l.last.Strained && l.PeerStrained() {
		limitTicks = starvedSilentTicks
	} else if l.last.Strained || l.PeerStrained() {
		limitTicks *= strainedFactor
	}
	return l.silentFor(limitTicks)
}
