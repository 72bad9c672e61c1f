package scenario

import (
	"math/rand/v2"
	"slices"
)

// A schedule has up to mostFaults random faults, once the fleet has had settleS to fill.
const (
	mostFaults = 8
	settleS    = 30
)

// Schedule returns a copy with random faults. Some seeds also get a change of leader, a slow disk or an idle start.
func (s *Scenario) Schedule(seed uint64) (*Scenario, error) {
	faulty, err := s.WithRandomFaults(seed, 1+int(seed%mostFaults), min(settleS, s.DurationS/2), 0.9*s.DurationS)
	if err != nil {
		return nil, err
	}
	dice := faultDice{random: rand.New(rand.NewPCG(seed, 0x5c4ed)), fleet: s.Fleet}
	if dice.oneIn(3) {
		faulty.Events = append(faulty.Events, dice.leaderChange(dice.moment(s)))
	}
	if dice.oneIn(5) {
		slow := Targets{pick(dice.random, "controller/leader", "controller/leader", dice.one(Controller))}
		event := Event{AtS: dice.moment(s), SlowDisk: slow, DelayMs: dice.between(50, 2000), BackAfterS: dice.between(5, 60)}
		faulty.Events = append(faulty.Events, event)
	}
	if dice.oneIn(6) {
		faulty.Events = append(faulty.Events, dice.idleStart(s)...)
	}
	return faulty, faulty.Complete()
}

func (d faultDice) oneIn(count int) bool { return d.random.IntN(count) == 0 }

// moment is any time of the run or, as often, one near a command's start, its deadline or its end.
func (d faultDice) moment(s *Scenario) float64 {
	const deadlineS, nearS = 10, 2
	var keyS []float64
	for _, e := range s.Events {
		if c := e.Curtail; c != nil {
			startS := e.AtS + c.StartInS
			keyS = append(keyS, startS, startS+deadlineS, startS+c.ForS)
		}
	}
	if len(keyS) == 0 || d.oneIn(2) {
		return min(d.between(0, s.DurationS), s.DurationS)
	}
	return min(max(pick(d.random, keyS...)+d.between(-nearS, nearS), 0), s.DurationS)
}

func (d faultDice) leaderChange(atS float64) Event {
	e, leader := Event{AtS: atS, BackAfterS: d.between(1, 10)}, Targets{"controller/leader"}
	switch pick(d.random, Kill, Stop, Pause) {
	case Kill:
		e.Kill = leader
	case Stop:
		e.Stop = leader
	default:
		e.Pause = leader
	}
	return e
}

// idleStart has no traffic, or next to none, until some time before the first command. It leaves alone agents, and a scenario that sets its own rates.
func (d faultDice) idleStart(s *Scenario) []Event {
	if s.Traffic == nil || s.Traffic.Agents != nil || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Traffic != nil }) {
		return nil
	}
	untilS := s.DurationS / 2
	if first := slices.IndexFunc(s.Events, func(e Event) bool { return e.Curtail != nil }); first >= 0 {
		untilS = s.Events[first].AtS
	}
	return []Event{
		{Traffic: &TrafficChange{Rate: new(pick(d.random, 0, 0.01) * s.Traffic.Rate)}},
		{AtS: d.between(0.1*untilS, 0.9*untilS), Traffic: &TrafficChange{Rate: new(s.Traffic.Rate), OverS: pick(d.random, 0, 0, 5.0)}},
	}
}
