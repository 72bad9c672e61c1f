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
	nothingOffered  = "nothing was on offer"
)

// Call is a command for a share of whatever is on offer at a moment of a scenario, in place of the scenario's own commands.
type Call struct {
	Scenario *scenario.Scenario
	AtS      float64
	Share    float64
}

// Asking returns the scenario of a call that asks for cutKW.
func (c Call) Asking(cutKW float64) *scenario.Scenario {
	return commanded(c.Scenario, c.AtS, cutKW, offerHeldS)
}

// commanded returns a copy whose last event, and only command, is the one given. It ends with that command.
func commanded(s *scenario.Scenario, atS, cutKW, forS float64) *scenario.Scenario {
	s = s.Clone()
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Curtail != nil || e.AtS >= atS })
	s.Events = append(s.Events, scenario.Event{AtS: atS, Curtail: &scenario.Command{CutKW: cutKW, ForS: forS}})
	s.DurationS = atS + forS
	return s
}

// Offer is how a Call went.
type Offer struct {
	Scenario string
	Seed     uint64
	AtS      float64
	// TruthKW is the most that would have been firm.
	OfferedKW, AskedKW, TruthKW float64
	// Why says what kept it from being firm, or is empty.
	Why string
}

// RandomCalls makes count calls at random moments of the scenarios in turn, each round of them on its own seed.
// Every other round asks for only a random part of the offer. An hour of a day starts at a random moment of that hour.
func RandomCalls(scenarios []*scenario.Scenario, count int) ([]Call, error) {
	calls := make([]Call, count)
	for i := range calls {
		s, round := scenarios[i%len(scenarios)].Clone(), i/len(scenarios)
		first := firstCommand(s)
		if first < 0 {
			return nil, fmt.Errorf("%s: %w", s.Name, errNoCommand)
		}
		s.Seed += uint64(round)
		random := rand.New(rand.NewPCG(s.Seed, uint64(i)))
		calls[i] = Call{Scenario: s, AtS: s.Events[first].AtS * (0.5 + random.Float64()/2), Share: 1}
		if round%2 == 1 {
			calls[i].Share = leastAskedShare + (1-leastAskedShare)*random.Float64()
		}
		if s.Traffic != nil && s.Traffic.Clients != nil && s.Traffic.Clients.Hour != nil {
			s.Traffic.Clients.Hour = new(float64(int(*s.Traffic.Clients.Hour)) + random.Float64())
		}
	}
	return calls, nil
}

// Offers plays count RandomCalls.
func (l *Lab) Offers(ctx context.Context, scenarios []*scenario.Scenario, policy string, count int) ([]Offer, error) {
	calls, err := RandomCalls(scenarios, count)
	if err != nil {
		return nil, err
	}
	return Each(ctx, calls, func(ctx context.Context, call Call) (Offer, error) { return l.Call(ctx, call, policy) })
}

// Call plays a call. A run replays exactly, so a first one that asks for the impossible gives both the offer and the truth.
func (l *Lab) Call(ctx context.Context, call Call, policy string) (Offer, error) {
	s := call.Scenario
	probe, err := l.Run(ctx, call.Asking(s.Fleet.ImpossibleKW()), policy)
	if err != nil || len(probe.Commands) == 0 {
		return Offer{}, cmp.Or(err, errNoCommand)
	}
	c := probe.Commands[0]
	offer := Offer{
		Scenario: s.Name, Seed: s.Seed, AtS: c.AtS, OfferedKW: c.AvailableKW, AskedKW: call.Share * c.AvailableKW, TruthKW: c.SupportedKW,
	}
	if offer.AskedKW <= 0 {
		offer.Why = nothingOffered
		return offer, nil
	}
	report, err := l.Run(ctx, call.Asking(offer.AskedKW), policy)
	if err != nil {
		return Offer{}, err
	}
	offer.Why = WhyNotFirm(report)
	return offer, nil
}

// WriteOffers prints the commands that were not firm, and then the totals: of each scenario, of calls
// for all and for part of the offer, and of all.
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
	write := func(name string, counts func(Offer) bool) {
		var count, firm, offeredKW, truthKW float64
		for _, o := range offers {
			if !counts(o) {
				continue
			}
			count, offeredKW, truthKW = count+1, offeredKW+o.OfferedKW, truthKW+o.TruthKW
			if o.Why == "" {
				firm++
			}
		}
		if count > 0 {
			fmt.Fprintf(out, "%-18s %3.0f of %3.0f firm; the offer averaged %.0f kW, %.0f%% of the truth\n",
				name, firm, count, offeredKW/count, 100*offeredKW/truthKW)
		}
	}
	for _, name := range names {
		write(name, func(o Offer) bool { return o.Scenario == name })
	}
	write("the whole offer", func(o Offer) bool { return o.AskedKW == o.OfferedKW })
	write("part of the offer", func(o Offer) bool { return o.AskedKW < o.OfferedKW })
	write("all", func(Offer) bool { return true })
}
