package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

// WithRandomFaults returns a copy with count more faults, drawn from the seed,
// between fromS and toS. They overlap freely, and each but a meter's is undone within 20 s.
// The seed first picks which kinds take part, so that schedules differ in character.
func (s *Scenario) WithRandomFaults(seed uint64, count int, fromS, toS float64) (*Scenario, error) {
	random := rand.New(rand.NewPCG(seed, 0xfa017))
	kinds := []Kind{Kill, Kill, Stop, Pause, Wipe, Restore, Isolate, Isolate, Isolate, Delay, Loss, Skew, Slow, Meter}
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:2+random.IntN(len(kinds)-1)]

	faulty := s.Clone()
	faulty.Seed = seed
	faulty.Name = fmt.Sprintf("%s-faults-%d", s.Name, seed)
	dice := faultDice{random, s.Fleet, seed%5 == 0}
	for range count {
		event := dice.fault(pick(random, kinds...), dice.between(fromS, toS))
		// A second lost disk would take the quorum's data with it, which no design survives.
		if kind := event.Kind(); kind == Wipe || kind == Restore {
			kinds = append(slices.DeleteFunc(kinds, func(k Kind) bool { return k == Wipe || k == Restore }), Kill)
		}
		faulty.Events = append(faulty.Events, event)
	}
	return faulty, faulty.Complete()
}

type faultDice struct {
	random *rand.Rand
	fleet  Fleet
	// otherLoad puts real loads in place of meter faults. A schedule never has both: no one can see a load while the meter is broken.
	otherLoad bool
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (d faultDice) between(low, high float64) float64 {
	return math.Round((low+(high-low)*d.random.Float64())*10) / 10
}

func (d faultDice) one(role Role) string {
	return Node{role, d.random.IntN(d.fleet.Count(role))}.String()
}

func (d faultDice) nodes() Targets {
	return Targets{pick(d.random, d.one(Router), "router/25%", d.one(Machine), "machine/5%", d.one(rack),
		"controller/leader", d.one(Controller), "controllers")}
}

func (d faultDice) engines() Targets {
	role := pick(d.random, LargeInstance, SmallInstance, Machine)
	if d.fleet.Count(role) == 0 {
		role = Machine
	}
	return Targets{d.one(role)}
}

// partition draws two sides. A whole role may lose the controllers, but only part of one loses the other end of the
// request path: with no router in reach of any machine, nothing could be served.
func (d faultDice) partition() (struck, from Targets) {
	routers := pick(d.random, d.one(Router), "router/25%")
	machines := pick(d.random, d.one(Machine), "machine/5%", d.one(rack))
	controllers := pick(d.random, "controllers", "controllers", "controller/leader", d.one(Controller))
	sides := pick(d.random, [][2]Targets{
		{d.nodes(), {"all"}},
		{pick(d.random, Targets{"router/10%", "machine/10%"}, Targets{routers, d.one(rack)}), {pick(d.random, "all", "controllers")}},
		{{pick(d.random, "routers", routers)}, {controllers}},
		{{pick(d.random, "machines", machines)}, {controllers}},
		{{"routers", "machines"}, {controllers}},
		{{routers}, {pick(d.random, "machines", machines)}},
		{{machines}, {"routers"}},
		{{pick(d.random, "controller/leader", "controller/follower")}, {pick(d.random, "controllers", d.one(Controller))}},
	}...)
	return sides[0], sides[1]
}

func (d faultDice) fault(kind Kind, atS float64) Event {
	e := Event{AtS: atS, BackAfterS: d.between(1, 20)}
	switch kind {
	case Kill:
		e.Kill = pick(d.random, d.nodes(), d.nodes(), d.engines())
	case Stop:
		e.Stop = Targets{pick(d.random, d.one(Router), d.one(Machine), "controller/leader")}
	case Pause:
		e.Pause = d.nodes()
	case Wipe:
		e.Wipe = Targets{pick(d.random, "controller/leader", "controller/follower")}
	case Restore:
		e.Restore = Targets{pick(d.random, "controller/leader", "controller/follower")}
		e.DiskFromS = min(atS, d.between(0, atS))
	case Isolate:
		e.Isolate, e.From = d.partition()
		e.OneWay = pick(d.random, "", "", "in", "out")
	case Delay:
		e.Delay, e.DelayMs = d.nodes(), d.between(5, 100)
	case Loss:
		e.Loss, e.Percent = d.nodes(), d.between(0.5, 5)
	case Skew:
		e.Skew, e.ByS = d.nodes(), d.between(1, 600)*pick(d.random, -1.0, 1.0)
	case Slow:
		e.Slow, e.Factor = d.engines(), d.between(1.2, 3)
	default:
		// Its own dice, so that a new kind of meter fault leaves the rest of each schedule as it was.
		faultDice{rand.New(rand.NewPCG(d.random.Uint64(), 0)), d.fleet, d.otherLoad}.disturb(&e)
	}
	return e
}

// disturb breaks the meter, or adds a real load behind it. Half of these last.
func (d faultDice) disturb(e *Event) {
	// siteKW is about what Larkspur draws for an instance.
	siteKW := 1.4 * float64(d.fleet.Large+d.fleet.Small)
	sizeKW := math.Ceil(d.between(2, 30) * siteKW / 100)
	e.BackAfterS = pick(d.random, e.BackAfterS, 0)
	if d.otherLoad {
		e.OtherLoadKW = math.Ceil(sizeKW / 3)
		return
	}
	fault := pick(d.random, facility.MeterFaults...)
	e.Meter = string(fault)
	switch fault {
	case facility.MeterSpike, facility.MeterScale:
		e.Factor = pick(d.random, 0.001, 0.1, 0.5, 0.9, 1.1, 1.5, 2, 10, 1000, -1)
	case facility.MeterStep:
		e.ByKW = sizeKW * pick(d.random, -1.0, 1.0)
	default:
	}
}
