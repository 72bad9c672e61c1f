package rival

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// steering is a rival's own part of a plan. It starts from one in which everything is open.
type steering func(c *controller, nowS float64, order *plan.Order, p *plan.Plan)

// controller is what the rivals' controllers share. It borrows the baseline and
// the bound on answer lengths from Ebbgate's planner, which it never tells of a command.
type controller struct {
	virtual.Planner
	steer   steering
	classes fleet.Classes

	firstSlot map[string]plan.Slot
	pools     [larkspur.PoolCount][]plan.Slot
	profiles  [larkspur.PoolCount]*model.Profile
	running   []int
	meterKW   float64
	last      *plan.Plan

	// Fading sums of what gates have reported.
	started                              [larkspur.ClassCount]float64
	promptTokens, finished, outputTokens float64
	spanS, stepS                         float64
}

func steered(newSteering func() steering) func(planner.Settings) virtual.Planner {
	return func(settings planner.Settings) virtual.Planner {
		return &controller{Planner: newSpreadPlanner(settings), steer: newSteering(), classes: settings.Classes}
	}
}

func (c *controller) SetRoster(roster plan.Roster) {
	c.Planner.SetRoster(roster)
	c.firstSlot, c.running = map[string]plan.Slot{}, make([]int, roster.SlotCount)
	for _, member := range roster.Members {
		c.firstSlot[member.Name] = member.FirstSlot
		for i := range member.Instances {
			in := &member.Instances[i]
			pool := larkspur.PoolNamed(in.Pool)
			c.pools[pool] = append(c.pools[pool], member.FirstSlot+plan.Slot(i))
			c.profiles[pool] = &in.Profile
		}
	}
}

func (c *controller) Gate(nowS float64, gate report.Gate) {
	first := int(c.firstSlot[gate.Name])
	for i := range gate.Instances {
		in := &gate.Instances[i]
		c.running[first+i] = len(in.Running)
		for _, started := range in.Started {
			c.started[started.Flow.Class()]++
			c.promptTokens += float64(started.PromptTokens)
		}
		for _, finished := range in.Finished {
			c.finished++
			c.outputTokens += float64(finished.Growth.ToTokens)
		}
	}
	c.Planner.Gate(nowS, gate)
}

func (c *controller) Meter(nowS, kw float64) {
	c.meterKW = kw
	c.Planner.Meter(nowS, kw)
}

func (c *controller) Step(nowS float64, order *plan.Order) planner.Decision {
	c.fade(nowS)
	decision := c.Planner.Step(nowS, nil)
	p := *decision.Plan
	p.Roles = slices.Clone(p.Roles)
	decision.Plan = &p
	decision.Loads = make(plan.Loads, len(c.running))
	decision.Status.AvailableKW = 0
	for slot, running := range c.running {
		decision.Loads[slot] = plan.Load(min(running, int(plan.FullLoad)))
	}
	if order != nil {
		p.Cut = &plan.Cut{CommandID: order.CommandID, LeftS: order.EndS - nowS, ReleaseS: order.ReleaseS}
		c.describe(nowS, order, &decision.Status)
	}
	c.steer(c, nowS, order, &p)
	c.last = &p
	return decision
}

// Schedule keeps the last plan's open set for as long as power is limited.
func (c *controller) Schedule(aims []plan.Aim) plan.Schedule {
	schedule := plan.Schedule{Groups: make([]uint8, len(c.last.Roles))}
	for slot, role := range c.last.Roles {
		if role != plan.Open {
			schedule.Groups[slot] = 1
		}
	}
	for _, aim := range aims {
		stage := plan.Stage{AtS: aim.AtS, CommandID: aim.CommandID, Open: []float32{1, 1}}
		if aim.CommandID != "" {
			stage.Open[1], stage.Moves = 0, c.last.Moves
		}
		schedule.Stages = append(schedule.Stages, stage)
	}
	return schedule
}

func (c *controller) fade(nowS float64) {
	const memoryS = 10
	elapsedS := min(nowS-c.stepS, plan.PeriodS)
	keep := math.Exp(-elapsedS / memoryS)
	c.stepS, c.spanS = nowS, c.spanS+elapsedS
	for _, sum := range []*float64{&c.started[0], &c.started[1], &c.started[2], &c.promptTokens, &c.finished, &c.outputTokens, &c.spanS} {
		*sum *= keep
	}
}

// describe gives the status that a meter alone allows.
func (c *controller) describe(nowS float64, order *plan.Order, status *planner.Status) {
	status.CommandID = order.CommandID
	status.BaselineKW = order.BaselineKW
	status.TargetKW = order.CutKW
	status.DeliveredKW = order.BaselineKW - c.meterKW
	status.DeliverableKW = status.DeliveredKW
	status.ShortfallKW = max(0, order.CutKW-status.DeliveredKW)
	switch {
	case nowS >= order.EndS:
		status.State = "releasing"
	case status.DeliveredKW < 0.9*order.CutKW:
		status.State = "short"
	default:
		status.State = "holding"
	}
}

// depth is 1 during a command, and falls to 0 through its release.
func depth(nowS float64, order *plan.Order) float64 {
	if order == nil {
		return 0
	}
	return min(max(1-(nowS-order.EndS)/order.ReleaseS, 0), 1)
}

// packedCount is how many instances carry a pool's traffic at 70% of its latency target.
func (c *controller) packedCount(pool larkspur.Pool, flexToSmall float64) float64 {
	if c.finished < 1 || len(c.pools[pool]) == 0 {
		return float64(len(c.pools[pool]))
	}
	started := c.started[larkspur.ClassLarge] + (1-flexToSmall)*c.started[larkspur.ClassFlex]
	class := larkspur.ClassLarge
	if pool == larkspur.Small {
		started = c.started[larkspur.ClassSmall] + flexToSmall*c.started[larkspur.ClassFlex]
		class = larkspur.ClassSmall
	}
	traffic := Traffic{
		PerS:         started / c.spanS,
		PromptTokens: c.promptTokens / (c.started[0] + c.started[1] + c.started[2]),
		OutputTokens: c.outputTokens / c.finished,
	}
	traffic.KVTokens = traffic.PromptTokens + traffic.OutputTokens/2
	const share = 0.7
	return traffic.Instances(c.profiles[pool], share*c.classes[class].PerTokenS(), share, traffic.PromptTokens+2*traffic.OutputTokens)
}

// pack closes a share of the instances that a pool can spare, the emptiest first.
func (c *controller) pack(p *plan.Plan, pool larkspur.Pool, share float64) {
	if share <= 0 {
		return
	}
	fullest := slices.DeleteFunc(slices.Clone(c.pools[pool]), func(slot plan.Slot) bool { return p.Roles[slot] == plan.Out })
	slices.SortStableFunc(fullest, func(a, b plan.Slot) int { return cmp.Compare(c.running[b], c.running[a]) })
	spare := max(0, float64(len(fullest))-max(1, c.packedCount(pool, p.Moves[larkspur.ClassFlex.String()].Share)))
	closed := fullest[len(fullest)-int(share*spare):]
	for _, slot := range closed {
		p.Roles[slot] = plan.Closed
	}
	p.Pools[pool.Name()] = plan.PoolPlan{Overflow: closed}
}

func (c *controller) packBoth(p *plan.Plan, share float64) {
	for _, pool := range larkspur.Pools {
		c.pack(p, pool, share)
	}
}
