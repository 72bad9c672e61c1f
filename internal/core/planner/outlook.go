package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// outlookPeriodS is how often the long forecast is redone.
	outlookPeriodS = 1.0
	// actS is the time from a command to its effect on power: the plan's journey and the accelerators' own lag.
	actS = 0.4
	// offerShare is the part of the forecast that is offered, for error in the model.
	offerShare = 0.975
	// The offer also allows so many standard deviations for chance: at the deadline, and for the worst moment of a hold.
	offerSpreads, holdSpreads = 2.5, 3.5
	// By settledS all present work has ended.
	settledS = 1e6
	// heldFromS is when a cut must be whole, and heldForS the shortest hold that the offer covers.
	heldFromS, heldForS = 30.0, 90.0
)

// horizonsS are the times ahead at which a curve is computed.
var horizonsS = [...]float64{0, 2, 4, 6, 8, deadlineS, 15, 20, heldFromS, 60, heldForS, 150, plan.NoticeS}

// curve is facility power in kW at each of horizonsS.
type curve [len(horizonsS)]float64

func (c *curve) at(horizonS float64) float64 {
	for i := 1; i < len(c); i++ {
		if horizonS <= horizonsS[i] {
			share := max(horizonS-horizonsS[i-1], 0) / (horizonsS[i] - horizonsS[i-1])
			return c[i-1] + share*(c[i]-c[i-1])
		}
	}
	return c[len(c)-1]
}

// outlook is how low power would go if the deepest safe cut began now.
type outlook struct {
	madeAtS, ageS float64
	made          bool
	commandID     string
	baselineKW    float64
	// drains has one a pool for each of horizonsS, and then for settledS.
	drains [len(horizonsS) + 1][]drain
	// deepest makes the moves, and unmoved none.
	deepest, unmoved curve
	moves            moves
	// doubtKW is the standard deviation of the drain at the deadline, and noiseKW that of power once packed.
	doubtKW, noiseKW float64
	// stuck counts each pool's instances that will hardly empty by the deadline, so closing them gains no speed.
	stuck       []int
	availableKW float64
}

// drainsAt returns each pool's drain at one of horizonsS, or at settledS.
func (o *outlook) drainsAt(horizonS float64) []drain {
	at, _ := slices.BinarySearch(horizonsS[:], horizonS)
	return o.drains[at]
}

// refreshOutlook makes a new outlook if the last is stale, or was made under another command.
func (p *Planner) refreshOutlook(nowS float64, order *plan.Order, stale bool) {
	o := &p.outlook
	commandID := ""
	if order != nil {
		commandID = order.CommandID
	}
	if o.ageS = nowS - o.madeAtS; o.made && !stale && commandID == o.commandID {
		return
	}
	if order != nil {
		o.baselineKW = order.BaselineKW
	} else {
		o.baselineKW, _ = p.BaselineKW(nowS, plan.DefaultBaselineS)
	}
	p.refreshDrains(nowS)
	o.moves = p.bestMoves()
	deepest := p.fewest(o.moves)
	o.deepest, o.unmoved = p.curveOf(o.moves), p.curveOf(nil)
	var doubt, noise float64
	o.stuck = make([]int, len(p.pools))
	for id, pool := range p.pools {
		dr, awake := &o.drainsAt(deadlineS)[id], deepest.count[id]
		o.stuck[id] = mostWithin(0, dr.count, func(n int) bool { return dr.of(n).busy > 0.99*float64(n) })
		doubt += dr.of(dr.count).variance - dr.of(awake).variance
		noise += pool.packedVariance(p.demand(pool.id, o.moves))
	}
	o.doubtKW, o.noiseKW = math.Sqrt(max(doubt, 0))/1000, math.Sqrt(noise)/1000

	// A fall in the offer shows at once; a rise has to last.
	firmKW := p.firmKW(o.baselineKW)
	if !o.made || firmKW < 0.97*o.availableKW {
		o.availableKW = firmKW
	}
	approach(&o.availableKW, firmKW, o.ageS, 3)
	if order == nil {
		p.followCommitment(o.ageS)
	}
	o.made, o.madeAtS, o.ageS, o.commandID = true, nowS, 0, commandID
}

