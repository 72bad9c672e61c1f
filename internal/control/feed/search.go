package feed

import (
	"context"
	"math/rand/v2"
	"slices"
)

// Overload makes hubs look dead, and handshakes add to overload. So that a fleet's
// search cannot feed itself, whatever shows overload slows the search down.
const (
	// Dials overlap, since a paused hub accepts connections and then says nothing. A node that has only just lost its hub
	// starts a second dial after overlapS, to move before the leader misses it. Any other node waits unhurriedOverlapS.
	overlapS, unhurriedOverlapS = 0.15, 1.0
	// After a handshake, a node keeps its stream for restFactor times as long as that took, up to longestRestS.
	restFactor, longestRestS = 8, 5.0
)

// pace is how long a search holds off, and its first and longest wait between dials.
type pace struct{ holdS, firstS, longestS float64 }

// searchPace has a pace for each rank of the hub in use. A whole fleet dials at this pace, so it is slow unless the need
// is great.
var searchPace = [rankRelaying]pace{
	rankDead:    {0, 0.05, 0.25},
	rankNoPlans: {0, 0.2, 2},
	rankLeading: {0, 1, 15},
}

// seekingPace is for the nodes of a relay that is itself looking for plans. Probably no hub has any, and a large fleet's
// handshakes would delay the new leader. The first dial still comes before the plan is stale. A stand-in's nodes search
// at this pace too, since a stand-in cannot tell that the site has been recovered without it.
var seekingPace = pace{0.5, 0.6, 5}

func paceUnder(l *link, now hubRank) pace {
	if now == rankNoPlans && l.last.Load().Seeking || now > rankNoPlans && l.interim() {
		return seekingPace
	}
	return searchPace[now]
}

// search decides when to dial which hub.
type search struct {
	addresses  *[]string
	pace       pace
	turn       int
	waitS      float64
	dueS       float64
	dialledAtS float64
	restUntilS float64
	// dialling can end each dial that is under way.
	dialling map[string]context.CancelFunc
	// failed holds the hubs whose last dial failed, so that an outage is logged once.
	failed map[string]bool
}

func newSearch() *search {
	return &search{dialling: map[string]context.CancelFunc{}, failed: map[string]bool{}}
}

// next picks a hub to try now, if one is due.
func (s *search) next(nowS float64, addresses *[]string, current *link) (string, bool) {
	now := current.hubRank()
	settled := now == rankRelaying && !current.interim()
	for address, cancel := range s.dialling {
		if settled || !slices.Contains(*addresses, address) {
			cancel()
		}
	}
	if settled {
		s.pace = pace{}
		return "", false
	}
	// Unread frames show that this node is slow, and not its hub.
	if now < rankLeading && current.open() && unread(current.conn) {
		return "", false
	}
	if next := paceUnder(current, now); next != s.pace || addresses != s.addresses {
		s.pace, s.addresses, s.waitS = next, addresses, next.firstS
		s.dueS = nowS + next.holdS
		if now != rankDead {
			s.dueS += s.waitS * rand.Float64()
		}
	}
	if nowS < s.earliestS(nowS, current) {
		return "", false
	}
	for range *addresses {
		s.turn++
		address := (*addresses)[s.turn%len(*addresses)]
		if s.dialling[address] != nil || (current.open() && address == current.address) {
			continue
		}
		s.dialledAtS, s.dueS = nowS, nowS+s.waitS*(0.5+rand.Float64())
		s.waitS = min(1.5*s.waitS, s.pace.longestS)
		return address, true
	}
	return "", false
}

// earliestS is when the next dial may start. Each one under way puts it off further.
func (s *search) earliestS(nowS float64, current *link) float64 {
	underWay := float64(len(s.dialling))
	gapS := unhurriedOverlapS * underWay
	if current != nil && nowS-current.last.Load().atS < deadS {
		gapS = overlapS * underWay * underWay
	}
	if current.open() {
		return max(s.dueS, s.dialledAtS+gapS, s.restUntilS)
	}
	return max(s.dueS, s.dialledAtS+gapS)
}

// finish records the end of a dial. Only a success is followed by a rest, so a dead hub does not delay the dial to a live
// one.
func (s *search) finish(nowS float64, result dialled) {
	s.dialling[result.address]()
	delete(s.dialling, result.address)
	if result.err == nil {
		s.restUntilS = nowS + min(restFactor*result.tookS, longestRestS)
	}
}
