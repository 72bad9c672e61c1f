package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// HomeCount gates keep each key. With three, a majority answers while one is dead or slow.
	HomeCount = 3
	// graceS is how long a claim waits for the last home when the others agree but are unsure.
	graceS = 0.05
)

// Poll is one Claim put to all of its key's homes at once. The slowest must still get it after the poll has closed.
type Poll struct {
	Claim Claim
	// Homes are in their order of rank, and each has its wait. In a census they are any gates.
	Homes []reach.Gate
	Waits []reach.Wait

	// hearAll keeps a majority from closing the poll.
	hearAll bool
	heard   int
	// votes are nil where a home has not answered.
	votes []*Claimed
	// sentS is when a census began.
	sentS float64
}

func (p *Poll) ask(gate reach.Gate, waitS float64) {
	p.Homes, p.Waits, p.votes = append(p.Homes, gate), append(p.Waits, reach.Wait{MostS: waitS}), append(p.votes, nil)
}

// hurry shortens every wait to at most waitS.
func (p *Poll) hurry(waitS float64) {
	for rank := range p.Waits {
		p.Waits[rank].MostS = min(p.Waits[rank].MostS, waitS)
	}
}

func (rt *Router) newPoll(claim Claim, waitS float64, hearAll bool) *Poll {
	p := &Poll{Claim: claim, Homes: rt.Homes.Ranked(claim.Key[:], HomeCount), hearAll: hearAll}
	p.Waits, p.votes = make([]reach.Wait, len(p.Homes)), make([]*Claimed, len(p.Homes))
	for rank, home := range p.Homes {
		p.Waits[rank].MostS = rt.Reach.PatienceS(home, waitS)
	}
	return p
}

// Reclaim returns the poll that keeps a long answer's homes from forgetting it. It is due each ReclaimS.
func (rt *Router) Reclaim(key Key, pointer Pointer) *Poll {
	return rt.newPoll(Claim{Key: key, Pointer: &pointer}, claimS, false)
}

// Hear takes a home's vote, or nil if it gave none in time. If closes is true, the poll closes afterS from now.
func (p *Poll) Hear(rank int, vote *Claimed) (afterS float64, closes bool) {
	p.votes[rank] = vote
	switch p.heard++; {
	case p.heard == len(p.Homes):
		return 0, true
	case vote == nil || p.hearAll:
		return 0, false
	case p.majority(vote.Pointer):
		return 0, true
	}
	return graceS, p.Claim.Pointer != nil && 2*p.count(vote.Pointer, true) > len(p.Homes)
}

// count counts the homes that have the pointer, or have none if it is nil.
func (p *Poll) count(pointer *Pointer, unsureToo bool) (count int) {
	for _, vote := range p.votes {
		if vote == nil || vote.Unsure && !unsureToo || (vote.Pointer == nil) != (pointer == nil) {
			continue
		}
		if pointer == nil || vote.Pointer.Run == pointer.Run {
			count++
		}
	}
	return count
}

// majority reports whether most homes agree, and are sure.
func (p *Poll) majority(pointer *Pointer) bool { return 2*p.count(pointer, false) > len(p.Homes) }

// pointers lists each pointer once, by its votes and then by its home's rank.
func (p *Poll) pointers() (found []Pointer) {
	for _, vote := range p.votes {
		if vote != nil && vote.Pointer != nil && !slices.Contains(found, *vote.Pointer) {
			found = append(found, *vote.Pointer)
		}
	}
	slices.SortStableFunc(found, func(a, b Pointer) int { return p.count(&b, true) - p.count(&a, true) })
	return found
}