func (p *Planner) refreshDrains(nowS float64) {
	o := &p.outlook
	for id, pool := range p.pools {
		var drains [len(o.drains)]*drain
		for at := range drains {
			if len(o.drains[at]) == id {
				o.drains[at] = append(o.drains[at], drain{horizonS: settledS})
			}
			if drains[at] = &o.drains[at][id]; at < len(horizonsS) {
				drains[at].horizonS = horizonsS[at] - actS
			}
		}
		pool.compareHardware(p.demand(pool.id, nil))
		pool.forecastDrains(nowS, drains[:]...)
	}
}

// curveOf forecasts the deepest cut with some moves.
func (p *Planner) curveOf(m moves) (c curve) {
	c[0] = p.power.KWIf(0)
	for at := 1; at < len(c); at++ {
		c[at] = p.forecastKW(p.outlook.drains[at], p.fewestAt(horizonsS[at], m))
	}
	p.power.AddCooling(horizonsS[:], c[:])
	return c
}

// settledKW is facility power, before cooling moves, once only an allocation's own work is left.
func (p *Planner) settledKW(a allocation) float64 {
	return p.forecastKW(p.outlook.drainsAt(settledS), a)
}

// firmKW is the largest cut from a baseline that would meet the deadline, stay there, and be held whole.
func (p *Planner) firmKW(baselineKW float64) float64 {
	o := &p.outlook
	if !p.traffic.learned() {
		return 0
	}
	inTimeKW := baselineKW - o.deepest.at(deadlineS) - offerSpreads*math.Hypot(o.doubtKW, o.noiseKW)
	for at, horizonS := range horizonsS {
		if horizonS > deadlineS {
			inTimeKW = min(inTimeKW, baselineKW-o.deepest[at]-holdSpreads*o.noiseKW)
		}
	}
	heldKW := baselineKW - (o.deepest.at(heldFromS)+o.deepest.at(60)+o.deepest.at(heldForS))/3 - o.noiseKW
	return max(offerShare*p.power.Credit()*min(inTimeKW/deadlineShare, heldKW)-p.power.MarginKW(), 0)
}

// Preview is what a cut would do if it were called now.
type Preview struct {
	CutKW      float64 `json:"cut_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// Firm is whether the cut is within the offer.
	Firm bool `json:"firm"`
	// ReachS is the forecast time to 90%, or nil if that is out of reach.
	ReachS *float64 `json:"reach_s"`
	// LeadS is the notice that it needs to be whole at its start, or nil if none is enough.
	LeadS *float64 `json:"lead_s"`
	// DeliverableKW is the cut forecast for 30 s after the command.
	DeliverableKW float64 `json:"deliverable_kw"`
	// FlexShare is the share of flexible work that holding it would move off its first pool.
	FlexShare float64 `json:"flex_share"`
}

// Preview forecasts a cut without changing anything.
func (p *Planner) Preview(cutKW float64) Preview {
	o := &p.outlook
	preview := Preview{
		CutKW:         cutKW,
		BaselineKW:    o.baselineKW,
		LeadS:         p.leadS(cutKW),
		Firm:          cutKW <= o.availableKW,
		DeliverableKW: min(max(o.baselineKW-o.deepest.at(heldFromS), 0), cutKW),
		FlexShare:     p.neededMoves(o.baselineKW, o.baselineKW-cutKW).most(),
	}
	const tenths = heldForS * 10
	tenth := mostWithin(0, tenths, func(tenth int) bool {
		return o.baselineKW-o.deepest.at(float64(tenth)/10) < deadlineShare*cutKW
	})
	if tenth < tenths {
		preview.ReachS = new(float64(tenth+1) / 10)
	}
	return preview
}
