package planner

import "slices"

// MaxBaselineS is the longest window that a baseline can be taken over.
const MaxBaselineS = 900.0

// recallS is how long the gates' pasts are of use once the first has come. They carry no times, and are taken to end now.
const recallS = 10.0

// recallPast is, for each second before this planner began, what the fleet drew beyond
// what it does now. It is nil except once, when nearly every gate has told of a spell with no plans.
func (p *Planner) recallPast(nowS float64) trace {
	if p.recalled || p.pastTellers == 0 || nowS > p.firstToldAtS+recallS || 10*p.pastTellers < 9*len(p.machines) {
		return nil
	}
	p.recalled = true
	var past trace
	for _, m := range p.machines {
		nowW := 0.0
		for _, i := range m.instances {
			nowW += i.profileW()
		}
		for second, watts := range m.pastW {
			if second == len(past) {
				past = append(past, sample{AtS: nowS - float64(second+1)})
			}
			past[second].KW += (float64(watts) - nowW) / 1000
		}
		m.pastW = nil
	}
	slices.Reverse(past)
	return past
}

// record keeps the estimate once a second, and fills in the past.
func (e *estimator) record(nowS float64, past trace) {
	if len(past) > 0 {
		e.estimated = e.estimated.before(past[0].AtS - 0.5)
	}
	for _, s := range past {
		e.estimated = append(e.estimated, sample{s.AtS, e.nowKW() + s.KW})
	}
	if len(e.estimated) == 0 || nowS-e.estimated[len(e.estimated)-1].AtS > 0.9 {
		e.estimated = append(e.estimated.since(nowS-MaxBaselineS), sample{nowS, e.nowKW()})
	}
}

// BaselineKW is mean facility power over the last windowS: by the meter, and by the model where
// the meter gave no readings. It is measured if the meter covered at least half of that time.
// If nobody was watching at all, it is the last windowS that a controller was.
func (p *Planner) BaselineKW(nowS, windowS float64) (kw float64, measured bool) {
	e := &p.power
	estimated := e.estimated.since(nowS - windowS)
	if float64(len(estimated)) < windowS/2 {
		estimated = e.estimated[max(len(e.estimated)-int(windowS), 0):]
	}
	if len(estimated) == 0 {
		return e.nowKW(), false
	}
	metered := e.metered.since(estimated[0].AtS - 1)
	unmetered := slices.DeleteFunc(slices.Clone(estimated), func(s sample) bool {
		next := metered.since(s.AtS - 1.5)
		return len(next) > 0 && next[0].AtS < s.AtS+1.5
	})
	meteredCount := len(estimated) - len(unmetered)
	kw = (float64(meteredCount)*metered.mean() + float64(len(unmetered))*unmetered.mean()) / float64(len(estimated))
	return kw, float64(e.metered.since(nowS-windowS).seconds()) >= windowS/2
}
