package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// onePlacer offers one instance, and allocates nothing.
type onePlacer struct {
	local.Placer
	member *plan.Member
}

func (p *onePlacer) Begin(float64, place.Request) local.Search { return p }
func (p *onePlacer) Next(float64) (place.Candidate, bool) {
	return place.Candidate{Member: p.member}, true
}
func (*onePlacer) Also(float64) (place.Candidate, bool)                     { return place.Candidate{}, false }
func (*onePlacer) Unheard(float64, place.Candidate)                         {}
func (*onePlacer) Heard(float64, place.Candidate, fleet.Refusal, plan.Load) {}
func (*onePlacer) Refusal() fleet.Refusal                                   { return fleet.RefusedDown }

// plainRequests returns a function that takes one request with no key from its arrival to its end, with so many pieces.
func plainRequests(pieces int) func() {
	s, r := newSite(1, 1), new(attempt.Request)
	spec := attempt.Spec{Class: &fleet.DefaultClasses()[0], PromptTokens: 100, Placer: &onePlacer{member: &s.roster.Members[0]}}
	return func() {
		*r = attempt.Request{Spec: spec, Router: s.Router}
		r.Step(s.nowS, event.Arrived{})
		r.Step(s.nowS, event.Replied{Proposal: 1, Reply: wire.Reply{Run: 1, Model: big}})
		for tokens := range pieces {
			r.Step(s.nowS, event.Advanced{})
			r.Step(s.nowS, event.Delivered{Tokens: tokens + 1, PromptTokens: spec.PromptTokens})
		}
		r.Step(s.nowS, event.Finished{})
		r.Step(s.nowS, event.Responded{})
	}
}

func TestEventsAndActionsOfAPlainRequestAllocateNothing(t *testing.T) {
	assert.Equal(t, 1.0, testing.AllocsPerRun(100, plainRequests(50)), "only the model that its proposal names")
}

func BenchmarkPlainRequest(b *testing.B) {
	for _, pieces := range []int{1, 500} {
		b.Run(fmt.Sprint(pieces, " pieces"), func(b *testing.B) {
			run := plainRequests(pieces)
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
