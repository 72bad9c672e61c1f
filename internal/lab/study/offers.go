package study

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const (
	// A command comes from half to all of the time of its scenario's own, and is held for offerHeldS.
	offerHeldS = 90
	// A command for part of the offer asks for at least leastAskedShare of it.
	leastAskedShare = 0.05
)

// Offer is one command for all or part of what was on offer.
type Offer struct {
	Scenario string
	Seed     uint64
	AtS      float64
	// TruthKW is the most that would have been firm.
	OfferedKW, AskedKW, TruthKW float64
	// Why says what kept it from being firm, or is empty.
	Why string
}

// Offers calls what is on offer count times, at random moments of the scenarios in turn, each on its own seed.
// Every other round of them asks for only a random part of the offer.
// A run replays exactly, so a first one that asks for the impossible gives both the offer and the truth.
func (l *Lab) Offers(ctx context.Context, scenarios []*scenario.Scenario, policy string, count int) ([]Offer, error) {
	trials := make([]offerTrial, count)
	for i := range trials {
		s := scenarios[i%len(scenarios)].Clone()
		first := firstCommand(s)
		if first < 0 {
			return nil, fmt.Errorf("%s: %w", s.Name, errNoCommand)
		}
		s.Seed += uint64(i / len(scenarios))
		random := rand.New(rand.NewPCG(s.Seed, uint64(i)))
		atS := s.Events[first].AtS * (0.5 + random.Float64()/2)
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Curtail != nil || e.AtS >= atS })
		s.Events, s.DurationS = append(s.Events, scenario.Event{AtS: atS, Curtail: &scenario.Command{ForS: offerHeldS}}), atS+offerHeldS
		trials[i] = offerTrial{s, 1}
		if i/len(scenarios)%2 == 1 {
			trials[i].askedShare = leastAskedShare + (1-leastAskedShare)*random.Float64()
		}
	}
	return Each(ctx, trials, func(ctx context.Context, trial offerTrial) (Offer, error) { return l.callOffer(ctx, trial, policy) })
}

type offerTrial struct {
	*scenario.Scenario
	askedShare float64
}

func (l *Lab) callOffer(ctx context.Context, t offerTrial, policy string) (Offer, error) {
	probe, err := l.try(ctx, t.Scenario, policy, 1, t.Fleet.ImpossibleKW())
	if err != nil || len(probe.Reports[0].Commands) == 0 {
		return Offer{}, cmp.Or(err, errNoCommand)
	}
	c := probe.Reports[0].Commands[0]
	offer := Offer{
		Scenario: t.Name, Seed: t.Seed, AtS: c.AtS,
		OfferedKW: c.AvailableKW, AskedKW: t.askedShare * c.AvailableKW, TruthKW: c.SupportedKW,
	}
	if offer.AskedKW <= 0 {
		offer.Why = "nothing was on offer"
		return offer, nil
	}
	trial, err := l.try(ctx, t.Scenario, policy, 1, offer.AskedKW)
	offer.Why = trial.Why
	return offer, err
}

// WriteOffers prints the commands that were not firm, and then each scenario's totals and the whole.
func WriteOffers(out io.Writer, offers []Offer) {
	var names []string
	for _, o := range offers {
		if o.Why != "" {
			fmt.Fprintf(out, "not firm  %s, seed %d, at %.0f s: %.1f kW asked of %.1f offered, %.1f true: %s\n",
				o.Scenario, o.Seed, o.AtS, o.AskedKW, o.OfferedKW, o.TruthKW, o.Why)
		}
		if !slices.Contains(names, o.Scenario) {
			names = append(names, o.Scenario)
		}
	}
	for _, name := range append(names, "") {
		var count, firm, offeredKW, truthKW float64
		for _, o := range offers {
			if name == "" || o.Scenario == name {
				count, offeredKW, truthKW = count+1, offeredKW+o.OfferedKW, truthKW+o.TruthKW
				if o.Why == "" {
					firm++
				}
			}
		}
		fmt.Fprintf(out, "%-18s %3.0f of %3.0f firm; the offer averaged %.0f kW, %.0f%% of the truth\n",
			cmp.Or(name, "all"), firm, count, offeredKW/count, 100*offeredKW/truthKW)
	}
}
