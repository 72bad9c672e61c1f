package attempt

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A registrar that has lately started or taken its seat may have missed a seal. If a quorum cannot be had without such
// registrars, the router takes a census, and every gate must answer. Each reply lists the keys that the gate knows to have an
// answer. Later seals reach the registrars, so a list that is younger than they are stands in for its gate, for any other key.

// Mark is a short hash of a Key. Two keys that share one cost a needless question, and nothing else.
type Mark uint32

// Mark returns the key's mark.
func (k Key) Mark() Mark { return Mark(binary.BigEndian.Uint32(k[:]) ^ binary.BigEndian.Uint32(k[4:])) }

const (
	// MostListedKeys bounds the size of a reply. A gate with more keys lists none, and is asked every time.
	MostListedKeys = 100_000
	// mostDownAsked gates that are known to be down are asked in a census, since they may be back. With more it is hopeless.
	mostDownAsked = 4
	// A survey asks surveyedGates at a time. Once in checkTicks it asks one for no reason, since a quick restart can pass unseen.
	surveyedGates, checkTicks = 16, 10
	// It asks arbiters at most each arbitersEveryS.
	arbitersEveryS = 0.3
)

// keyList is the sorted keys that a gate had at atS. A suspect one's gate has been down since, and may have restarted.
type keyList struct {
	atS            float64
	marks, running []Mark
	suspect        bool
}

// census is a router's latest list from each gate.
type census struct {
	lists  map[reach.Gate]keyList
	starts map[reach.Gate]start
	words  map[reach.Gate]word
	// startedS is the latest of the starts.
	startedS float64
	// owed has the gates that have yet to get their Reminder.
	owed []reach.Gate
	// reminding counts those that are on their way.
	reminding int
	// arbitersDueS is when a survey may next ask arbiters.
	arbitersDueS float64
	// isolatedS is when a survey last found the router off the mainland, or 0.
	isolatedS float64
}

func (c *census) owe(gate reach.Gate) {
	if !slices.Contains(c.owed, gate) {
		c.owed = append(c.owed, gate)
	}
}

// start is a time by which a gate's process had started. ownS tells that process from others.
// It has been sent the Clearance for the changes up to clearedS.
type start struct {
	byS, ownS, clearedS float64
	memory              plan.Memory
}

// started returns such a time for a gate that has just voted. A slow vote dates it late, so the earliest is kept.
func (c *census) started(nowS float64, gate reach.Gate, vote *Claimed) float64 {
	known, found := c.starts[gate]
	if found && known.ownS != vote.StartedS || !found && vote.UpS < KeepS {
		c.owe(gate)
	}
	if !found || known.ownS != vote.StartedS {
		known = start{byS: math.Inf(1), ownS: vote.StartedS, clearedS: math.Inf(-1), memory: vote.Memory}
	}
	known.byS = min(known.byS, nowS-vote.UpS)
	c.starts[gate] = known
	c.startedS = max(c.startedS, known.byS)
	return known.byS
}

func (c *census) suspect(gate reach.Gate) {
	if list, known := c.lists[gate]; known {
		list.suspect = true
		c.lists[gate] = list
	}
}

// mayKnow reports whether a gate may know of an answer to the key from before untilS.
func (c *census) mayKnow(gate reach.Gate, key Key, untilS float64) bool {
	list, known := c.lists[gate]
	if !known || list.atS < untilS {
		return true
	}
	_, listed := slices.BinarySearch(list.marks, key.Mark())
	return listed
}

// blindUntilS returns the time from which a quorum of the voters has heard every claim of the key. The poll must be quorate.
func (rt *Router) blindUntilS(nowS float64, p *Poll, dateS dating) float64 {
	fromS := rt.tenure.seatedS(p.Claim.Key, p.Registrars, dateS)
	for at, s := range p.seats {
		if s.vote != nil {
			fromS[at] = max(fromS[at], rt.census.started(nowS, p.Registrars[at], s.vote))
		}
	}
	untilS := math.Inf(1)
	for _, candidateS := range fromS {
		if p.quorum(func(at int, _ *Claimed) bool { return fromS[at] <= candidateS }) {
			untilS = min(untilS, candidateS)
		}
	}
	return untilS
}

