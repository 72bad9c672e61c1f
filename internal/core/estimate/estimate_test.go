package estimate_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
)

// site runs answers at 50 tokens a second, and tells a learner what gates would.
type site struct {
	learner estimate.Learner
	table   *estimate.Table
	running []answer
	changes int
}

type answer struct {
	lineage           estimate.Lineage
	prompt            estimate.PromptCount
	length, age, told int
}

func (s *site) predict(traits estimate.Traits) estimate.Profile {
	return s.table.Predict("large", &traits, 1000).Profile
}

func (s *site) send(traits estimate.Traits, count, length int, prompt estimate.PromptCount) {
	for range count {
		s.running = append(s.running, answer{lineage: s.table.Predict("large", &traits, 1000).Lineage, prompt: prompt, length: length})
	}
}

func (s *site) run(seconds int, each func()) {
	for range seconds {
		each()
		for range 5 {
			s.report()
		}
		s.table = s.learner.Table(1, []float32{500}, func(k estimate.Known) {
			if k.Answers == nil {
				s.changes++
			}
		})
	}
}

func (s *site) report() {
	var left []answer
	for _, a := range s.running {
		a.age = min(a.age+10, a.length)
		growth := estimate.Growth{Lineage: a.lineage, FromTokens: uint32(a.told), ToTokens: uint32(a.age), Prompt: a.prompt}
		if a.age == a.length {
			s.learner.End(&growth)
			continue
		}
		if estimate.WorthTelling(a.told, a.age) {
			s.learner.Grow(&growth)
			a.told, a.prompt = a.age, estimate.PromptCount{}
		}
		left = append(left, a)
	}
	s.running = left
}

var none estimate.PromptCount

func TestRequestsAreToldApartByWhatTheyCarry(t *testing.T) {
	short := estimate.Traits{Key: "a"}
	for name, long := range map[string]estimate.Traits{
		"key": {Key: "b"}, "system prompt": {Key: "a", SystemHash: 7}, "effort": {Key: "a", Effort: 3},
		"tools": {Key: "a", Tools: true}, "max_tokens": {Key: "a", MaxTokens: 9000}, "last answer": {Key: "a", LastAnswerBytes: 9000},
	} {
		var s site
		s.run(70, func() {
			s.send(short, 20, 60, none)
			s.send(long, 2, 2500, none)
		})
		assert.LessOrEqual(t, s.predict(short).Tier, estimate.Tier(1), name)
		assert.GreaterOrEqual(t, s.predict(long).Tier, estimate.Tier(10), name)
		assert.InEpsilon(t, 2500, s.predict(long).UsualTokens, 0.25, name)
		assert.Zero(t, s.changes, name)
	}
}

func TestAStrangerIsLongUnlessItsMaxTokensSaysOtherwise(t *testing.T) {
	var s site
	assert.Equal(t, estimate.StrangerTier, s.predict(estimate.Traits{}).Tier, "with no table at all")
	s.run(1, func() {})
	s.table.Classes = []string{"large"}
	assert.Equal(t, estimate.StrangerTier, s.predict(estimate.Traits{MaxTokens: 9000}).Tier)
	assert.Zero(t, s.predict(estimate.Traits{MaxTokens: 300}).Tier)
}

func TestTheFirstAnswersToEndDoNotSpeakForTheRest(t *testing.T) {
	var s site
	traits := estimate.Traits{Key: "a"}
	s.run(20, func() {
		s.send(traits, 10, 5, none)
		s.send(traits, 10, 5000, none)
		require.GreaterOrEqual(t, s.predict(traits).Tier, estimate.Tier(7))
	})
}

func TestAKindThatTurnsLongerIsAStrangerWithinSeconds(t *testing.T) {
	var s site
	traits, random := estimate.Traits{Key: "a"}, rand.New(rand.NewPCG(1, 1))
	send := func(factor int) func() {
		return func() {
			for range 30 {
				s.send(traits, 1, factor*(50+random.IntN(400)), none)
			}
		}
	}
	s.run(120, send(1))
	require.LessOrEqual(t, s.predict(traits).Tier, estimate.Tier(1))
	require.Zero(t, s.changes)
	s.run(8, send(10))
	assert.GreaterOrEqual(t, s.predict(traits).Tier, estimate.Tier(8))
	s.run(240, send(1))
	assert.LessOrEqual(t, s.predict(traits).Tier, estimate.Tier(5), "it is forgiven over minutes")
}

