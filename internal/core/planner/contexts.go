package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Routers place long contexts that are likely to return by price. This file measures how much of a pool's work those are,
// and how tightly they are tied to their instances. See journal/one-price-for-a-context.md.

const (
	// A pool has prices once such contexts are leastContextShare of its work.
	leastContextShare = 0.005
	// It is forecast.Contexts' Priced from when they are pricedShare, until they are under unpricedShare.
	pricedShare, unpricedShare = 0.25, 0.2
	// mixS is how long that work is averaged over.
	mixS = 30.0
)

// contextMix has fading sums over a pool's started requests. A successor gets it.
type contextMix struct {
	// Kept are those with a long context that is likely to return, and Rest the others.
	Kept, Rest contextWork
	// TiedReads is the part of their KVReads that is tied turns'.
	TiedReads float64
	// WaitedTokens are the cached ones of the turns that waited for their homes, and ArrivingTokens are report.Context's.
	WaitedTokens, ArrivingTokens float64
}

// contextWork sums some requests. KVReads counts each prompt once for each token of its answer.
type contextWork struct{ AnswerTokens, KVReads, PrefillTokens float64 }

func (w *contextWork) fade(keep float64) {
	*w = contextWork{keep * w.AnswerTokens, keep * w.KVReads, keep * w.PrefillTokens}
}

// workS is the time that they add to steps.
func (w *contextWork) workS(profile *model.Profile) float64 {
	return profile.PrefillS(w.PrefillTokens) + profile.ReadKVS(w.KVReads) + profile.DecodeS(w.AnswerTokens) - profile.DecodeS(0)
}

// learn takes the report of any of the pool's instances.
func (m *contextMix) learn(state *report.Instance) {
	for at := range state.Started {
		started, context, work := &state.Started[at], state.StartedContexts.Of(at), &m.Rest
		if started.Kept {
			work = &m.Kept
		}
		kvReads := float64(started.Answer.Tokens) * float64(started.PromptTokens)
		work.AnswerTokens += float64(state.StartedSequences.Of(at)) * float64(started.Answer.Tokens)
		work.KVReads += kvReads
		work.PrefillTokens += float64(started.PromptTokens - min(started.CachedTokens, started.PromptTokens))
		m.ArrivingTokens += float64(context.ArrivingTokens)
		if context.Tied {
			m.TiedReads += kvReads
		}
		if context.Waited {
			m.WaitedTokens += float64(started.CachedTokens)
		}
	}
}

func (m *contextMix) fade(elapsedS float64) {
	keep := numeric.Fade(elapsedS, mixS)
	m.Kept.fade(keep)
	m.Rest.fade(keep)
	m.TiedReads *= keep
	m.WaitedTokens *= keep
	m.ArrivingTokens *= numeric.Fade(elapsedS, leastRateS)
}

// lastingCachedTokens is how much of a started request's prompt its like will find cached. A guest's context is read only once.
func lastingCachedTokens(started *report.Started, context report.Context) uint32 {
	return uint32(min(uint64(started.CachedTokens)+uint64(context.ArrivingTokens), uint64(started.PromptTokens)))
}

// followContexts gives the estimate the pool's.
func (p *pool) followContexts(elapsedS float64) {
	m := &p.mix
	m.fade(elapsedS)
	keptS := m.Kept.workS(&p.Typical)
	share := numeric.Ratio(keptS, keptS+m.Rest.workS(&p.Typical))
	// Prices know neither that a group's long prompts need a lane to themselves, nor that workers read a decoder's.
	if !p.prepares || share <= leastContextShare || p.Profile.Ranks > 1 || p.HasWorkers() {
		p.Contexts = forecast.Contexts{}
		return
	}
	p.HasContexts, p.Priced = true, share > pricedShare || p.Priced && share > unpricedShare
	p.WaitedTokens = m.WaitedTokens / mixS
	p.Near, p.Far = p.tier.fetches()
	p.Gathers = p.Priced && p.Far.Reliable()

	tied, loading, crowding, newShare := 0.0, 0.0, 0.0, float32(1-numeric.Fade(elapsedS, arrivalsS))
	for _, i := range p.usable {
		tied += boolShare(i.tied > 0)
		loading += boolShare(i.loading)
		crowding += float64(i.crowding)
		i.tiedTurns += newShare * (float32(i.tied) - i.tiedTurns)
	}
	numeric.Approach(&p.Tied.Exposure, -math.Log1p(-tied/float64(len(p.usable)+1)), elapsedS, arrivalsS)
	numeric.Approach(&p.Loading, loading, elapsedS, vacantS)
	numeric.Approach(&p.Crowding, numeric.Ratio(crowding, float64(len(p.usable))), elapsedS, mixS)
	if p.Busy > 0 {
		numeric.Approach(&p.Tied.HeldTokens, p.HeldTokens(p.moves, float64(p.Busy)), elapsedS, arrivalsS)
	}
	p.Tied.WorkShare = numeric.Ratio(m.TiedReads, m.Kept.KVReads+m.Rest.KVReads)
}

// welcomes reports whether the pool is reading the contexts of guests who have just come. Their grant allowed for that, so it is not noise.
func (p *pool) welcomes() bool {
	const leastShare = 0.1
	return p.mix.ArrivingTokens/leastRateS > leastShare*p.Present(nil).PrefillTokens
}

// roomOf is what routers are told of an instance.
func (p *pool) roomOf(i *instance) plan.Room {
	room := plan.Room{Tokens: i.roomTokens}
	if !p.HasContexts {
		return room
	}
	room.LeftTokens = float64(i.Running())
	for _, answer := range i.Answers {
		if f := p.traffic.flow(answer.Flow()); f != nil {
			room.LeftTokens += float64(f.toGo[lengths.Bin(answer.Tokens())])
		}
	}
	room.HeldShare = numeric.Ratio(float64(i.KVTokens), float64(i.Hardware.Profile.KVTokens))
	room.Crowding, room.SlackS, room.TiedTurns = float64(i.crowding), float64(i.slackS), float64(i.tiedTurns)
	return room
}