// jointlyBlindUntilS returns the time from which one or another of the voters has heard of each seal that won. It is
// earlier than blindUntilS if a site has shrunk to fewer than RegistrarCount gates.
func (rt *Router) jointlyBlindUntilS(nowS float64, p *Poll, dateS dating) float64 {
	untilS := math.Inf(-1)
	var voted []reach.Gate
	for at, s := range p.seats {
		if s.vote != nil {
			voted = append(voted, p.Registrars[at])
			untilS = max(untilS, rt.census.started(nowS, p.Registrars[at], s.vote))
		}
	}
	return max(untilS, rt.tenure.inEveryQuorumS(p.Claim.Key, voted, rt.Registrars.arbiters, dateS))
}

// censusGates are the members, the gates that have lately left, and any arbiters.
func (rt *Router) censusGates(nowS float64) []reach.Gate {
	left := slices.SortedFunc(maps.Keys(rt.tenure.left), func(a, b reach.Gate) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.HostPort, b.HostPort))
	})
	left = slices.DeleteFunc(left, func(gate reach.Gate) bool {
		return !rt.tenure.matters(nowS, rt.tenure.left[gate])
	})
	return slices.Concat(rt.Registrars.gates, left, rt.Registrars.arbiters)
}

func (rt *Router) newCount(nowS float64, key Key) *Poll {
	return &Poll{Claim: Claim{Verb: Count, Key: key, Membership: rt.tenure.membership, LedAgeS: rt.tenure.trust.ledAgeS(nowS)}, sentS: nowS}
}

// newCensus returns the poll of the gates that may know what the registrars missed before untilS.
func (rt *Router) newCensus(nowS, untilS float64, registrars *Poll) *Poll {
	p, down := rt.newCount(nowS, registrars.Claim.Key), 0
	for _, gate := range rt.censusGates(nowS) {
		at := slices.Index(registrars.Registrars, gate)
		if at >= 0 && registrars.seats[at].vote != nil {
			// On so small a site its death before the next survey would fail this answer, and every other.
			list, known := rt.census.lists[gate]
			if len(rt.Registrars.gates) <= RegistrarCount && !gate.Arbiter && (!known || list.atS < untilS) {
				rt.askIfUp(p, gate)
			}
			continue
		}
		if !rt.census.mayKnow(gate, p.Claim.Key, rt.tenure.listDueS(gate, untilS)) {
			// A second run could not be sealed beside one that goes on there, so its client would get an error.
			if _, runs := slices.BinarySearch(rt.census.lists[gate].running, p.Claim.Key.Mark()); runs && registrars.Claim.Verb == Ask {
				rt.askIfUp(p, gate)
			}
			continue
		}
		if rt.Reach.IsDown(gate) {
			down++
			if down > mostDownAsked {
				p.partial = true
				continue
			}
		}
		rt.askToCount(p, gate)
	}
	p.spareArbiters = rt.Registrars.spareArbiters()
	if asked := p.missingArbiters(); asked <= p.spareArbiters {
		gates := len(p.seats) - asked
		p.Registrars, p.Waits, p.seats = p.Registrars[:gates], p.Waits[:gates], p.seats[:gates]
	}
	return p
}

func (rt *Router) askIfUp(p *Poll, gate reach.Gate) {
	if !rt.Reach.IsDown(gate) {
		rt.ask(p, gate, claimS)
		p.seats[len(p.seats)-1].optional = true
	}
}

