package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Two requests with one key find each other if some gate hears both. So a poll needs the votes of the three best-ranked
// gates that answer. Those are nearly always the key's registrars. If one is slow, any three of the best five will do, since two
// such sets always share a gate. If all three have lately been away, an earlier poll may have passed over them all,
// and this one goes on down the ranking to a gate that has not.

const (
	// RegistrarCount gates keep each key.
	RegistrarCount = 3
	// majorityOf is the most gates of which RegistrarCount are a majority.
	majorityOf = 2*RegistrarCount - 1
	// wideCount gates are asked when the registrars are not enough. With a fifth of a site silent, all are so for one key in two million.
	wideCount = 9
)

// Poll is one Claim put to several gates at once. The slowest must still get it after the poll has closed.
type Poll struct {
	Claim Claim
	// Registrars are the gates to ask, and each has its wait.
	Registrars []reach.Gate
	Waits      []reach.Wait

	// seats are in their order of rank. Those that voted in an earlier round are not among Registrars.
	seats []seat
	// asked has the seat of each of Registrars.
	asked         []int
	wide, hurried bool
	// waitS is the wait for the seats of a wide poll, and sentS when a census began.
	waitS, sentS float64
}

// seat is one gate's place in a poll.
type seat struct {
	gate reach.Gate
	vote *Claimed
	// open is set until it votes or its wait ends. A slow one is down or has missed a round, and an away one was down lately.
	open, slow, away bool
}

// trusted reports whether the seat has voted, and no earlier poll is likely to have passed it over.
func (s seat) trusted() bool { return s.vote != nil && !s.vote.Away && !s.away }

func (p *Poll) ask(s seat, waitS float64) {
	s.open = true
	p.Registrars = append(p.Registrars, s.gate)
	p.Waits = append(p.Waits, reach.Wait{MostS: waitS})
	p.asked, p.seats = append(p.asked, len(p.seats)), append(p.seats, s)
}

// hurry makes every wait a brief one.
func (rt *Router) hurry(p *Poll) {
	p.hurried = true
	for at, gate := range p.Registrars {
		p.Waits[at].MostS = rt.briefS(gate)
	}
}

// NewPoll returns a claim's first round, which asks only the registrars, and briefly, unless one is known to be down.
func (rt *Router) NewPoll(claim Claim) *Poll { return rt.newPoll(claim, claimS) }

func (rt *Router) newPoll(claim Claim, waitS float64) *Poll {
	registrars := rt.Registrars.Of(claim.Key, RegistrarCount)
	p := &Poll{Claim: claim, waitS: waitS}
	if slices.ContainsFunc(registrars, rt.Reach.IsDown) {
		return rt.widen(p, waitS)
	}
	p.Registrars, p.Waits = registrars[:0], make([]reach.Wait, 0, RegistrarCount)
	p.seats = make([]seat, 0, RegistrarCount)
	p.asked = make([]int, 0, RegistrarCount)
	for _, registrar := range registrars {
		p.ask(seat{gate: registrar, away: rt.wasAway(registrar)}, rt.briefS(registrar))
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

// widen returns the round that follows one that was not enough. It keeps that one's votes.
func (rt *Router) widen(first *Poll, waitS float64) *Poll {
	p := &Poll{Claim: first.Claim, wide: true}
	for _, gate := range rt.Registrars.Of(p.Claim.Key, wideCount) {
		at := slices.IndexFunc(first.seats, func(s seat) bool { return s.gate == gate })
		if at >= 0 && first.seats[at].vote != nil {
			p.seats = append(p.seats, first.seats[at])
			continue
		}
		down := rt.Reach.IsDown(gate)
		seatS := rt.Reach.PatienceS(gate, waitS)
		if down && waitS <= claimS {
			seatS = rt.briefS(gate)
		}
		p.ask(seat{gate: gate, slow: down || at >= 0, away: down || rt.wasAway(gate)}, seatS)
	}
	return p
}

// secondWaitS is how much longer a claim should wait before it goes on without any registrar, or 0.
func (rt *Router) secondWaitS(p *Poll) float64 {
	registrars := p.best(RegistrarCount)
	switch {
	case len(votesOf(registrars)) > 0:
	case len(votesOf(p.seats)) == 0 && rt.Reach.WaitS() > reach.PromptS: // its network is slow, so its client may try another router
		return lastLookS
	case p.hurried && slices.ContainsFunc(registrars, func(registrar seat) bool { return !rt.Reach.IsDown(registrar.gate) }):
		return reach.PromptS
	}
	return 0
}

// Hear takes the vote of Registrars[at], or nil if it gave none in time, and reports whether the poll has closed.
// It may not be called after that.
func (p *Poll) Hear(at int, vote *Claimed) (closed bool) {
	s := &p.seats[p.asked[at]]
	s.vote, s.open = vote, false
	if p.wide {
		return !p.awaits()
	}
	return !slices.ContainsFunc(p.seats, func(s seat) bool { return s.open })
}

// awaits reports whether a wide poll still needs the vote of some seat.
func (p *Poll) awaits() bool {
	majority := len(votesOf(p.best(majorityOf))) >= RegistrarCount
	for rank, s := range p.seats {
		switch {
		case enough(p.seats[:rank]):
			return false
		case !s.open, majority && s.slow:
		case !majority || rank < RegistrarCount || !slices.ContainsFunc(p.best(RegistrarCount), seat.trusted):
			return true
		}
	}
	return false
}

// enough reports whether no gate that ranks after these need be heard.
func enough(seats []seat) bool {
	votes := 0
	for at := range seats {
		if seats[at].vote != nil {
			votes++
		}
	}
	return votes >= RegistrarCount && slices.ContainsFunc(seats, seat.trusted)
}

func (p *Poll) best(count int) []seat { return p.seats[:min(count, len(p.seats))] }

func votesOf(seats []seat) (votes []*Claimed) {
	for at := range seats {
		if seats[at].vote != nil {
			votes = append(votes, seats[at].vote)
		}
	}
	return votes
}

// denies reports whether most registrars are sure that the key has no run.
func (p *Poll) denies() bool {
	registrars := p.best(RegistrarCount)
	sure := slices.DeleteFunc(votesOf(registrars), func(vote *Claimed) bool { return vote.Unsure || vote.Pointer != nil })
	return 2*len(sure) > len(registrars)
}
