package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// settledReadingS is how long a load must hold before a one-second power reading reflects it.
	settledReadingS = 2.5
	// vacantS is how long the count of vacant instances is averaged over.
	vacantS = 2.0
	// An island's share of the work may be too little to wake all of it, and only stayShare of its clients may stay.
	stayShare = 0.5
)

// learn takes an instance's report, sinceS after its last.
func (p *pool) learn(i *instance, next *report.Instance, sinceS float64) {
	if i.serves != nil { // the decoders tell of the same requests
		return
	}
	p.searches.learn(i, next)
	p.workers.learn(next)
	p.traffic.learnKinds(next)
	p.revisions.learn(i, next)
	p.overlap.learn(next)
	p.learnLongPrompts(next)
	for at := range next.Unread {
		p.takeBackUnread(&next.Unread[at])
	}
	p.mix.learn(next)
	p.tier.learn(next)
	// A report may come late, and so may the tokens in it.
	p.traffic.learnFlows(i.Answers, next, (sinceS+silentS)/i.Hardware.Profile.DecodeS(0))
	for at := range next.Started {
		started := &next.Started[at]
		p.traffic.learnStart(started, next.StartedContexts.Of(at), next.StartedSequences.Of(at), &p.Pool, i.Role)
		if !started.Moved {
			p.paces.started(&p.Pool, started)
		}
	}
	for at := range next.Finished {
		if f := p.traffic.flow(next.Finished[at].Flow); f != nil && f.described.FirstPool == p.ID {
			p.finished(&next.Finished[at], p.usualSlowdown(&i.Instance)/float64(cmp.Or(next.Slowdown, 1)))
		}
	}
}

// observe works out from the latest reports which instances can be used, and what the pool draws.
// It returns what their sensors read. silentW gives the power of an instance that does not report.
func (p *pool) observe(nowS, elapsedS float64, contact *contact, silentW func(*pool, *instance) float64) (readings metering.Readings) {
	p.usable, p.draw, p.sharedW = p.usable[:0], metering.Draw{}, 0
	p.IdleGain, p.BusyGain = p.gains.IdleGain, p.gains.BusyGain
	var unheard []*instance
	var answers, vacant, busy, slowdowns, counted float64
	for _, i := range p.all {
		answers += float64(len(i.Answers))
		var others metering.Draw
		if i.uncounted > 0 { // its draw is taken apart from the others', and then in part
			others, p.draw = p.draw, metering.Draw{}
		}
		p.draw.Accelerators += i.Hardware.Profile.Accelerators
		p.draw.IdleW += i.Hardware.Profile.IdleW
		switch {
		case i.away():
			p.observeAway(i)
		case i.silent && !i.machine.heard:
			unheard = append(unheard, i)
		case i.silent:
			p.observeSilent(i, silentW(p, i), contact.awaits(nowS, i.machine))
		case i.hung && i.measuredW == 0: // only the meter can tell whether it has stopped, or spins
			watts := p.heardW(nowS, i)
			p.guesses.check(nowS, i, watts, &p.draw)
			p.assumeDrawing(i, watts)
			p.draw.HungW += watts - p.watts(nowS, i)
		default:
			p.observeHeard(nowS, i)
			if i.Running() > 0 {
				i.followSlowdown(elapsedS)
				busy, slowdowns = busy+1, slowdowns+p.usualSlowdown(&i.Instance)
			} else if i.Role == plan.Solo || i.Role == plan.Quick {
				vacant++
			}
			switch {
			case !i.up || i.suspect || i.uncounted > 0:
			case i.serves != nil:
				readings.AddUnsettled(float64(i.measuredW), float64(i.modelW), i.Hardware.Profile.IdleW, i.Hardware.Profile.PrefillW)
			case nowS-i.ChangedAtS > settledReadingS:
				readings.Add(float64(i.measuredW), i.profileW(nowS), i.Running() > 0)
			}
			p.use(i)
		}
		if i.uncounted > 0 {
			p.countInPart(i, others)
		}
		if i.machine.heard || i.away() {
			counted += i.countedShare()
		}
	}
	p.draw.StrandedW *= stayShare * numeric.Ratio(forecast.BusyAtRandom(answers, float64(len(p.all))), float64(len(p.all)))
	p.assumeLikeTheRest(unheard, counted)
	numeric.Approach(&p.Vacant, vacant, elapsedS, vacantS)
	p.Slowdown = cmp.Or(numeric.Ratio(slowdowns, busy), p.Slowdown)
	p.reviseTypical(elapsedS)
	p.Profile = p.Typical.Slowed(p.Slowdown)
	return readings
}

