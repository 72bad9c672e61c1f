package forecast

// Allocation says what each pool's instances do, and which work they get. An instance is busy, idle or resting.
type Allocation struct {
	// Busy counts, for each pool, the instances that are kept at work. They are the first in the pool's ranking.
	Busy []int
	// Resting is nil, or has an entry for each pool.
	Resting []Resting
	Moves   Moves
	// Unsteered is set for nodes that have no plans. They place at random, so some of those instances are empty at any moment.
	Unsteered bool
	// Deepest is set for the deepest cut, in which no brief request runs alone.
	Deepest bool
	// Growth is the share by which traffic has grown.
	Growth float64
}

// Resting describes instances that draw less than idle ones, and can take no work. They are the last in their pool's ranking.
type Resting struct {
	Count int
	// From InS ahead, each of them draws SavedW less than an idle instance.
	SavedW, InS float64
}

// Awake counts the instances of a pool that are not resting.
func (a *Allocation) Awake(p *Pool) int {
	if a.Resting == nil {
		return len(p.Instances)
	}
	return len(p.Instances) - a.Resting[p.ID].Count
}

// Idle counts the instances of a pool that are awake, and are given no work.
func (a *Allocation) Idle(p *Pool) int { return a.Awake(p) - a.Busy[p.ID] }

// restSavesW is how much less a pool draws at a time ahead, because some of its instances rest.
func (a *Allocation) restSavesW(p *Pool, aheadS float64) float64 {
	if a.Resting == nil || aheadS < a.Resting[p.ID].InS {
		return 0
	}
	return float64(a.Resting[p.ID].Count) * a.Resting[p.ID].SavedW
}

// Moves is what levers do to the traffic. It has an entry for each report.Flow. A nil one leaves every flow in its first pool.
type Moves []Move

// Move takes a share of a flow from its first pool, and gives some or all of that share to another.
// What is taken and not given is no load on this site.
type Move struct {
	Taken, Given float64
	To           int
	// Held is the part of Taken that waits, and Away the part that leaves the area.
	Held, Away float64
	// Contexts is the share of the flow's long contexts that leave the area. Their part of the flow is in Away.
	Contexts float64
}

// Share is how much of a flow the pool's Instances get.
func (p *Pool) Share(f *Flow, moves Moves) float64 {
	var move Move
	if int(f.ID) < len(moves) {
		move = moves[f.ID]
	}
	switch p.ID {
	case f.FirstPool:
		return (1 - move.Taken) * (1 - p.CanaryShare)
	case move.To:
		return move.Given * (1 - p.CanaryShare)
	default:
		return 0
	}
}
