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
	// An answer leaves sooner once the silence has taken silenceShare of the time that it can spare, but not before 0.6 s.
	silenceShare, leastSilentTicks = 0.4, 6
	// When several gates have failed together it gives up after 0.5 s, and an answer that cannot wait leaves after quietTicks.
	// See SharedFailure.
	sharedSilentTicks = 5
	// A gate gives up on a router after 2 s. It cannot wait longer: if only what
	// the router sends is lost, this is how the router finds out.
	routerSilentTicks = 20
	// An end that is short of CPU doubles those times. More would break the recovery gap for a machine that stutters before it hangs.
	strainedFactor = 2
	// If both ends are, the shortage may be everywhere, and moving answers would only add to it. The link is then given up to 15 s:
	// all of that if another is silent too, and otherwise survivedFactor times the longest silence that any has lately come back from.
	starvedSilentTicks, survivedFactor = 150, 8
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
	// GateStalls is set while the gate's Stalls say so, and at a router for a while after the gate has.
	GateStalls bool
}

// Liveness is one end's watch over a link. The zero value is a router's.
type Liveness struct {
	AtGate bool

	last                   Traffic
	silentTicks            float64
	muteTicks, strainTicks int
	// toldTicks counts down at a gate, from when it last said that it stalls.
	toldTicks int
}

// PeerStrained reports whether the peer has lately said that it is short of CPU.
func (l *Liveness) PeerStrained() bool { return l.strainTicks > 0 }

// SilentS is how long the peer had been silent at the last tick.
func (l *Liveness) SilentS() float64 { return l.silentTicks * LinkTickS }

func (l *Liveness) silentFor(ticks float64) bool {
	return math.Round(l.silentTicks) >= math.Round(ticks)
}

func spareTicks(needS float64) float64 { return (fleet.RecoveryGapS - needS) / LinkTickS }

// waitTicks is an answer's wait in a shared failure. It allows for the part of a tick that had passed before the silence was counted.
func waitTicks(needS float64) float64 {
	return numeric.Clamp(spareTicks(needS)-1, quietTicks, sharedSilentTicks)
}

// Tick advances the watch, and reports whether to pulse. That tells the peer that this end is alive, and whether it is strained.
// An idle link has no pulses: a site has routers times gates of them. All of a node's links share one SharedFailure.
func (l *Liveness) Tick(t Traffic, shared *SharedFailure) (pulse bool) {
	wasQuiet := l.silentFor(quietTicks)
	l.last = t
	if t.Heard {
		shared.survivedTicks = max(shared.survivedTicks, l.silentTicks)
	}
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
	if t.Wrote && (l.AtGate || !shared.Congested()) || !t.Busy { // only a pulse can ask for patience
		l.muteTicks = 0
	}
	pulse = t.Strained && (t.Busy || t.Wrote) || l.pulseDue()
	if l.toldTicks--; l.AtGate && t.GateStalls && t.Busy && l.toldTicks <= 0 {
		pulse, l.toldTicks = true, stallPulseTicks
	}
	if pulse {
		l.muteTicks = 0
	}
	return pulse
}

func (l *Liveness) pulseDue() bool {
	if l.AtGate {
		return l.muteTicks >= gatePulseTicks
	}
	// The gate gets two ticks to reply before an answer could leave.
	askFromTicks := min(waitTicks(l.last.NeedS)-2, quietTicks-1)
	return l.muteTicks >= routerPulseTicks || l.silentFor(askFromTicks) && !l.silentFor(quietTicks)
}

// Overdue reports whether a stream with a need should leave the link, or with a need of 0, whether to give the link up.
// It is due after the SharedFailure's tick.
func (l *Liveness) Overdue(shared *SharedFailure, needS float64) bool {
	var limitTicks float64
	switch {
	case l.AtGate:
		limitTicks = routerSilentTicks
	case !shared.found:
		limitTicks = numeric.Clamp(silenceShare*spareTicks(needS), leastSilentTicks, gateSilentTicks)
	case shared.wide:
		limitTicks = sharedSilentTicks
	default:
		limitTicks = waitTicks(needS)
	}
	if l.last.Strained && l.PeerStrained() {
		limitTicks = l.starvedTicks(shared)
	} else if l.last.Strained || l.PeerStrained() {
		limitTicks *= strainedFactor
	}
	if l.last.GateStalls {
		limitTicks = max(limitTicks, congestedSilentTicks)
	}
	if !l.AtGate {
		limitTicks = max(limitTicks, shared.own.leastTicks(needS))
	}
	return l.silentFor(limitTicks)
}

// starvedTicks is the limit when both ends are short of CPU. A gate need not hurry, since a hung router's clients leave it by themselves.
func (l *Liveness) starvedTicks(shared *SharedFailure) float64 {
	if l.AtGate || shared.severalTicks > 0 {
		return starvedSilentTicks
	}
	return numeric.Clamp(survivedFactor*shared.survivedTicks, strainedFactor*gateSilentTicks, starvedSilentTicks)
}
