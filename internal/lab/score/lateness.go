package score

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Lateness says how and where requests were late.
type Lateness struct {
	// Each late request counts under the first of these limits that it broke.
	FirstToken int `json:"first_token"`
	Gap        int `json:"gap"`
	Pace       int `json:"pace"`
	// Hops is the mean wait on each hop of the late requests that were slow to start, and Timed is how many those are.
	Hops  record.Hops `json:"hops,omitzero"`
	Timed int         `json:"timed,omitempty"`
	// Routers and Gates list those with late requests, the most first. A request counts for the first that had it.
	Routers []LateNode `json:"routers"`
	Gates   []LateNode `json:"gates"`
}

// LateNode is one router's or gate's part in lateness.
type LateNode struct {
	Index  int `json:"index"`
	Served int `json:"served"`
	Late   int `json:"late"`
	// ToEngineS is the mean time that its late requests took from the client to an engine.
	ToEngineS float64 `json:"to_engine_s"`
}

// lateBy is the limit that a request broke.
type lateBy uint8

const (
	onTime lateBy = iota
	lateFirst
	lateGap
	latePace
)

type lateness struct {
	fleet          scenario.Fleet
	counts         [latePace + 1]int
	routers, gates lateNodes
	hops           record.Hops
	timed          int
}

type lateNodes map[int]*LateNode

func newLateness(run *record.Run) *lateness {
	return &lateness{
		fleet:   run.Fleet(),
		routers: lateNodes{}, gates: lateNodes{},
	}
}

func (l *lateness) add(r *record.Request, runs []engineRun, by lateBy) {
	l.counts[by]++
	if by != onTime && r.Hops != nil && !r.Hops.Quick {
		l.timed++
		mean := func(meanS *float64, newS float64) { *meanS += (newS - *meanS) / float64(l.timed) }
		mean(&l.hops.EarlierS, r.Hops.EarlierS)
		mean(&l.hops.NetworkS, r.Hops.NetworkS)
		mean(&l.hops.PlacingS, r.Hops.PlacingS)
		mean(&l.hops.EngineS, r.Hops.EngineS)
	}
	if len(runs) == 0 {
		return
	}
	toEngineS := runs[0].startS - r.SentS
	l.routers.add(r.Router, by, toEngineS)
	if l.fleet.Machines > 0 && runs[0].Site == "" {
		l.gates.add(l.fleet.MachineOf(runs[0].Pool, runs[0].Index), by, toEngineS)
	}
}

func (nodes lateNodes) add(index int, by lateBy, toEngineS float64) {
	n := nodes[index]
	if n == nil {
		n = &LateNode{Index: index}
		nodes[index] = n
	}
	n.Served++
	if by != onTime {
		n.Late++
		n.ToEngineS += (toEngineS - n.ToEngineS) / float64(n.Late)
	}
}

func (nodes lateNodes) worstFirst() (late []LateNode) {
	for _, n := range nodes {
		if n.Late > 0 {
			late = append(late, *n)
		}
	}
	slices.SortFunc(late, func(a, b LateNode) int { return cmp.Or(cmp.Compare(b.Late, a.Late), cmp.Compare(a.Index, b.Index)) })
	return late
}

func (l *lateness) report() *Lateness {
	if l.counts[lateFirst]+l.counts[lateGap]+l.counts[latePace] == 0 {
		return nil
	}
	return &Lateness{
		FirstToken: l.counts[lateFirst], Gap: l.counts[lateGap], Pace: l.counts[latePace],
		Hops: l.hops, Timed: l.timed, Routers: l.routers.worstFirst(), Gates: l.gates.worstFirst(),
	}
}
