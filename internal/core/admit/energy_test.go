package admit_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/energy"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/profiles"
)

// spender is an API key's traffic. Its lengths vary from half to one and a half times these.
type spender struct {
	key                        string
	promptTokens, outputTokens int
	// density is the engine's count of a prompt over the router's estimate.
	density float64
	// A key that repeats has three quarters of each prompt cached, which the gate does not foresee.
	unstreamed, cancels, repeats bool
}

var spenders = []spender{
	{key: "chat", promptTokens: 400, outputTokens: 250, density: 1},
	{key: "search", promptTokens: 5000, outputTokens: 20, density: 1.3},
	{key: "essays", promptTokens: 200, outputTokens: 1200, density: 1},
	{key: "batch", promptTokens: 1500, outputTokens: 150, density: 0.8, unstreamed: true},
	{key: "impatient", promptTokens: 1500, outputTokens: 400, density: 1, cancels: true},
	{key: "agent", promptTokens: 4000, outputTokens: 100, density: 1, repeats: true},
}

type spending struct {
	*spender
	engine.Request
	ticket  *admit.Ticket
	told    int
	leavesS float64
}

// energyCase is a fleet of instances, each with the simulator's own errors of speed, power and sensor.
type energyCase struct {
	pool      larkspur.Pool
	perS      float64
	variant   physics.Variant
	off       engine.Error
	slow      float64
	hasSensor bool
}

// meteredInstance has a simulated engine, and the account that a gate would keep of it. told is that account's energy by key.
// want shares the engine's true power by the documented rule, and uses nothing of the product.
type meteredInstance struct {
	energyCase
	truth      physics.Engine
	wrong      engine.Error
	engine     *engine.Engine
	account    *admit.Account
	meter      *energy.Meter
	running    []*spending
	told, want map[string]float64
	// readJ has gone into prompts that have yet to give a token.
	readJ float64
}

func (in *meteredInstance) arrive(t *testing.T, nowS float64, random *rand.Rand) {
	s := &spending{spender: &spenders[random.IntN(len(spenders))], leavesS: nowS + 1e6}
	s.PromptTokens, s.OutputTokens = int((0.5+random.Float64())*float64(s.promptTokens)), int((0.5+random.Float64())*float64(s.outputTokens))
	if s.repeats {
		s.Blocks, s.BlockTokens = []uint64{1, 2, 3, random.Uint64()}, s.promptTokens/4
		s.PromptTokens = s.promptTokens
	}
	if s.cancels {
		s.leavesS = nowS + 0.5 + 4*random.Float64()
	}
	proposal := admit.Proposal{Class: in.pool.String(), PromptTokens: int(float64(s.PromptTokens) / s.density), MaxTokens: s.OutputTokens, FirstLeftS: 5}
	open := plan.Held{Plan: &plan.Plan{Roles: []plan.Role{plan.Open}}, MadeAtS: nowS}
	if s.ticket, _ = in.account.Propose(nowS, proposal, open, plan.Seat{}, 0); s.ticket == nil {
		return
	}
	require.True(t, in.account.Commit(nowS, s.ticket))
	if s.unstreamed {
		in.account.Unstreamed(nowS, s.ticket)
	}
	require.NoError(t, in.engine.Submit(nowS, &s.Request))
	in.running = append(in.running, s)
}

// pass runs the engine for a time in which its work does not change. Its power follows that with a known lag, which is taken out.
func (in *meteredInstance) pass(fromS, toS float64) {
	beforeJ := in.engine.EnergyJ(fromS) + engine.PowerLagS*in.engine.PowerW(fromS)
	joules := in.engine.EnergyJ(toS) + engine.PowerLagS*in.engine.PowerW(toS) - beforeJ
	idleJ := (1 + in.wrong.Power) * in.truth.IdleW * (toS - fromS)
	if len(in.running) == 0 {
		in.want["idle"] += joules
		return
	}
	in.want["idle"] += idleJ
	decoding := 0
	for _, s := range in.running {
		decoding += min(s.Tokens(), 1)
	}
	decodeW, prefillW := (1+in.wrong.Power)*in.truth.StepW(decoding, 0), (1+in.wrong.Power)*in.truth.PrefillW
	readingS := (joules - decodeW*(toS-fromS)) / (prefillW - decodeW)
	in.readJ += readingS * (prefillW - idleJ/(toS-fromS))
	for _, s := range in.running {
		in.want[s.key] += (decodeW - idleJ/(toS-fromS)) * (toS - fromS - readingS) / float64(len(in.running))
	}
}

