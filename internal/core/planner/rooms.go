package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/lengths"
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
		rooms[i.Slot] = plan.Room{
			LeftTokens: uint32(leftTokens), FreeTokens: uint32(max(i.Hardware.Profile.KVTokens-int(i.KVTokens), 0)),
			Crowding: i.crowding, SlackS: i.slackS,
		}
	}
}

var (
	hasKeepers = trial.On("KEEPERS", false)
	// A pool is priced from when long contexts that return are pricedShare of its work, until they are under half of that.
	pricedShare = trial.Knob("PRICED_SHARE", 0.4)
)

// contextMix has the pool's recent requests with and without a long context that is likely to return.
type contextMix struct{ kept, rest contextWork }

func (m *contextMix) learn(state *report.Instance) {
	for at, started := range state.Started {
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
	keptS := p.mix.kept.workS(&p.Typical)
	share := numeric.Ratio(keptS, keptS+p.mix.rest.workS(&p.Typical))
	p.Priced = p.prepares && (share > pricedShare || p.Priced && share > pricedShare/2)
}
