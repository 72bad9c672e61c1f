package estimate_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

const shortTokens, longTokens = 20, 1500

// request is what a router knows of one.
type request struct {
	estimate.Traits
	promptTokens int
}

func resold(traits estimate.Traits) request {
	traits.Key = "reseller"
	return request{traits, 1000}
}

func (s *site) expect(r request) estimate.Prediction {
	return s.table.Predict("large", &r.Traits, r.promptTokens)
}

func (s *site) ask(r request, count, length int) {
	for range count {
		s.running = append(s.running, answer{lineage: s.expect(r).Lineage, length: length})
	}
}

func TestEachSignalTellsTenantsApart(t *testing.T) {
	key := estimate.Traits{Key: "reseller"}
	for name, tenants := range map[string]struct{ short, long request }{
		"user":            {resold(estimate.Traits{UserHash: 1}), resold(estimate.Traits{UserHash: 2})},
		"only one's user": {resold(estimate.Traits{}), resold(estimate.Traits{UserHash: 2})},
		"waiting user":    {resold(estimate.Traits{UserHash: 1, Waits: true}), resold(estimate.Traits{UserHash: 2, Waits: true})},
		"cache key":       {resold(estimate.Traits{UserHash: 1, CacheKeyHash: 1}), resold(estimate.Traits{UserHash: 1, CacheKeyHash: 2})},
		"hint":            {resold(estimate.Traits{HintTokens: 30}), resold(estimate.Traits{HintTokens: 1000})},
		"inverted hint":   {resold(estimate.Traits{HintTokens: 1000}), resold(estimate.Traits{HintTokens: 30})},
		"nearly one size": {request{key, 70}, request{key, 100}},
		"prompt size":     {request{key, 400}, request{key, 50}},
	} {
		var s site
		s.run(180, func() {
			s.ask(tenants.short, 30, shortTokens)
			s.ask(tenants.long, 2, longTokens)
		})
		short, long := s.expect(tenants.short), s.expect(tenants.long)
		if short.Profile.Tier > 2 || long.Profile.Tier < 9 || !long.Profile.Curve.Settled() {
			t.Errorf("%s: the short tenant is in tier %d, and the long one in %d", name, short.Profile.Tier, long.Profile.Tier)
		}
		// Gates limit the answers of unknown length that rest on one basis, so narrower kinds must not multiply that limit.
		if !long.Lineage.SameSender(short.Lineage) || long.Lineage[3] != short.Lineage[3] {
			t.Errorf("%s: a gate would take the tenants for unrelated senders", name)
		}
		if long.Lineage.Waits() != tenants.long.Waits {
			t.Errorf("%s: a gate would be wrong about whether the request waits", name)
		}
	}
}

func TestSignalsThatAreNoiseMakeNoKinds(t *testing.T) {
	var s site
	random := rand.New(rand.NewPCG(1, 1))
	send := func() {
		for range 100 {
			r := resold(estimate.Traits{UserHash: 1 + random.Uint64N(300), CacheKeyHash: random.Uint64(), HintTokens: 1 << random.IntN(12)})
			r.promptTokens = 1 << random.IntN(12)
			s.ask(r, 1, 1+int(300*random.ExpFloat64()))
		}
	}
	s.run(10, send)
	before := len(s.table.Entries)
	s.run(300, send)
	if added := len(s.table.Entries) - before; added > 3 {
		t.Errorf("%d meaningless values became kinds", added)
	}
}

func TestAHintIsWorthOnlyWhatItsKeyHasShown(t *testing.T) {
	var s site
	honest := func(tokens int) request { return request{estimate.Traits{Key: "honest", HintTokens: tokens}, 1000} }
	liar := func(tokens int) request { return request{estimate.Traits{Key: "liar", HintTokens: tokens}, 1000} }
	send := func(sender func(int) request, hintedShortTokens int) {
		s.ask(sender(shortTokens), 20, hintedShortTokens)
		s.ask(sender(longTokens), 5, longTokens)
	}
	s.run(60, func() {
		send(honest, shortTokens)
		s.ask(liar(longTokens), 5, longTokens)
	})
	if tier := s.expect(liar(shortTokens)).Profile.Tier; tier < 9 {
		t.Errorf("a key's first short hint puts it in tier %d", tier)
	}
	s.run(60, func() {
		send(honest, shortTokens)
		send(liar, shortTokens)
	})
	if tier := s.expect(liar(shortTokens)).Profile.Tier; tier > 2 {
		t.Fatalf("a minute of true hints leaves it in tier %d", tier)
	}
	s.run(5, func() {
		send(honest, shortTokens)
		send(liar, longTokens)
	})
	if lied, other := s.expect(liar(shortTokens)).Profile.Tier, s.expect(honest(shortTokens)).Profile.Tier; lied < 8 || other > 0 {
		t.Errorf("after 5 s of false hints the liar is in tier %d, and the honest key in %d", lied, other)
	}
}