// hear tells the account what a gate would see, and reports whether the request is over.
func (in *meteredInstance) hear(nowS float64, s *spending) (over bool) {
	whole := s.Ended()
	if made := s.Tokens(); made > s.told && (whole || !s.unstreamed) {
		if s.told == 0 {
			in.account.Counted(s.ticket, s.PromptTokens)
			readingS := in.truth.PrefillMs(s.CachedTokens, s.PromptTokens) / 1000 * (1 + in.wrong.Time) * cmp.Or(in.slow, 1)
			readJ := readingS * (1 + in.wrong.Power) * (in.truth.PrefillW - in.truth.IdleW)
			if len(in.running) == 1 { // it may also have woken the engine
				readJ = in.readJ
			}
			in.want[s.key], in.readJ = in.want[s.key]+readJ, in.readJ-readJ
		}
		in.account.Tokens(nowS, s.ticket, made-s.told)
		s.told = made
	}
	if whole {
		in.account.Cached(nowS, s.ticket, s.CachedTokens)
	}
	if over = whole || nowS > s.leavesS && s.told > 0; over {
		in.engine.Abort(nowS, &s.Request)
		in.account.Finish(nowS, s.ticket)
	}
	in.told[s.key] += s.ticket.TakeJoules(nowS)
	return over
}

// run adds one instance's figures, and returns its engine's own count of energy.
func (c energyCase) run(t *testing.T, seed, index uint64, told, want map[string]float64) (trueJ float64) {
	const startS, arrivalsS = 1.0, 120.0
	in := &meteredInstance{energyCase: c, truth: c.variant.Of(physics.Larkspur())[c.pool], told: told, want: want}
	in.wrong = engine.SeededError(seed, index).And(c.off)
	in.engine = engine.New(startS, engine.Config{Physics: in.truth, Error: in.wrong})
	in.engine.Slow(startS, cmp.Or(c.slow, 1))
	pool := fleet.Pool(c.pool.String())
	profile := profiles.Larkspur(pool)
	profile.IdleW, profile.LingerW, profile.LingerS, profile.WakeMs = in.truth.IdleW, in.truth.LingerW, in.truth.LingerS, in.truth.WakeMs
	in.account = admit.New(profile, pool, fleet.DefaultClasses())
	in.meter = in.account.MeterEnergy(startS)
	sensor, random := facility.NewSensor(startS, seed, index, in.truth.IdleW), rand.New(rand.NewPCG(seed, index))
	nowS, arrivalS, reportS := startS, startS+random.ExpFloat64()/c.perS, startS+plan.PeriodS
	for nowS < startS+arrivalsS || len(in.running) > 0 {
		nextS := min(in.engine.NextStepS(), arrivalS, reportS)
		in.pass(nowS, nextS)
		nowS = nextS
		in.running = slices.DeleteFunc(in.running, func(s *spending) bool { return in.hear(nowS, s) })
		if nowS == arrivalS {
			if arrivalS += random.ExpFloat64() / c.perS; nowS < startS+arrivalsS {
				in.arrive(t, nowS, random)
			}
		}
		if nowS == reportS {
			reportS += plan.PeriodS
			in.account.Report(nowS)
			if sensor.Observe(nowS, in.engine.EnergyJ(nowS)); c.hasSensor {
				in.meter.Observe(nowS, sensor.W(), 0)
			}
		}
	}
	idleJ, _ := in.meter.TakeRest(nowS)
	told["idle"] += idleJ
	return in.engine.EnergyJ(nowS + 1e-9)
}

func TestEachKeysEnergyIsWithinFivePercentOfItsTrueShareAndTheSumWithinTwo(t *testing.T) {
	const instances = 24
	for name, c := range map[string]energyCase{
		"light":                   {perS: 0.15},
		"busy":                    {perS: 3},
		"small, with sensors":     {pool: larkspur.Small, perS: 4, hasSensor: true},
		"light, with sensors":     {perS: 0.15, hasSensor: true},
		"slow":                    {perS: 1, slow: 1.5, hasSensor: true},
		"profile 10% too low":     {perS: 1, off: engine.Error{Time: 0.1, Power: 0.1}, hasSensor: true},
		"clocks that drop, light": {perS: 0.15, variant: physics.Variant{IdleClock: "low"}, hasSensor: true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range longtest.Seeds(uint64(5)) {
				told, want, trueJ := map[string]float64{}, map[string]float64{}, 0.0
				for index := range uint64(instances) {
					trueJ += c.run(t, seed+1, index, told, want)
				}
				toldJ, sharedJ, worst := 0.0, 0.0, 0.0
				for key := range want {
					assert.InEpsilon(t, want[key], told[key], 0.05, key)
					toldJ, sharedJ, worst = toldJ+told[key], sharedJ+want[key], max(worst, told[key]/want[key]-1, 1-told[key]/want[key])
				}
				require.Len(t, want, len(spenders)+1)
				require.InEpsilon(t, trueJ, sharedJ, 0.003, "the rule shares out all of the true energy")
				assert.InEpsilon(t, trueJ, toldJ, 0.02)
				t.Logf("the worst key is off by %.1f%%, and the sum by %+.1f%%", 100*worst, 100*(toldJ/trueJ-1))
			}
		})
	}
}
