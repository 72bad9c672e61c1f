package attempt

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Registrars know only the claims that they have heard since they started. If every registrar of a key has restarted, left or is
// silent, the router takes a census: it asks the gates themselves whether they run the key. Each reply lists all of that
// gate's keys, so the router need not ask the gate again about any key that is older than the list and not on it.

// Mark is a short hash of a Key. Two keys that share one cost a needless question, and nothing else.
type Mark uint32

// Mark returns the key's mark.
func (k Key) Mark() Mark { return Mark(binary.BigEndian.Uint32(k[:]) ^ binary.BigEndian.Uint32(k[4:])) }

// MostListedKeys bounds the size of a reply. A gate with more keys lists none, and is asked every time.
const MostListedKeys = 100_000

// keyList is the sorted keys that a gate had at atS.
type keyList struct {
	atS   float64
	marks []Mark
}

// census is a router's latest list from each gate.
type census map[reach.Gate]keyList

// mayRun reports whether the gate may have a run of the key that began before untilS.
func (c census) mayRun(gate reach.Gate, key Key, untilS float64) bool {
	list, known := c[gate]
	if !known || list.atS < untilS {
		return true
	}
	_, listed := slices.BinarySearch(list.marks, key.Mark())
	return listed
}

// departures is what a router keeps while gates that have left the roster may have been the registrars of keys still in use.
type departures struct {
	// before is the ranking until the first of them left. The last did at lastS, on the awake clock.
	before Registrars
	lastS  float64
}

func (d *departures) recent(awakeS float64) bool {
	return len(d.before.gates) > 0 && awakeS < d.lastS+RememberS
}

// noteDepartures takes the ranking that a new roster has replaced.
func (rt *Router) noteDepartures(replaced Registrars) {
	if !slices.ContainsFunc(replaced.gates, func(gate reach.Gate) bool { return !rt.Reach.Lists(gate) }) {
		return
	}
	awakeS := rt.Senses.AwakeS()
	if !rt.departures.recent(awakeS) {
		rt.departures.before = replaced
	}
	rt.departures.lastS = awakeS
}

// forgottenS returns how long ago a key's registrars may have lost its claim. ok is false if one of them is sure that it has not.
func (rt *Router) forgottenS(registrars *Poll) (agoS float64, ok bool) {
	awakeS, left := rt.Senses.AwakeS(), &rt.departures
	if left.recent(awakeS) && !slices.ContainsFunc(left.before.Of(registrars.Claim.Key, RegistrarCount), rt.Reach.Lists) {
		return awakeS - left.lastS, true
	}
	knownS := 0.0
	silentS := math.Inf(1)
	for _, registrar := range registrars.best(RegistrarCount) {
		vote := registrar.vote
		switch {
		case vote == nil:
			silentS = min(silentS, rt.Reach.DownS(registrar.gate))
		case !vote.Unsure:
			return 0, false
		default:
			knownS, silentS = max(knownS, vote.UpS), 0
		}
	}
	return max(knownS, silentS), true
}

// newCensus returns the poll of the gates that may have a run which the registrars would not know of. It is nil if there are none.
func (rt *Router) newCensus(nowS float64, registrars *Poll) *Poll {
	agoS, forgotten := rt.forgottenS(registrars)
	if !forgotten {
		return nil
	}
	// Claims made since then went to the registrars, or to the gates that rank next, so the lists need be no newer.
	untilS := nowS - agoS
	p := &Poll{Claim: Claim{Key: registrars.Claim.Key, Census: true}, sentS: nowS}
	for _, gate := range rt.Registrars.gates {
		if rt.census.mayRun(gate, p.Claim.Key, untilS) && !rt.Reach.IsDown(gate) {
			p.ask(seat{gate: gate}, rt.Reach.PatienceS(gate, 0))
		}
	}
	if len(p.Registrars) == 0 {
		return nil
	}
	return p
}

// counted keeps a census's lists, and returns the runs that it found. The latest is first, since it replaced the others.
func (rt *Router) counted(p *Poll) (runs []Pointer) {
	var found []*Claimed
	for _, s := range p.seats {
		gate, vote := s.gate, s.vote
		if vote == nil {
			rt.Avoid(p.sentS, gate, reach.NoReply) // or every new request would wait for it
			continue
		}
		if vote.Listed {
			slices.Sort(vote.Keys)
			rt.census[gate] = keyList{p.sentS, vote.Keys}
		}
		if vote.Pointer != nil {
			vote.Pointer.Gate = gate
			found = append(found, vote)
		}
	}
	slices.SortStableFunc(found, func(a, b *Claimed) int { return cmp.Compare(a.RunAgeS, b.RunAgeS) })
	for at, vote := range found {
		vote.Pointer.Turn = len(found) - at
		runs = append(runs, *vote.Pointer)
	}
	return runs
}
