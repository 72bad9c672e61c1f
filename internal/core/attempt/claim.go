package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A keyed request runs once because no router commits a hold before it has
// claimed the key for it, at the key's homes. A home keeps the first pointer it
// gets, until a router that has found that run dead replaces it. A majority
// wins. Without one, the best-ranked home decides who leads; the leader revokes
// its rivals' holds, and the others wait behind the leader's. A home that has
// just restarted may have forgotten the key, so it counts toward no majority.

const (
	// claimS is the wait for homes when those that have answered are no majority.
	claimS = 0.2
	// lastLookS is that wait before a refusal, which would be untrue of a repeat and is in no hurry.
	lastLookS = 2.0
	// maxClaims bounds the rounds of one hold. Each rules out at least one rival.
	maxClaims = 8
)

// claiming is what a keyed request knows of its key's runs.
type claiming struct {
	// dead lists those that are known to be of no use, and rivals those still to be tried.
	dead   []RunID
	rivals []Pointer
	// claims counts the present hold's rounds, and is 0 in a look-up. askedAgain is set in a round's second poll.
	claims     int
	askedAgain bool
	// patienceS is the least wait for homes and gates, if only the original run could serve the client.
	patienceS float64
	// homes is the homes' poll, kept while a census is taken. counted is set once one has been, and found has its runs.
	homes   *Poll
	counted bool
	found   []Pointer
}

// lookUp asks for the run that serves the request's key.
func (r *Request) lookUp(why goal, waitS float64) {
	r.goal, r.claims = why, 0
	r.poll(r.router.newPoll(Claim{Key: r.Key}, waitS, false))
}

func (r *Request) claim() {
	r.claims, r.askedAgain = r.claims+1, false
	// The router that a repeat has left may be starting it too, having reached only one home.
	racing := r.Repeated && r.standing < committed
	r.poll(r.router.newPoll(Claim{Key: r.Key, Pointer: r.hold, Replaces: slices.Clone(r.dead)}, claimS, racing))
}

func (r *Request) poll(p *Poll) {
	if r.Holding() && !r.Accepted() && !r.Repeated && !r.askedAgain && r.timedOut { // gates fail together, and its first token is still due
		p.hurry(max(r.firstLeftS()/waitsLeft, r.router.Reach.ShortestWaitS()))
	}
	r.State, r.Poll = Polling, p
	if len(p.Homes) == 0 || r.claims == 0 && r.router.Reach.Position() == reach.CutOff {
		r.Polled(r.nowS)
	}
}

// Polled says that the poll has closed.
func (r *Request) Polled(nowS float64) {
	p := r.Poll
	r.nowS, r.Poll = nowS, nil
	if p.Claim.Census {
		r.censusTaken(p)
	} else if !r.takesCensus(p) {
		r.decide(p)
	}
}

// takesCensus asks the other gates, if the homes know of no run but may have missed one.
func (r *Request) takesCensus(homes *Poll) bool {
	other := func(run Pointer) bool { return !r.Holding() || run.Run != r.hold.Run }
	if r.counted || r.Recoveries > 0 || slices.ContainsFunc(homes.pointers(), other) {
		return false
	}
	census := r.router.newCensus(r.nowS, homes)
	if census == nil {
		return false
	}
	r.homes, r.counted = homes, true
	r.poll(census)
	return true
}

// censusTaken tells the homes of a run that the census has found, in place of the request's own hold.
func (r *Request) censusTaken(census *Poll) {
	r.found = r.router.counted(census)
	if len(r.found) == 0 {
		r.decide(r.homes)
		return
	}
	if r.Holding() {
		r.dead, r.hold = append(r.dead, r.hold.Run), nil
	}
	r.claims = 0
	r.poll(r.router.newPoll(Claim{Key: r.Key, Pointer: &r.found[0], Replaces: slices.Clone(r.dead)}, claimS, false))
}

// decide acts on the homes' votes.
func (r *Request) decide(p *Poll) {
	r.rivals = p.pointers()
	if r.claims == 0 {
		r.rivals = append(r.rivals, r.found...)
		if r.goal == finding && r.awaitedS > 0 { // the homes may have fallen silent too
			r.rivals = append(r.rivals, r.Source)
		}
		if r.progress.Model != nil && !p.majority(nil) {
			r.raise(committed) // the client has part of an answer, and the homes cannot deny it
		}
		r.join()
		return
	}
	if len(r.rivals) == 0 && !r.askedAgain && r.router.Reach.WaitS() > reach.PromptS {
		r.askedAgain = true // this router's network is slow, so its client may be about to try another
		r.poll(r.router.newPoll(p.Claim, lastLookS, p.hearAll))
		return
	}
	leads := len(r.rivals) > 0 && r.rivals[0].Run == r.hold.Run
	r.rivals = slices.DeleteFunc(r.rivals, func(rival Pointer) bool { return rival.Run == r.hold.Run })
	// With no home in reach, and no run at any gate that is, the request still runs.
	if len(r.rivals) == 0 || p.majority(r.hold) && !p.hearAll {
		r.commit()
		return
	}
	if !leads {
		r.dead, r.hold = append(r.dead, r.hold.Run), nil
	}
	r.join()
}

// join goes through the rivals for one that can serve the client. A request that still has its hold leads them.
func (r *Request) join() {
	if len(r.rivals) > 0 && r.rivals[0].Digest != r.Digest && !r.Holding() {
		r.end(KeyReused, "")
	} else {
		r.attachNext()
	}
}

func (r *Request) attachNext() {
	r.rivals = slices.DeleteFunc(r.rivals, func(rival Pointer) bool { return slices.Contains(r.dead, rival.Run) })
	switch {
	case len(r.rivals) > 0:
		r.attach(r.rivals[0])
	case r.claims == 0:
		r.attaching = attaching{}
		r.noRun()
	case r.Holding() && r.claims < maxClaims:
		r.claim()
	default:
		r.noRoom(fleet.RefusedDown)
	}
}
