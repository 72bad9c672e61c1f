package planner

import (
	"fmt"
	"math"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// peerRoomShare is the part of the work that may leave the area which other sites would take now. It is 1 if there is no such work.
func (p *Planner) peerRoomShare() float64 {
	var movableS, unplacedS float64
	for id := range p.peers.Arrivals {
		pool := p.pools[id]
		workS := p.work(pool.name, p.movable(id, distant))
		movableS, unplacedS = movableS+workS, unplacedS+workS*(1-pool.Away.LeasedShare*pool.Away.TakenShare)
	}
	return 1 - numeric.Ratio(unplacedS, movableS)
}

// peerRoomChanged reports whether a peer has come or gone in a command, so that its forecast cannot wait for the next renewal.
func (p *Planner) peerRoomChanged() bool {
	const leastShare = 0.2
	return p.order != nil && math.Abs(p.peerRoomShare()-p.peers.forecastShare) > leastShare
}

// lackOfPeers begins the reason for a shortfall, if other sites cannot take all the work that may leave. Otherwise it is empty.
func (p *Planner) lackOfPeers() string {
	const ampleShare, mostNamed = 0.95, 3
	ps := &p.peers
	var lost []string
	receivers := 0
	for _, other := range ps.others {
		if ps.scopeOf(other) != distant {
			continue
		}
		receivers++
		if reason := p.peerStatus(other).Reason; reason != "" {
			lost = append(lost, other.Site+": "+reason)
		}
	}
	share := p.peerRoomShare()
	if receivers == 0 || share >= ampleShare {
		return ""
	}
	text := fmt.Sprintf("other sites can take %.0f%% of the work that may leave", 100*share)
	if len(lost) > mostNamed {
		lost = append(lost[:mostNamed], fmt.Sprintf("and %d more", len(lost)-mostNamed))
	}
	if len(lost) > 0 {
		text += " (" + strings.Join(lost, "; ") + ")"
	}
	return text + "; "
}