func (rt *Router) askToCount(p *Poll, gate reach.Gate) {
	if rt.tenure.excuses(gate) || gate.Arbiter && len(rt.Registrars.gates) > 2 {
		rt.ask(p, gate, claimS)
	} else {
		rt.ask(p, gate, reach.LongestWaitS)
	}
}

// Survey returns a poll for lists that a census would soon need, or nil. A gate can then fail without holding up other keys.
// The shell calls it each reach.TickS, and then Counted, before the next.
func (rt *Router) Survey(nowS float64) *Poll {
	rt.tenure.date(nowS)
	rt.witnessed.Age(nowS)
	if rt.isolated() {
		rt.census.isolatedS = nowS
	}
	untilS := max(rt.census.startedS, rt.tenure.latestS)
	if nowS > untilS+plan.TrustS+KeepS && rt.tenure.membership.Changed == 0 {
		untilS = math.Inf(-1)
	}
	p, gates := rt.newCount(nowS, Key{}), rt.censusGates(nowS)
	if clearing := rt.newClearance(nowS, untilS, gates); clearing != nil {
		return clearing
	}
	p.Claim.Passes = rt.passesToPost(nowS)
	first := rt.random.IntN(len(gates) + 1)
	checks := rt.random.IntN(checkTicks) == 0
	for i := 0; i < len(gates) && len(p.seats) < surveyedGates; i++ {
		gate := gates[(first+i)%len(gates)]
		list, known := rt.census.lists[gate]
		switch {
		case known && !list.suspect && list.atS >= rt.tenure.listDueS(gate, untilS) && (!checks || i > 0), rt.Reach.IsDown(gate):
		case !gate.Arbiter:
			rt.askToCount(p, gate)
		case nowS >= rt.census.arbitersDueS: // nothing else shows which are down, and those must not hold up the gates' lists
			rt.ask(p, gate, claimS*max(rt.ClockScale, 1))
		}
	}
	if p.missingArbiters() > 0 {
		rt.census.arbitersDueS = nowS + arbitersEveryS
	}
	p.Claim.NoList = len(p.seats) == 0
	for i := 0; i < len(gates) && len(p.seats) < surveyedGates; i++ {
		gate := gates[(first+i)%len(gates)]
		if rt.Reach.Lists(gate) && !rt.Reach.IsDown(gate) && rt.wordIsDue(nowS, rt.census.words[gate]) && !slices.Contains(p.Registrars, gate) {
			rt.askToCount(p, gate)
		}
	}
	if len(p.seats) == 0 {
		return nil
	}
	return p
}

// Counted keeps the lists of a census or a survey, and reports whether every gate that was needed has answered.
func (rt *Router) Counted(nowS float64, p *Poll) (whole bool) {
	rt.tenure.heard(nowS, p)
	// A larger site must not need its controllers.
	whole = !p.partial && (p.missingArbiters() <= p.spareArbiters || len(rt.Registrars.gates) > 2)
	for at, gate := range p.Registrars {
		vote := p.seats[at].vote
		if (vote != nil || p.stale) && rt.Reach.Lists(gate) {
			rt.census.words[gate] = word{revision: p.Claim.Membership.Revision, atS: p.sentS, latest: vote != nil && vote.Latest}
		}
		switch {
		case vote == nil && rt.tenure.excuses(gate) && !p.stale: // or it may have joined again
			rt.census.lists[gate] = keyList{atS: p.sentS, marks: rt.tenure.unpassed(gate)}
			whole = whole && !slices.Contains(rt.census.lists[gate].marks, p.Claim.Key.Mark())
		case vote == nil:
			whole = whole && (gate.Arbiter || p.seats[at].optional)
		default:
			rt.census.started(nowS, gate, vote)
			rt.readPasses(nowS, vote.Passes)
			if vote.Listed {
				slices.Sort(vote.Keys)
				slices.Sort(vote.Running)
				rt.census.lists[gate] = keyList{atS: p.sentS, marks: vote.Keys, running: vote.Running}
			}
		}
	}
	return whole
}
