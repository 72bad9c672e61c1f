package place

import "github.com/ebbgate/ebbgate/internal/core/plan"

// Machines fail together. Once two of a rack's gates have failed, a moved answer asks the rest only as a last
// resort, until the plan counts them as down too. New requests go on asking them: a silent gate costs one a round at most,
// and two slow gates would otherwise take a whole rack's room from the pool.
const (
	// suspectS outlasts the controllers' wait for a silent gate.
	suspectS = 1.5
	// A rack with over mostRackShare of the gates is never passed over, since too few would be left.
	mostRackShare = 1.0 / 3
)

type rack struct {
	// failed is the latest of its gates to fail, at failedS.
	failed        *gate
	failedS       float64
	suspectUntilS float64
}

// assignRacks groups the gates by their label.
func (p *Placer) assignRacks() {
	byName := map[string][]*plan.Member{}
	for _, member := range p.members {
		p.gates[member.Name].rack = nil
		if name := member.Labels[plan.RackLabel]; name != "" {
			byName[name] = append(byName[name], member)
		}
	}
	for _, members := range byName {
		if float64(len(members)) > mostRackShare*float64(len(p.members)) {
			continue
		}
		shared := &rack{}
		for _, member := range members {
			p.gates[member.Name].rack = shared
		}
	}
}

// fail notes that one of the rack's gates has failed. The rack may be nil.
func (r *rack) fail(nowS float64, failed *gate) {
	if r == nil {
		return
	}
	if r.failed != nil && r.failed != failed && nowS < r.failedS+suspectS {
		r.suspectUntilS = nowS + suspectS
	}
	r.failed, r.failedS = failed, nowS
}

func (r *rack) suspect(nowS float64) bool { return r != nil && nowS < r.suspectUntilS }
