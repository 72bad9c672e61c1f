package reach

import "maps"

// Replies are too few to show a loss of a few percent before it has made a first token late. A gate sends
// hundreds of packets a second, and TCP counts those that it sends again, so the gate judges each link by that.
// Loss on most of a gate's links is the gate's, and loss on most of a router's is the router's.
const (
	// lossMemoryS is how long a packet, or a word about a link, counts.
	lossMemoryS = 3.0
	// Under losingShare, hardly a request in 50,000 meets two losses in a row.
	losingShare = 0.003
	// A host that stalls has all its links send packets again, which the receivers then report as needless. A resend counts once
	// that report has had doubtTicks to come.
	doubtTicks = 5
	// cleanPackets must have got through for a link to speak against loss.
	cleanPackets = 30
	// leastLosing links must agree: with one there is no telling which end is at fault.
	leastLosing = 2
	// lossHoldsS outlasts the evidence, which ends when traffic goes elsewhere.
	lossHoldsS = 15.0
)

// Loss is what a link's latest packets show.
type Loss uint8

// The findings.
const (
	Untried Loss = iota
	Clean
	Losing
)

// Resends watches the packets that a gate sends on one link.
type Resends struct {
	sent, resent float64
	// doubtful has the resends of the latest ticks, the oldest first. They do not count yet.
	doubtful [doubtTicks]int
}

// Tick takes the counts since the last. resent is less those that have proved needless, so it may be negative. It is due each LinkTickS.
func (r *Resends) Tick(sent, resent int) Loss {
	const kept = 1 - LinkTickS/lossMemoryS
	for i := range r.doubtful {
		needless := min(max(-resent, 0), r.doubtful[i])
		r.doubtful[i], resent = r.doubtful[i]-needless, resent+needless
	}
	lost := r.doubtful[0] + min(resent, 0)
	copy(r.doubtful[:], r.doubtful[1:])
	r.doubtful[doubtTicks-1] = max(resent, 0)
	r.sent, r.resent = kept*r.sent+float64(sent), kept*r.resent+float64(lost)
	switch {
	case r.resent > max(losingShare*r.sent, 1/3.0): // a single one fades to that in lossMemoryS
		return Losing
	case r.sent >= cleanPackets:
		return Clean
	}
	return Untried
}

// Losses finds the loss that most of a node's links share. End tells the links apart.
type Losses[End comparable] struct {
	words        map[End]lossWord
	nowS, untilS float64
}

type lossWord struct {
	losing bool
	atS    float64
}

// Note takes a finding, in place of any other about the same link.
func (l *Losses[End]) Note(end End, loss Loss) {
	if l.words == nil {
		l.words = map[End]lossWord{}
	}
	if loss != Untried {
		l.words[end] = lossWord{loss == Losing, l.nowS}
	}
}

// Tick judges the findings.
func (l *Losses[End]) Tick(elapsedS float64) {
	l.nowS += elapsedS
	maps.DeleteFunc(l.words, func(_ End, word lossWord) bool { return l.nowS-word.atS > lossMemoryS })
	losing := 0
	for _, word := range l.words {
		if word.losing {
			losing++
		}
	}
	if losing >= leastLosing && 2*losing >= len(l.words) {
		l.untilS = l.nowS + lossHoldsS
	}
}

// Shared reports whether the node is taken to lose packets.
func (l *Losses[End]) Shared() bool { return l.nowS < l.untilS }

// LossReport is what a gate tells a router of its packets.
type LossReport struct {
	// Link is about those to this router. Gate is set if most of its links lose some.
	Link Loss `cbor:",omitempty"`
	Gate bool `cbor:",omitempty"`
}

// Told takes a gate's report, and says whether other gates are likely to lose fewer packets.
func (r *Reach) Told(gate Gate, report LossReport) (worse bool) {
	r.lossyLinks.Note(gate, report.Link)
	if report.Gate {
		r.lossyGates.Note(gate, Losing)
	} else {
		r.lossyGates.Note(gate, Clean)
	}
	return report.Gate && !r.lossyGates.Shared()
}
