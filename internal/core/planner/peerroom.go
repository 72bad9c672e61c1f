package planner

import (
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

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
	if receivers == 0 {
		return ""
	}
	var movableS, takenS float64
	for id, pool := range p.pools {
		workS := p.work(pool.name, p.movable(id, distant))
		movableS, takenS = movableS+workS, takenS+workS*pool.Away.LeasedShare*pool.Away.TakenShare
	}
	if takenS >= ampleShare*movableS {
		return ""
	}
	text := fmt.Sprintf("other sites can take %.0f%% of the work that may leave", 100*numeric.Ratio(takenS, movableS))
	if len(lost) > mostNamed {
		lost = append(lost[:mostNamed], fmt.Sprintf("and %d more", len(lost)-mostNamed))
	}
	if len(lost) > 0 {
		text += " (" + strings.Join(lost, "; ") + ")"
	}
	return text + "; "
}
