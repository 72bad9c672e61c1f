package reach

import "math"

// A link that owes bytes and sends none is given up, which fails every stream on it. Silence
// is counted on the awake clock, so that a node which was itself held up does not blame its peers.
const (
	// LinkTickS is the period of Liveness.Tick.
	LinkTickS = 0.1
	// A gate with nothing else to send pulses after gatePulseTicks, so a live one is never silent for quietTicks.
	gatePulseTicks, routerPulseTicks, quietTicks = 2, 8, 4
	// A router gives up on a gate after 1.0 to 1.1 s. That leaves more than
	// half of fleet.RecoveryGapS to continue the answer elsewhere.
	gateSilentTicks = 10
	// SilenceS is the longest that this takes.
	SilenceS = (gateSilentTicks + 1) * LinkTickS
	// It gives up after 0.6 to 0.7 s while an answer on the link has already spent part of that gap, or will need most of it.
	hurriedSilentTicks = 6
	// It gives up after 0.5 to 0.6 s when several gates have failed together. See Outage.
	outageSilentTicks = 5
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
	// Busy is set while the link has streams, and Hurried if one of them is short of time.
	Busy, Hurried bool
	// Asked is set if this end opened a stream and has heard nothing since.
	Asked                  bool
	Heard, Wrote           bool
	Strained, PeerStrained bool
}

// Duty is what a tick asks of a link's end.
type Duty uint8

// The duties.
const (
	Rest Duty = iota
	// Pulse tells the peer that this end is alive, and whether it is strained.
	// An idle link has none: a site has routers times gates of them.
	Pulse
	GiveUp
)

// Liveness is one end's watch over a link. The zero value is a router's.
type Liveness struct {
	AtGate bool

	silentTicks            float64
	muteTicks, strainTicks int
}

// PeerStrained reports whether the peer has lately said that it is short of CPU.
func (l *Liveness) PeerStrained() bool { return l.strainTicks > 0 }

func (l *Liveness) quiet() bool { return math.Round(l.silentTicks) >= quietTicks }

// Tick advances the watch. All of a node's links share one Outage.
func (l *Liveness) Tick(t Traffic, outage *Outage) Duty {
	wasQuiet := l.quiet()
	if l.silentTicks += t.AwakeTicks; t.Heard || !t.Busy && !t.Asked {
		l.silentTicks = 0
	}
	outage.note(t.Heard, wasQuiet, l.quiet())
	if t.PeerStrained {
		l.strainTicks = strainHoldsTicks
	} else if l.silentTicks == 0 && l.PeerStrained() {
		l.strainTicks--
	}
	if l.muteTicks++; t.Wrote || !t.Busy {
		l.muteTicks = 0
	}
	limitTicks, pulseTicks := gateSilentTicks, routerPulseTicks
	if l.AtGate {
		limitTicks, pulseTicks = routerSilentTicks, gatePulseTicks
	}
	if outage.found && !l.AtGate {
		limitTicks = outageSilentTicks
	} else if t.Hurried {
		limitTicks = hurriedSilentTicks
	}
	if t.Strained && l.PeerStrained() {
		limitTicks = starvedSilentTicks
	} else if t.Strained || l.PeerStrained() {
		limitTicks *= strainedFactor
	}
	switch {
	case math.Round(l.silentTicks) >= float64(limitTicks):
		return GiveUp
	case t.Strained && (t.Busy || t.Wrote), l.muteTicks >= pulseTicks:
		l.muteTicks = 0
		return Pulse
	}
	return Rest
}
