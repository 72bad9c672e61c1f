package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Poll is one Claim put to several gates at once. The slowest must still get it after the poll has closed.
type Poll struct {
	Claim Claim
	// Registrars are the gates to ask, and each has its wait.
	Registrars []reach.Gate
	Waits      []reach.Wait

	// seats are in the same order, which is that of rank.
	seats []seat
	// The first round of a claim waits only briefly. waitS is the wait in its second, and second is set in that.
	waitS  float64
	second bool
	// sentS is when a census began. A partial one has left out gates that it needs.
	sentS   float64
	partial bool
	// spareArbiters is how many of those that a census asks it can do without.
	spareArbiters int
	// stale is set if a gate knows of a later roster.
	stale bool
	// leaving is set if one is about to leave the roster.
	leaving bool
}

// seat is one gate's place in a poll.
type seat struct {
	vote *Claimed
	// open is set until it votes or its wait ends. down is set if it was known to be when it was asked.
	open, down bool
	// strained is set if it has said that it is short of CPU, so that its wait is long.
	strained bool
	// optional is set if a census is whole without it.
	optional bool
}

func (rt *Router) ask(p *Poll, gate reach.Gate, waitS float64) {
	down := rt.Reach.IsDown(gate)
	if down {
		waitS = 0
	}
	p.Registrars = append(p.Registrars, gate)
	p.Waits = append(p.Waits, reach.Wait{MostS: max(waitS, rt.briefS(gate))})
	p.seats = append(p.seats, seat{open: true, down: down, strained: rt.Senses.GateStrained(gate)})
}

// newPoll returns a round of a claim, which asks the key's registrars.
func (rt *Router) newPoll(nowS float64, claim Claim, waitS float64, second bool) *Poll {
	p := &Poll{Claim: claim, waitS: waitS, second: second}
	p.Registrars = make([]reach.Gate, 0, RegistrarCount)
	p.Waits = make([]reach.Wait, 0, RegistrarCount)
	p.seats = make([]seat, 0, RegistrarCount)
	if !claim.Key.Private() {
		p.Claim.Membership, p.Claim.LedAgeS = rt.tenure.membership, rt.tenure.trust.ledAgeS(nowS)
	}
	if !second {
		waitS = 0
	}
	for _, registrar := range rt.Registrars.Voters(claim.Key) {
		rt.ask(p, registrar, waitS)
	}
	return p
}

// briefS is the least wait that a working gate is likely to make.
func (rt *Router) briefS(gate reach.Gate) float64 {
	if rt.Reach.Slow(gate) {
		return reach.SlowWaitS
	}
	return max(rt.Reach.ShortestWaitS(), 2*rt.Reach.RoundTripS()) // that one is quicker to follow a growing queue
}

// Hear takes the vote of Registrars[at], or nil if it gave none in time, and reports whether the poll has closed.
// It may not be called after that.
func (p *Poll) Hear(at int, vote *Claimed) (closed bool) {
	if vote != nil && (vote.Stale || vote.Leaving) {
		vote, p.stale, p.leaving = nil, p.stale || vote.Stale, p.leaving || vote.Leaving
	}
	p.seats[at].vote, p.seats[at].open = vote, false
	switch {
	case !slices.ContainsFunc(p.seats, func(s seat) bool { return s.open }):
		return true
	case p.Claim.Verb == Count:
		return !p.anyOpen(func(at int) bool { return !p.Registrars[at].Arbiter }) && p.missingArbiters() <= p.spareArbiters
	case p.second && (!p.Claim.Key.Private() || p.points()):
		return p.quorate()
	}
	// Rivals find their leader by the best-ranked vote, so the first round hears all that are up.
	return (p.quorate() || p.Claim.Key.Private()) && !p.anyOpen(p.awaits)
}

func (p *Poll) hasVoteOf(gate reach.Gate) bool {
	at := slices.Index(p.Registrars, gate)
	return at >= 0 && p.seats[at].vote != nil
}

// awaits reports whether the first round still needs a voter. Arbiters and strained gates are waited for only if they could decide.
func (p *Poll) awaits(at int) bool {
	if s := p.seats[at]; s.down || !s.strained && !p.Registrars[at].Arbiter {
		return !s.down
	}
	if len(p.seats) == 1 || !p.Registrars[1].Arbiter || p.missingArbiters() <= (len(p.seats)-2)/2 {
		votes := p.votes()
		return !p.quorate() || slices.ContainsFunc(votes, func(vote *Claimed) bool { return vote.sealedRun() != votes[0].sealedRun() })
	}
	return true // a lone gate's arbiters speak for the one that has left
}

func (c *Claimed) sealedRun() RunID {
	if c.Seal == nil {
		return 0
	}
	return c.Seal.Run
}

func (p *Poll) anyOpen(needed func(at int) bool) bool {
	for at := range p.seats {
		if p.seats[at].open && needed(at) {
			return true
		}
	}
	return false
}

// quorum reports whether the votes that count make one.
func (p *Poll) quorum(counts func(at int, vote *Claimed) bool) bool {
	return isQuorum(p.Registrars, func(at int) bool { return p.seats[at].vote != nil && counts(at, p.seats[at].vote) })
}

func (p *Poll) quorate() bool { return p.quorum(func(int, *Claimed) bool { return true }) }

func (p *Poll) missingArbiters() (missing int) {
	for at, voter := range p.Registrars {
		if voter.Arbiter && p.seats[at].vote == nil {
			missing++
		}
	}
	return missing
}

// missesOneUp reports whether a gate gave no vote although it was not known to be down.
func (p *Poll) missesOneUp() bool {
	return slices.ContainsFunc(p.seats, func(s seat) bool { return s.vote == nil && !s.down })
}

// Unheard returns the gates that gave no vote although they were not known to be down.
func (p *Poll) Unheard() (gates []reach.Gate) {
	for at, s := range p.seats {
		if s.vote == nil && !s.down && !p.Registrars[at].Arbiter {
			gates = append(gates, p.Registrars[at])
		}
	}
	return gates
}

// points reports whether any vote names a run.
func (p *Poll) points() bool {
	return slices.ContainsFunc(p.seats, func(s seat) bool { return s.vote != nil && s.vote.Pointer != nil })
}

func (p *Poll) votes() (votes []*Claimed) {
	for at := range p.seats {
		if p.seats[at].vote != nil {
			votes = append(votes, p.seats[at].vote)
		}
	}
	return votes
}

// refutes reports whether a seal cannot have won: a quorum that has heard every claim since it was asked for has sealed other runs.
// The gates must not have changed since the revision changed, or another quorum may have given it.
func (p *Poll) refutes(seal *Seal, changed uint64) bool {
	return !seal.Upheld && seal.Revision >= changed && p.quorum(func(_ int, vote *Claimed) bool {
		return vote.UpS > seal.AgeS+seal.WaitedS+reach.LongestWaitS && vote.Seal != nil && vote.Seal.Run != seal.Run && vote.Seal.Run != contestedRun
	})
}

// denies reports whether most registrars are sure that the key has no run.
func (p *Poll) denies() bool {
	return p.quorum(func(_ int, vote *Claimed) bool { return vote.UpS > RememberS && vote.Pointer == nil })
}