func TestPromptsAreSizedForEachKeyByTheEnginesCounts(t *testing.T) {
	var s site
	dense, cached := estimate.Traits{Key: "dense"}, estimate.Traits{Key: "cached"}
	s.run(10, func() {
		s.send(dense, 20, 20, estimate.PromptCount{Estimated: 1000, Counted: 1500})
		s.send(cached, 20, 20, estimate.PromptCount{Estimated: 1000, Counted: 600, Warm: 600, Cached: 540})
	})
	profile := s.predict(dense)
	least, likely, most := profile.PromptTokens(2000)
	assert.Equal(t, 3000, likely)
	assert.True(t, 2600 < least && least < likely && likely < most && most < 3400, "%d to %d", least, most)
	assert.Zero(t, profile.CachedShare)
	assert.InDelta(t, 0.6, s.predict(cached).Mean, 0.01)
	assert.InDelta(t, 0.9, s.predict(cached).CachedShare, 0.01)

	profile = s.predict(estimate.Traits{Key: "new"})
	least, _, most = profile.PromptTokens(2000)
	assert.Equal(t, []int{1200, 4000}, []int{least, most}, "another key's text says nothing of this one's")
}

func TestLaterTurnsAreKnownToReturnThoughFirstTurnsAndLoneRequestsAreNew(t *testing.T) {
	var s site
	first, later := estimate.Traits{Key: "agents"}, estimate.Traits{Key: "agents", LastAnswerBytes: 900}
	named := estimate.Traits{Key: "named", LastAnswerBytes: 900}
	s.run(20, func() {
		s.send(first, 5, 20, estimate.PromptCount{Estimated: 1000, Counted: 1500})
		s.send(named, 5, 20, estimate.PromptCount{Estimated: 1000, Counted: 1000})
		s.send(later, 20, 20, estimate.PromptCount{Estimated: 1000, Counted: 900, Returned: 950, Repeat: true})
	})
	profile := s.predict(later)
	assert.InDelta(t, 0.95, profile.ReturnShare(true), 0.02)
	assert.InDelta(t, 1.5, profile.Mean, 0.01, "text that was counted before says nothing of new text")
	profile = s.predict(named)
	assert.Less(t, profile.ReturnShare(true), float32(0.1))
	profile = s.predict(estimate.Traits{Key: "new"})
	assert.Equal(t, []float32{0, 1}, []float32{profile.ReturnShare(false), profile.ReturnShare(true)})
}

func TestTheTableIsBoundedAndKeepsTheBusyKeys(t *testing.T) {
	var s site
	busy, keys := estimate.Traits{Key: "busy"}, 0
	s.run(20, func() {
		for range 5000 {
			keys++
			s.send(estimate.Traits{Key: strconv.Itoa(keys)}, 1, 10, none)
		}
		s.send(busy, 20, 3000, none)
		require.LessOrEqual(t, len(s.learner.Evidence()), estimate.MostKinds)
	})
	assert.LessOrEqual(t, len(s.table.Entries), estimate.MostKinds)
	assert.LessOrEqual(t, s.predict(estimate.Traits{Key: "one more"}).Tier, estimate.Tier(3), "newcomers are like the other newcomers")
	assert.GreaterOrEqual(t, s.predict(busy).Tier, estimate.Tier(8))
}

func TestASuccessorKnowsWhatItsLeaderDid(t *testing.T) {
	var s, next site
	traits := estimate.Traits{Key: "a"}
	s.run(30, func() { s.send(traits, 20, 100, estimate.PromptCount{Estimated: 100, Counted: 130}) })
	next.learner.Restore(s.learner.Evidence())
	next.run(1, func() {})
	assert.Equal(t, s.predict(traits).Tier, next.predict(traits).Tier)
	assert.InDelta(t, 1.3, next.predict(traits).Mean, 0.01)
}
