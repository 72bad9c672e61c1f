package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Answers of one length fill an instance together and end together, so for seconds no room comes free to be kept for anyone.
// So each priority that has been refused has a claim to some places, and lower ones leave free those that it does not hold just now.
// Its own answers end as evenly as they came, so it soon holds most of its claim, and little room stands idle.

const (
	// claimedRanks is how many of the highest priorities have claims.
	claimedRanks = 4
	// Each refusal raises a claim by claimStep, from what its priority holds. A request asks several times, on several instances.
	claimStep = 0.1
	// Claims count only on an instance that holds claimedShare of its places or memory, which is a little over half.
	// What answers will grow to, and a lost machine's, can take most of the rest.
	claimedShare = 0.55
	// A claim fades over claimMemoryS, and lapses when no request of its priority has come for lapseS.
	claimMemoryS, lapseS = 60.0, 10.0
	// Room comes too seldom to wait for if none has for poolDryS in the whole pool, as far as one instance can tell, or for longestDryS here.
	poolDryS, longestDryS = 0.1, 4.0
	// Lower priorities are filling an instance once it has admitted fillingRequests of theirs while none ended.
	fillingRequests = 8
	// A rate is taken over at least leastAskingS, and counts whole if each half of that time has leastHalfShare of the requests.
	leastAskingS, leastHalfShare = 0.5, 0.25
	// Arrivals are random, so a claim has chanceShare of a standard deviation to spare.
	chanceShare = 0.5
)

// claim is the places that one priority has needed lately, as of atS.
type claim struct {
	places, atS float64
	// It last asked for one at askedS. An answer of a lower priority last ended at freedS, and taken have been admitted since.
	askedS, freedS float64
	taken          int
	// foreseen is the most that it has been expected to need since then, going by the evidence places that it held at foreseenS.
	foreseen, foreseenS, evidence float64
	// A request was last turned away for it after the admission with serial leftAt. That left it leftShare as many places as were held.
	leftShare float64
	leftAt    uint64
}

func (c *claim) lapsed(nowS float64) bool { return c.askedS == 0 || nowS > c.askedS+lapseS }

func (c *claim) at(nowS float64) float64 {
	if c.lapsed(nowS) {
		return 0
	}
	return c.places * math.Exp((c.atS-nowS)/claimMemoryS)
}

// claims has one for each rank.
type claims [claimedRanks]claim

func (c *claims) asked(nowS float64, rank uint8) {
	if rank < claimedRanks {
		own := &c[rank]
		if own.lapsed(nowS) {
			own.foreseen = 0
		}
		own.places, own.atS, own.askedS = own.at(nowS), nowS, nowS
	}
}

func (c *claims) took(rank uint8) {
	for higher := range min(rank, claimedRanks) {
		c[higher].taken++
	}
}

func (c *claims) freed(nowS float64, rank uint8) {
	for higher := range min(rank, claimedRanks) {
		c[higher].freedS, c[higher].taken, c[higher].foreseen = nowS, 0, 0
	}
}

// foreseeClaims keeps places for those above a request before any is refused. It does so only while lower priorities
// are filling the pool, or it is full, and room comes free too seldom to be waited for.
func (a *Account) foreseeClaims(nowS float64, proposal *Proposal) {
	dryS := longestDryS
	if proposal.InheritShare > 0 {
		dryS = min(poolDryS/float64(proposal.InheritShare), dryS)
	}
	for higher := range min(proposal.Tenant.Rank, claimedRanks) {
		c := &a.sharing.claims[higher]
		if c.foreseen > 0 && a.placesAskedBy(higher, c.foreseenS) <= c.evidence/2 { // its answers have stopped piling up
			c.foreseen = 0
		}
		if c.lapsed(nowS) || nowS <= c.freedS+dryS || c.taken < fillingRequests && !proposal.Overloaded {
			continue
		}
		if coming := a.comingPlaces(nowS, higher); coming > c.foreseen {
			c.foreseen, c.foreseenS, c.evidence = coming, nowS, a.placesOf(higher)
		}
	}
}

