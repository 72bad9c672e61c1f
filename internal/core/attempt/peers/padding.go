package peers

import "cmp"

const (
	// firstPaddingBytes is about what TCP sends in its first round trip.
	firstPaddingBytes = 16 << 10
	// Padding doubles only if it has queued for under paddingQueueS. Pings wait in the same queue, and must not be taken for lost.
	paddingQueueS = stallS / 10
	// A size may be slow at first only because TCP's window is still too small, so each gets paddingTries.
	paddingTries = 4
)

// Padding chooses how many bytes a new link to a peer sends next, to open TCP's window before a large prompt needs that.
// Its times are real ones. Invariant: Bytes is at most twice a size that has crossed promptly, or is the first size.
type Padding struct {
	// Bytes is 0 once the path has no room for more.
	Bytes      int
	slowTries  int
	roundTripS float64
}

// NewPadding is for a link that has just had its handshake.
func NewPadding() Padding { return Padding{Bytes: firstPaddingBytes} }

// Sent says that Bytes and two pings took tookS, just after a ping alone took roundTripS.
func (p *Padding) Sent(tookS, roundTripS float64) {
	p.roundTripS = min(cmp.Or(p.roundTripS, roundTripS), roundTripS)
	p.slowTries++
	switch {
	case tookS-2*p.roundTripS < paddingQueueS:
		p.Bytes, p.slowTries = 2*p.Bytes, 0
	case p.slowTries == paddingTries:
		p.Bytes = 0
	}
}
