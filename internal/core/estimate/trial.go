package estimate

import "math"

// A signal, such as a request's end user, may say much about its answer or nothing. So each of its values is first put on trial:
// the trial predicts every answer from its own earlier ones, and is scored against the kind that routers used for that request.
// Only a trial that predicts clearly better becomes a kind. A signal that is noise therefore changes no placement.

const (
	// mostTrials bounds a Learner's trials. A key may hold no more of them than are still free, so it never takes the last.
	mostTrials = 1 << 15
	// A trial is won once its answers are e^wonGain times likelier by its own odds. Each answer costs it tollGain, so that a difference
	// too small to matter never adds up. Its gain stops falling at leastGain, so that it can still win if its answers change.
	wonGain, tollGain, leastGain = 7, 0.05, -2
	// A trial's odds start from its rival's, which count as rivalAnswers of its own.
	rivalAnswers = 3
	// Odds rest on the last oddsAnswers that reached each mark.
	oddsAnswers = 200
	// A trial is dropped if it hears of no answer for trialS, or for up to mostTrialS as it hears of more.
	trialS, mostTrialS = 45, 300
	// sweepS is how often trials are looked over for that.
	sweepS = 5
)

// marks are the lengths by which trials are scored. An answer of about 500 tokens outlasts a cut's deadline.
var marks = [...]uint32{32, 128, 512, 2048}

// odds counts the answers that outgrew each mark, among all that outgrew the one before and have since passed or ended.
type odds [len(marks)]struct{ passed, all float32 }

// outcomes calls visit for each mark that a growth has passed, and for the one that it has ended short of.
// It leaves out the marks that answers may not reach within watchedS. Only those that end early have been heard of there.
func outcomes(g *Growth, ended bool, watchedS float32, visit func(mark int, passed bool)) {
	const slowTokenS = 0.04
	for mark, tokens := range marks {
		if watchedS < float32(tokens)*slowTokenS {
			return
		}
		if g.ToTokens <= tokens {
			if ended {
				visit(mark, false)
			}
			return
		}
		if g.FromTokens <= tokens {
			visit(mark, true)
		}
	}
}

func (o *odds) add(mark int, passed bool) {
	count := &o[mark]
	if count.all >= oddsAnswers {
		count.passed, count.all = count.passed*(1-1.0/oddsAnswers), count.all-1
	}
	count.all++
	if passed {
		count.passed++
	}
}

// chance is that of an outcome at a mark, given a prior chance that weighs as much as priorAnswers.
func (o *odds) chance(mark int, passed bool, prior, priorAnswers float32) float32 {
	seen := o[mark].passed
	if !passed {
		seen = o[mark].all - seen
	}
	return (seen + prior*priorAnswers) / (o[mark].all + priorAnswers)
}

// trial is the evidence on a kind that routers do not use yet.
type trial struct {
	odds  odds
	owner uint32
	// gain is the log of how much likelier its answers were by its own odds than by its rivals', less the tolls.
	gain float32
	// leftS is how much longer it is kept.
	leftS  float32
	beganS float64
}

// trials holds at most mostTrials. byOwner counts them by owner, and has no entry of 0. The zero value holds none.
type trials struct {
	byKind  map[uint32]*trial
	byOwner map[uint32]int
	// nowS is the time that has elapsed, and sweptS what it was at the last sweep.
	nowS, sweptS float64
}

// score counts a growth toward a kind's trial, if there is room for one. It reports whether the trial has been won.
func (ts *trials) score(kind, owner uint32, rival *Kind, g *Growth, ended bool) (won bool) {
	t := ts.byKind[kind]
	if t == nil {
		if ts.byOwner[owner] >= mostTrials-len(ts.byKind) {
			return false
		}
		if ts.byKind == nil {
			ts.byKind, ts.byOwner = map[uint32]*trial{}, map[uint32]int{}
		}
		t = &trial{owner: owner, beganS: ts.nowS}
		ts.byKind[kind] = t
		ts.byOwner[owner]++
	}
	t.leftS = min(t.leftS+trialS, mostTrialS)
	if t.gain >= wonGain { // its kind lasts only from the first answer that it sees begin
		return true
	}
	outcomes(g, ended, min(rival.AgeS, float32(ts.nowS-t.beganS)), func(mark int, passed bool) {
		expected := rival.odds.chance(mark, passed, 0.5, 1)
		t.gain += float32(math.Log(float64(t.odds.chance(mark, passed, expected, rivalAnswers) / expected)))
		t.odds.add(mark, passed)
	})
	if ended {
		t.gain = max(t.gain-tollGain, leastGain)
	}
	return t.gain >= wonGain
}

// expire drops the trials whose time has run out.
func (ts *trials) expire(elapsedS float64) {
	if ts.nowS += elapsedS; ts.nowS-ts.sweptS < sweepS {
		return
	}
	for kind, t := range ts.byKind {
		if t.leftS -= float32(ts.nowS - ts.sweptS); t.leftS > 0 {
			continue
		}
		delete(ts.byKind, kind)
		if ts.byOwner[t.owner]--; ts.byOwner[t.owner] == 0 {
			delete(ts.byOwner, t.owner)
		}
	}
	ts.sweptS = ts.nowS
}