// comingPlaces is how many a priority will need if it goes on asking. Its answers pile up until the first ones end.
// Its oldest request only starts the clock. The rate must show in both halves of the time since, which that of a burst does not.
func (a *Account) comingPlaces(nowS float64, rank uint8) float64 {
	var oldest *Ticket
	for _, t := range a.tickets {
		if t.tenant.Rank == rank && (oldest == nil || t.proposedS < oldest.proposedS) {
			oldest = t
		}
	}
	if oldest == nil || nowS < oldest.proposedS+leastAskingS {
		return 0
	}
	askingS := nowS - oldest.proposedS
	tokenS := a.observer.slowedStepS() / (1 - min(a.promptLoad(), busyPromptLoad))
	var earlyS, lateS float64 // how long each half's requests hold places, in all
	for _, t := range a.tickets {
		if t.tenant.Rank != rank || t == oldest {
			continue
		}
		tokens := t.kind.profile.Usual()
		if t.maxTokens > 0 {
			tokens = min(tokens, int(t.maxTokens))
		}
		ageS := nowS - t.proposedS
		heldS := float64(t.sequences) * max(float64(tokens)*min(tokenS, t.perTokenS), ageS)
		if ageS > askingS/2 {
			earlyS += heldS
		} else {
			lateS += heldS
		}
	}
	places := min(earlyS+lateS, min(earlyS, lateS)/leastHalfShare) / askingS
	if places == 0 {
		return 0
	}
	return min(places+max(chanceShare*math.Sqrt(places), 1), float64(a.sequences))
}

// placesOf counts the sequences that a priority has on the instance.
func (a *Account) placesOf(rank uint8) float64 { return a.placesAskedBy(rank, math.Inf(1)) }

// placesAskedBy counts those of them that were asked for by a time.
func (a *Account) placesAskedBy(rank uint8, byS float64) (places float64) {
	for _, t := range a.tickets {
		if t.tenant.Rank == rank && t.proposedS <= byS {
			places += float64(t.sequences)
		}
	}
	return places
}

// raiseClaim is told of a last resort that was refused while a lower priority has work on the instance.
// Slack for a prompt comes back within a second, whatever the answers' lengths, so a lack of that raises none.
func (a *Account) raiseClaim(nowS float64, rank uint8, refusal fleet.Refusal) {
	if rank >= claimedRanks || refusal == fleet.RefusedPrefill {
		return
	}
	c := &a.sharing.claims[rank]
	c.places, c.atS = min(max(c.at(nowS), a.placesOf(rank))+claimStep, float64(a.sequences)), nowS
}

// claimedFrom is how many places a request must leave free for higher priorities.
func (a *Account) claimedFrom(nowS float64, rank uint8) int32 {
	free := 0.0
	for higher := range min(rank, claimedRanks) {
		free += a.unheldClaim(nowS, higher)
	}
	return int32(math.Round(free))
}

// unheldClaim is the part of a priority's claim that it does not hold just now.
func (a *Account) unheldClaim(nowS float64, rank uint8) float64 {
	c := &a.sharing.claims[rank]
	if places := max(c.at(nowS), c.foreseen); places > 0 && !c.lapsed(nowS) {
		return max(places-a.placesOf(rank), 0)
	}
	return 0
}

// takesLeftPlace reports whether a request would hold no more, with the later ones of its priority, than those that were turned away
// for them would hold by now. They are taken to have grown and ended like the answers that were then running.
func (a *Account) takesLeftPlace(candidate *Ticket) bool {
	rank := candidate.tenant.Rank
	if rank >= claimedRanks || a.sharing.claims[rank].leftShare == 0 {
		return false
	}
	if candidate.kvTokens()*a.sequences > a.kvTokens*int(candidate.sequences) { // so long a prompt would delay a lost machine's answers
		return false
	}
	c, leftTokens := &a.sharing.claims[rank], -float64(candidate.kvTokens())
	for _, t := range a.tickets {
		switch {
		case t.serial <= c.leftAt:
			leftTokens += c.leftShare * float64(t.kvTokens())
		case t.tenant.Rank == rank:
			leftTokens -= float64(t.kvTokens())
		}
	}
	return leftTokens >= 0
}

// refusalForClaims tests a request that fits, with so many claimed places taken too. Slack for a prompt soon comes back, so none is kept.
func (a *Account) refusalForClaims(nowS float64, candidate *Ticket, places int32, lastResort bool) fleet.Refusal {
	refusal := a.fitBeside(nowS, candidate, places, lastResort)
	if refusal == fleet.Admitted || refusal == fleet.RefusedPrefill {
		if !a.keepsForLoss(nowS, candidate, places) {
			return fleet.Admitted
		}
		refusal = fleet.RefusedMemory
	}
	for higher := range min(candidate.tenant.Rank, claimedRanks) {
		c := &a.sharing.claims[higher]
		c.leftShare, c.leftAt = a.unheldClaim(nowS, higher)/float64(a.sequences), a.serial
	}
	return refusal
}

// fitBeside tests a request with so many more like it, as far as they hold places and memory.
func (a *Account) fitBeside(nowS float64, candidate *Ticket, places int32, lastResort bool) fleet.Refusal {
	padded := *candidate
	padded.sequences += places
	padded.copies += places
	return a.fit(nowS, &padded, lastResort)
}
