package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// This file says what nodes may be doing while they are out of touch with the planner.

// obeyed reports whether plans are reaching most gates. If not, what the fleet does says nothing about them.
func (e *estimator) obeyed(nowS float64) bool {
	current := 0
	for _, m := range e.serving {
		if nowS-m.versionAtS < silentS {
			current++
		}
	}
	return 2*current > len(e.serving)
}

// inReach reports whether a new command would be carried out: some gates report, and most of those get plans.
func (e *estimator) inReach(nowS float64) bool {
	reporting, current := 0, 0
	for _, m := range e.serving {
		if m.silent(nowS) {
			continue
		}
		reporting++
		if nowS-m.versionAtS < plan.StaleS {
			current++
		}
	}
	return 2*current > reporting
}

// contact is when the planner last heard from any node. While it is cut off from all, it plans from the fleet
// as it was then and learns nothing: its plans may still get out, and the traffic has not stopped.
type contact struct {
	lastS  float64
	cutOff bool
	// lostS is lastS as of the latest time that it was cut off. The machines that it had then are awaited until awaitedUntilS.
	lostS, awaitedUntilS float64
	// beganS is the planner's first step, or its first after a pause, and leaderlessS how long nobody had led before that.
	beganS, leaderlessS float64
}

func (c *contact) follow(nowS float64, routers int) {
	if c.cutOff = routers > 0 && nowS-c.lastS > silentS/2; c.cutOff {
		c.lostS, c.awaitedUntilS = c.lastS, nowS+silentS
	}
}

// awaits reports whether a silent machine stays in the plan. Gates do not all come back at once,
// and a plan made from the first few would wake idle instances in place of the others' busy ones.
func (c *contact) awaits(nowS float64, m *machine) bool {
	return nowS < c.awaitedUntilS && !m.silent(c.lostS)
}

// waitedS is how long an order's sender may have been kept waiting for a leader. Its deadline counts from the first try.
func (c *contact) waitedS(order *plan.Order) float64 {
	const retryS = 1.5
	if math.Abs(order.StartS-c.beganS) > retryS {
		return order.WaitedS
	}
	return max(order.WaitedS, min(c.leaderlessS, forecast.DeadlineS/2)) // not every sender tells of its earlier tries
}

// unsettledS is how long the site may have had no leader, if this planner hands over now. One that has only just begun may be a stand-in.
func (c *contact) unsettledS(nowS float64) float64 {
	if c.leaderlessS == 0 || nowS-c.beganS > forecast.DeadlineS/2 {
		return 0
	}
	return c.leaderlessS + nowS - c.beganS
}

// stranding says whether a silent machine may be on an island with routers, which would wake it unseen.
type stranding uint8

const (
	unjudged stranding = iota
	newlyStranded
	judged
)

// findIslands marks, for one step, the machines that have just fallen silent together with a router.
func (e *estimator) findIslands(nowS float64) {
	var fallen []*machine
	quiet := 0
	for _, m := range e.serving {
		if !m.heard || nowS-m.heardAtS > silentS/2 {
			quiet++
		}
		switch {
		case !m.silent(nowS):
			m.stranding = unjudged
		case m.stranding == unjudged && m.heard:
			fallen = append(fallen, m)
			fallthrough
		default:
			m.stranding = judged
		}
	}
	if len(fallen) == 0 || 2*quiet > len(e.serving) || e.routersReachAll(nowS) {
		return // it is this controller that is cut off, from most of the fleet or from just these
	}
	for _, r := range e.routers {
		if quietS := nowS - r.heardAtS; quietS > silentS/2 && quietS < 2*silentS {
			for _, m := range fallen {
				m.stranding = newlyStranded
			}
			return
		}
	}
}

// routersReachAll reports whether most routers are heard, and every gate answers them or has refused their connection.
func (e *estimator) routersReachAll(nowS float64) bool {
	witnesses := 0
	for _, r := range e.routers {
		if nowS-r.heardAtS > silentS/2 {
			continue
		}
		witnesses++
		if r.silentGates > 0 {
			return false
		}
	}
	return 2*witnesses > len(e.routers)
}

// followDrains counts the time in which silent machines are known not to be paused. They get no new work, so their answers run out.
func (e *estimator) followDrains(nowS, elapsedS float64) {
	reached := e.routersReachAll(nowS)
	for _, m := range e.serving {
		if !m.silent(nowS) {
			m.drainedForS = 0
		} else if reached {
			m.drainedForS += elapsedS
		}
	}
}

// silentW is what a silent instance is taken to draw.
func (e *estimator) silentW(p *pool, i *instance) float64 {
	watts := p.heardW(e.latest.NowS, i)
	if i.hung || i.machine.drainedForS == 0 || len(i.Answers) == 0 || i.Foreign > 0 {
		return watts
	}
	busy := e.latest.Outlasts(&p.Pool, &i.Instance, i.machine.drainedForS)
	return numeric.Between(p.IdleGain*i.Hardware.Profile.IdleW, watts, busy)
}

// guesses has what each silent instance was last taken to draw.
type guesses map[plan.Slot]guess

type guess struct{ watts, heardAtS float64 }

func (g *guesses) note(i *instance, watts float64) {
	if *g == nil {
		*g = guesses{}
	}
	(*g)[i.Slot] = guess{watts, i.machine.heardAtS}
}

// check sets an instance that has just reported again beside the guess.
func (g *guesses) check(nowS float64, i *instance, watts float64, draw *metering.Draw) {
	if guessed, ok := (*g)[i.Slot]; ok {
		if !i.up && !i.hung { // what its gate's tests now draw says nothing of the silence
			watts = min(watts, guessed.watts)
		}
		draw.Add(metering.Draw{ReturnedW: watts - guessed.watts, ReturnedAfterS: nowS - guessed.heardAtS})
		delete(*g, i.Slot)
	}
}

// exposedKW is what the machines that have just lost touch could soon add: their idle instances
// may be woken by routers that are cut off with them, and their answers may start again elsewhere.
func (e *estimator) exposedKW(nowS float64) float64 {
	const quietS, shownS = 2.5 * plan.PeriodS, plan.StaleS + 2
	watts := 0.0
	for _, m := range e.serving {
		planAgeS := nowS - m.versionAtS
		if m.heard && planAgeS < shownS && (planAgeS > plan.OverdueS || nowS-m.heardAtS > quietS) {
			for _, i := range m.instances {
				watts += i.pool.WakeW()
			}
		}
	}
	return watts / 1000
}