func TestANarrowKindAllowsForTheDenseTextOfItsWholeKey(t *testing.T) {
	var s site
	dense, plain := estimate.Traits{Key: "reseller", HintTokens: 1000}, estimate.Traits{Key: "reseller", HintTokens: 30}
	s.run(180, func() {
		for range 10 {
			s.send(dense, 1, longTokens, estimate.PromptCount{Estimated: 1000, Counted: 1600})
			s.send(plain, 1, shortTokens, estimate.PromptCount{Estimated: 1000, Counted: 1000})
		}
	})
	if p := s.predict(plain); p.Tier > 0 || p.Most < 1.6 {
		t.Errorf("short hints are in tier %d, and allow for %.2f tokens for each one estimated", p.Tier, p.Most)
	}
}

func TestARareTenantsDenseTextIsAllowedFor(t *testing.T) {
	var s site
	key := estimate.Traits{Key: "reseller"}
	s.run(20, func() {
		s.send(key, 1, shortTokens, estimate.PromptCount{Estimated: 2000, Counted: 3200})
		s.send(key, 200, shortTokens, estimate.PromptCount{Estimated: 2000, Counted: 2000})
	})
	if most := s.predict(key).Most; most < 1.55 {
		t.Errorf("prompts are taken to have at most %.2f tokens for each one estimated", most)
	}
}

func TestAKeysDenseTextIsAllowedForUnderItsOtherSettings(t *testing.T) {
	var s site
	dense, withTools := estimate.Traits{Key: "reseller"}, estimate.Traits{Key: "reseller", Tools: true, MaxTokens: 4096}
	otherKey := estimate.Traits{Key: "shop", Tools: true, MaxTokens: 4096}
	s.run(40, func() {
		s.send(dense, 20, shortTokens, estimate.PromptCount{Estimated: 2000, Counted: 3200})
		s.send(withTools, 20, shortTokens, estimate.PromptCount{Estimated: 2000, Counted: 2000})
		s.send(otherKey, 20, shortTokens, estimate.PromptCount{Estimated: 2000, Counted: 2000})
	})
	if own, other := s.predict(withTools).Most, s.predict(otherKey).Most; own < 1.55 || other > 1.2 {
		t.Errorf("for each token estimated, the reseller's prompts may have %.2f, and another key's %.2f", own, other)
	}
}

func TestOneKeyCannotTakeAnothersRoom(t *testing.T) {
	longtest.Only(t)
	var s site
	user := uint64(0)
	flood := func() {
		for system := range uint64(3 * estimate.MostKinds) {
			for range 2 {
				user++
				s.ask(request{estimate.Traits{Key: "flood", SystemHash: system, UserHash: user}, 1000}, 1, shortTokens)
			}
		}
	}
	s.run(40, flood)
	short, long := resold(estimate.Traits{UserHash: 1}), resold(estimate.Traits{UserHash: 2})
	s.run(180, func() {
		flood()
		s.ask(short, 1, shortTokens)
		s.ask(long, 1, longTokens)
	})
	shortMean, longMean := s.expect(short).Profile.Means.Tokens, s.expect(long).Profile.Means.Tokens
	if shortMean > longTokens/4 || longMean < longTokens/2 {
		t.Errorf("beside a busier key's flood, a key's tenants are expected to make %.0f and %.0f tokens", shortMean, longMean)
	}
	if kinds, trials := len(s.table.Entries), s.learner.Trials(); kinds > estimate.MostKinds || trials > estimate.MostTrials*2/3 {
		t.Errorf("%d users left %d kinds and %d trials", user, kinds, trials)
	}
	s.run(400, func() {})
	if trials := s.learner.Trials(); trials > 0 {
		t.Errorf("%d trials outlast their traffic", trials)
	}
}
