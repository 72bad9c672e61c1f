package traffic

import (
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// burst is the requests of one burst event, evenly spaced.
type burst struct {
	*scenario.Burst
	startS  float64
	routers int
	random  *rand.Rand
	sent    int
}

func newBurst(s *scenario.Scenario, event int) *burst {
	return &burst{
		Burst: s.Events[event].Burst, startS: s.Events[event].AtS, routers: s.Fleet.Routers,
		random: rand.New(rand.NewPCG(s.Seed, 0xb0257+uint64(event))),
	}
}

func (b *burst) close() error { return nil }

func (b *burst) next() (Arrival, bool, error) {
	if b.sent == b.Requests {
		return Arrival{}, false, nil
	}
	a := Arrival{
		AtS: b.startS + b.OverS*float64(b.sent)/float64(b.Requests), Class: *b.Class, MaxTokens: b.MaxTokens, Key: b.Key,
		PromptTokens: drawTokens(b.random, &b.PromptTokens, 1, longestPrompt),
		OutputTokens: drawTokens(b.random, &b.OutputTokens, 1, longestAnswer),
		Router:       b.random.IntN(b.routers), PromptBytes: b.PromptBytes,
	}
	b.sent++
	return a, true, nil
}
