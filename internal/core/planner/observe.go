package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func (p *pool) learn(i *instance, next *report.Instance) {
	p.keepers.learn(next)
	if i.role == plan.Keeper { // its work teaches of kinds, but is no part of the traffic that the other instances must carry
		for at := range next.Grown {
			p.traffic.learner.Grow(&next.Grown[at])
		}
		for at := range next.Finished {
			p.traffic.learner.End(&next.Finished[at].Growth)
		}
		return
	}
	p.traffic.learn(i.answers, next, p.stallTokens())
	for at := range next.Finished {
		p.Lanes.finished(&next.Finished[at])
	}
	for _, started := range next.Started {
		p.countLane(i.duty, started)
		p.started++
		if started.Overflow {
			p.overflowed++
		}
	}
}

// observe works out from the latest reports which instances can be used, and what the pool draws.
// It returns what their sensors read.
func (p *pool) observe(nowS, elapsedS float64, contact *contact) (readings metering.Readings) {
	p.observeTraffic(elapsedS)
	p.usable, p.ranked, p.shared, p.busy, p.usableW, p.draw = p.usable[:0], false, 0, 0, 0, metering.Draw{}
	var slowdown ratio
	var unheard []*instance
	answers := 0
	for _, i := range p.instances {
		answers += len(i.answers)
		p.draw.Accelerators += i.hardware.profile.Accelerators
		p.draw.IdleW += i.hardware.profile.IdleW
		switch {
		case !i.machine.heard:
			unheard = append(unheard, i)
		case i.machine.silent(nowS):
			watts := p.silentW(nowS, i)
			p.guesses.note(i, watts)
			if p.assumeDrawing(i, watts); contact.cutOff && !i.machine.silent(contact.lastS) {
				p.use(i, watts)
			}
		default:
			p.classify(nowS, i, elapsedS)
			if i.running() > 0 {
				slowdown.add(float64(i.slowdown), 1)
			}
			if nowS-i.changedAtS > settledReadingS && i.up {
				readings.Add(float64(i.measuredW), i.profileW(nowS), i.running() > 0)
			}
		}
	}
	// A machine that this leader has never heard from is taken to be like the rest, or like the pool was.
	if heard := len(p.instances) - len(unheard); heard > len(unheard) || heard > 0 && p.MeanW == 0 {
		p.MeanW = p.draw.AcceleratorW / float64(heard)
	}
	p.draw.Unheard = len(unheard)
	// An island's share of the work may be too little to wake all of it, and its clients may or may not leave.
	const stayShare = 0.5
	p.draw.StrandedW *= stayShare * busyAtRandom(float64(answers)/float64(max(len(p.instances), 1)))
	for _, i := range unheard {
		p.assumeDrawing(i, max(p.MeanW, p.IdleGain*i.hardware.profile.IdleW))
	}
	if p.prepares {
		p.takeKeepers(nowS, elapsedS)
	}
	p.slowdown = cmp.Or(slowdown.value(), p.slowdown, 1)
	p.profile = p.typical.Slowed(p.slowdown)
	p.packed = p.roomAt(packedPace * p.perTokenS)
	return readings
}

// classify accounts for an instance that is reporting.
func (p *pool) classify(nowS float64, i *instance, elapsedS float64) {
	watts := p.watts(nowS, i)
	p.draw.AcceleratorW += watts
	p.guesses.check(nowS, i, watts, &p.draw)
	if i.running() > 0 {
		i.followSlowdown(elapsedS)
	}
	p.use(i, watts)
}

// use counts an instance as usable, if it may take work.
func (p *pool) use(i *instance, watts float64) {
	if i.machine.cordoned || !i.up || p.name == unlisted {
		i.setAside()
		return
	}
	p.usable = append(p.usable, i)
	p.usableW += watts
	if i.running() > 0 {
		p.busy++
	}
	if i.foreign > 0 {
		p.shared++
	}
}

// assumeDrawing accounts for an instance that is not reporting.
func (p *pool) assumeDrawing(i *instance, watts float64) {
	i.setAside()
	profile := &i.hardware.profile
	p.draw.AcceleratorW += watts
	p.draw.SilentLessW += watts - p.IdleGain*profile.IdleW
	p.draw.SilentMoreW += max(p.BusyGain*profile.PrefillW-watts, 0)
	if i.machine.stranding == newlyStranded {
		p.draw.StrandedW += max(p.BusyGain*profile.DecodeW(1)-watts, 0)
	}
}

func (i *instance) setAside() {
	i.role, i.duty = plan.Out, asleep
	if i.machine.cordoned {
		i.role = plan.Barred
	}
}

func (p *pool) observeTraffic(elapsedS float64) {
	if elapsedS > 0 {
		approach(&p.StartedPerS, float64(p.started)/elapsedS, elapsedS, 2)
		approach(&p.OverflowPerS, float64(p.overflowed)/elapsedS, elapsedS, 2)
		p.started, p.overflowed = 0, 0
	}
}