// observeHeard accounts for an instance by its last report.
func (p *pool) observeHeard(nowS float64, i *instance) {
	watts, recentW := max(p.heardW(nowS, i), i.downW()), max(p.recentW(i), i.downW())
	if i.suspect { // that is only assumed, as for one that is known to hang
		recentW = max(recentW, watts)
		p.draw.HungW += watts - p.watts(nowS, i)
		p.draw.SilentLessW += watts - p.watts(nowS, i)
	}
	p.draw.AcceleratorW += watts
	p.draw.RecentW += recentW
	p.guesses.check(nowS, i, watts, &p.draw)
	if !i.up {
		p.noteDown(i, watts-p.watts(nowS, i))
	}
}

// observeSilent accounts for an instance that has stopped reporting, and is taken to draw watts. One that is awaited stays in the plan.
func (p *pool) observeSilent(i *instance, watts float64, awaited bool) {
	p.guesses.note(i, watts)
	p.assumeDrawing(i, watts)
	if awaited {
		p.use(i)
	} else {
		p.draw.AbsentW += watts - p.IdleGain*i.Hardware.Profile.IdleW
	}
}

// countInPart adds to the other instances' draw the part of p.draw that is on the accelerators that count with this one.
func (p *pool) countInPart(i *instance, others metering.Draw) {
	share := i.countedShare()
	if !i.silent && i.Foreign == 0 { // a forecast does not expect foreign work to end
		p.sharedW += (1 - share) * max(p.draw.AcceleratorW-p.draw.IdleW, 0)
	}
	others.Add(p.draw.Times(share))
	p.draw = others
}

// noteDown accounts for an instance that is down, whose sensors read sensedW over what its load would draw.
func (p *pool) noteDown(i *instance, sensedW float64) {
	p.draw.SilentAccelerators += i.Hardware.Profile.Accelerators
	if !i.hung { // they trail a fall by seconds, which the meter must not take for a fall in other load
		p.draw.SilentLessW += sensedW
	}
}

// assumeLikeTheRest accounts for machines that this leader has never heard from. If they are most, it goes by what the pool was.
func (p *pool) assumeLikeTheRest(unheard []*instance, heard float64) {
	if heard > float64(len(unheard)) || heard > 0 && p.MeanW == 0 {
		p.MeanW = p.draw.AcceleratorW / heard
	}
	for _, i := range unheard {
		if i.countedShare() == 0 {
			i.takeOut()
			continue
		}
		watts := p.unheardW(i)
		p.assumeDrawing(i, watts)
		p.draw.AbsentW += max(watts-p.IdleGain*i.Hardware.Profile.IdleW, 0)
	}
}

// use counts an instance as usable, if it may take work.
func (p *pool) use(i *instance) {
	if i.cordoned || i.resting || !i.up || p.name == unlisted && i.serves == nil {
		i.takeOut()
		return
	}
	if i.serves != nil {
		if i.Role != plan.Capped { // which describeSides must know
			i.Role = plan.Open // until its group is opened
		}
		return
	}
	p.usable = append(p.usable, i)
}

// follow brings the pool's averages up to date, and sets its canaries aside.
func (p *pool) follow(nowS, elapsedS float64) {
	p.followLongPrompts(elapsedS)
	p.followContexts(elapsedS)
	p.followSearches(elapsedS)
	p.AsideW, p.AsideS = forecast.Normal{}, 0
	p.takeCanaries(elapsedS)
	p.setCanariesAside(nowS, elapsedS)
}

// list gives the estimate the instances that are steered. It changes nothing beyond the pool.
func (p *pool) list(nowS float64) {
	p.Instances, p.Pinned, p.Busy, p.NowW, p.RecentW = p.Instances[:0], 0, 0, 0, 0
	p.addInstances(nowS)
	p.shared = p.Pinned
	p.rank()
	p.pin()
}

func (p *pool) addInstances(nowS float64) {
	for _, i := range p.usable {
		p.Instances = append(p.Instances, &i.Instance)
		p.NowW += p.watts(nowS, i)
		p.RecentW += p.recentW(i)
		if i.Running() > 0 {
			p.Busy++
		}
		if i.Foreign > 0 {
			p.Pinned++
		}
	}
}

// assumeDrawing accounts for an instance that is not reporting.
func (p *pool) assumeDrawing(i *instance, watts float64) {
	i.takeOut()
	profile := &i.Hardware.Profile
	p.draw.AcceleratorW += watts
	p.draw.RecentW += watts
	p.draw.SilentAccelerators += profile.Accelerators
	p.draw.SilentLessW += watts - p.IdleGain*profile.IdleW
	p.draw.SilentMoreW += max(p.BusyGain*profile.PrefillW-watts, 0)
	wakeW := p.BusyGain*profile.DecodeW(1) - p.IdleGain*profile.IdleW
	p.draw.SilentVariance += wakeW * wakeW / 4
	if i.machine.stranding == newlyStranded {
		p.draw.StrandedW += max(p.BusyGain*profile.DecodeW(1)-watts, 0)
	}
}

func (i *instance) takeOut() {
	i.Role = plan.Out
	if i.resting {
		i.Role = i.restingRole()
	}
	if i.cordoned && i.Role != plan.Resting {
		i.Role = plan.Barred
	}
}
