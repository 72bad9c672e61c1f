package planner

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// describeRooms tells routers what they need to price a request on each of a pool's instances.
func (p *pool) describeRooms(rooms []plan.Room) {
	for _, i := range p.usable {
		leftTokens := float32(i.Running())
		for _, answer := range i.Answers {
			if f := p.traffic.flow(answer.Flow()); f != nil {
				leftTokens += f.toGo[lengths.Bin(answer.Tokens())]
			}
		}
		loadingS := float32(0)
		for _, sibling := range i.machine.instances {
			loadingS += sibling.loadingS
		}
		rooms[i.Slot] = plan.Room{
			LoadingS: loadingS, Answers: uint16(i.Running()),
			LeftTokens: uint32(leftTokens), FreeTokens: uint32(max(i.Hardware.Profile.KVTokens-int(i.KVTokens), 0)),
			Crowding: i.crowding, SlackS: i.slackS,
		}
	}
}

var (
	leastContextShare = trial.Knob("CONTEXT_SHARE", 0.005)
	// A pool is priced from when long contexts that return are pricedShare of its work, until they are ten points under that.
	pricedShare = trial.Knob("PRICED_SHARE", 0.65)
)

// contextMix has the pool's recent requests with and without a long context that is likely to return.
type contextMix struct {
	kept, rest                              contextWork
	waitedTokens, tiedReads, arrivingTokens float64
	// moves are the last plan's.
	moves     forecast.Moves
	near, far fetchRecord
}

// fetchRecord has fading sums of report.Fetched.
type fetchRecord struct{ wantedTokens, foundTokens, timedTokens, waitS float64 }

// add fades by count and not by time, so that a tier that is seldom used is not forgotten.
func (r *fetchRecord) add(f *report.Fetched, remembered float64) {
	keep := 1 - 1/remembered
	if f.Counted {
		r.wantedTokens, r.foundTokens = keep*r.wantedTokens+float64(f.WantedTokens), keep*r.foundTokens+float64(f.FoundTokens)
	} else {
		r.timedTokens, r.waitS = keep*r.timedTokens+float64(f.WantedTokens), keep*r.waitS+float64(f.WaitS)
	}
}

func (r *fetchRecord) fetch() plan.Fetch {
	const chanceShare = 0.2 // the gate's picture of KV memory is sometimes too low
	const leastWantedTokens = 200_000
	share := numeric.Ratio(r.foundTokens, r.wantedTokens)
	if share < chanceShare || r.wantedTokens < leastWantedTokens {
		return plan.Fetch{}
	}
	return plan.Fetch{Share: float32(share), TokenS: float32(numeric.Ratio(r.waitS, r.timedTokens))}
}

func (m *contextMix) learn(state *report.Instance) {
	const rememberedFetches = 100
	for at := range state.Fetched {
		record := &m.far
		if state.Fetched[at].Near {
			record = &m.near
		}
		record.add(&state.Fetched[at], rememberedFetches)
	}
	for at, started := range state.Started {
		if started.Tied {
			m.tiedReads += float64(started.Answer.Tokens) * float64(started.PromptTokens)
		}
		m.arrivingTokens += float64(onceOnly * started.ArrivingTokens)
		if started.Waited {
			m.waitedTokens += float64(started.CachedTokens)
		}
		work := &m.rest
		if started.Kept {
			work = &m.kept
		}
		work.answerTokens += float64(state.StartedSequences.Of(at)) * float64(started.Answer.Tokens)
		work.kvReads += float64(started.Answer.Tokens) * float64(started.PromptTokens)
		work.prefillTokens += float64(started.PromptTokens - min(started.CachedTokens, started.PromptTokens))
	}
}

func (p *pool) followMix(elapsedS float64) {
	keep := numeric.Fade(elapsedS, drawS)
	p.mix.kept.fade(keep)
	p.mix.rest.fade(keep)
	p.mix.waitedTokens *= keep
	p.mix.arrivingTokens *= numeric.Fade(elapsedS, leastRateS)
	p.WaitedTokens, p.Near, p.Far = p.mix.waitedTokens/drawS, p.mix.near.fetch(), p.mix.far.fetch()
	if p.Near.Share < p.Far.Share { // a machine's own memory is the first that a shared tier looks in
		p.Near.Share, p.Near.TokenS = p.Far.Share, cmp.Or(p.Near.TokenS, p.Far.TokenS)
	}
	tied := 0.0
	for _, i := range p.usable {
		tied += boolShare(i.tied > 0)
	}
	numeric.Approach(&p.Tied.Exposure, -math.Log1p(-tied/float64(len(p.usable)+1)), elapsedS, arrivalsS)
	if p.Busy > 0 {
		numeric.Approach(&p.Tied.HeldTokens, p.HeldTokens(p.mix.moves, float64(p.Busy)), elapsedS, arrivalsS)
	}
	p.mix.tiedReads *= keep
	p.Tied.WorkShare = numeric.Ratio(p.mix.tiedReads, p.mix.kept.kvReads+p.mix.rest.kvReads)
	keptS := p.mix.kept.workS(&p.Typical)
	share := numeric.Ratio(keptS, keptS+p.mix.rest.workS(&p.Typical))
	p.HasContexts = p.prepares && share > leastContextShare
	p.Priced = p.prepares && (share > pricedShare || p.Priced && share > pricedShare-0.1)
}

// welcomes reports whether the pool is reading the contexts of guests who have just come. Their grant allowed for that, so it is not noise.
func (p *pool) welcomes() bool {
	const leastShare = 0.1
	return p.mix.arrivingTokens/leastRateS > leastShare*p.Present(nil).PrefillTokens
}

// drawS is how long a pool's work, and the power of the instances that it sets aside, are averaged over.
const drawS = 30.0

// contextWork has fading sums over started requests. kvReads counts each prompt once for each token of its answer.
type contextWork struct{ answerTokens, kvReads, prefillTokens float64 }

func (w *contextWork) fade(keep float64) {
	*w = contextWork{keep * w.answerTokens, keep * w.kvReads, keep * w.prefillTokens}
}

// workS is the time that they add to steps.
func (w *contextWork) workS(profile *model.Profile) float64 {
	return profile.PrefillS(w.prefillTokens) + profile.ReadKVS(w.kvReads) + profile.DecodeS(w.answerTokens) - profile.DecodeS(0)
}

func boolShare(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
