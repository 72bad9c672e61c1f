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
	// Claims count only on an instance that holds claimedShare of its places or memory. A wave can end before the gate hears of it.
	claimedShare = 0.7
	// A claim fades over claimMemoryS, and lapses when no request of its priority has come for lapseS.
	claimMemoryS, lapseS = 60.0, 10.0
)

// claim is the places that one priority has needed lately, as of atS. It last asked for one at askedS.
type claim struct{ places, atS, askedS float64 }

func (c *claim) at(nowS float64) float64 {
	if nowS > c.askedS+lapseS {
		return 0
	}
	return c.places * math.Exp((c.atS-nowS)/claimMemoryS)
}

// claims has one for each rank.
type claims [claimedRanks]claim

func (c *claims) asked(nowS float64, rank uint8) {
	if rank < claimedRanks {
		c[rank] = claim{c[rank].at(nowS), nowS, nowS}
	}
}

// placesOf counts the sequences that a priority has on the instance.
func (a *Account) placesOf(rank uint8) (places float64) {
	for _, t := range a.tickets {
		if t.tenant.Rank == rank {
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
		if places := a.sharing.claims[higher].at(nowS); places > 0 {
			free += max(places-a.placesOf(higher), 0)
		}
	}
	return int32(math.Round(free))
}

// fitBeside tests a request with so many more like it, as far as they hold places and memory.
func (a *Account) fitBeside(nowS float64, candidate *Ticket, places int32, lastResort bool) fleet.Refusal {
	padded := *candidate
	padded.sequences += places
	padded.copies += places
	return a.fit(nowS, &padded, lastResort)
}
