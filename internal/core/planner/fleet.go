package planner

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// silentS is how long a node may go without reporting before it is given no work.
const silentS = 1.0

type machine struct {
	name      string
	firstSlot plan.Slot
	instances []*instance
	// answers holds the lists that are too long for its instances, side by side.
	answers []report.Answer
	heard   bool
	// markedSilent is what its instances have been told.
	markedSilent bool
	heardAtS     float64
	// joinedAtS is metering.Machine's JoinedS.
	joinedAtS float64
	version   plan.Version
	// versionAtS is when it last had a new plan.
	versionAtS float64
	stranding  stranding
	// startingUntilS is how long its gate counts as starting.
	startingUntilS float64
	// drainedForS is how long it is known to have worked on while silent.
	drainedForS float64
	// pastW is the past that its first report told of.
	pastW []float32
	// classIDs has this planner's ID for each of the gate's classes, if they differ.
	classIDs []fleet.ClassID
	// host is report.Instance's Host.
	host uint32
	rest machineRest
}

func (m *machine) silent(nowS float64) bool { return !m.heard || nowS-m.heardAtS > silentS }

// stopped is true sooner than silent.
func (m *machine) stopped(nowS float64) bool { return !m.heard || nowS-m.heardAtS > silentS/2 }

// markSilent tells instances whether their machines are, so that passes over a pool need not visit those.
func (e *estimator) markSilent(nowS float64) {
	for _, m := range e.machines {
		if m.silent(nowS) == m.markedSilent {
			continue
		}
		m.markedSilent = !m.markedSilent
		for _, i := range m.instances {
			i.silent = m.markedSilent
		}
	}
}

// ownClass counts a class that this planner lacks as the first that the instance's pool serves.
func (m *machine) ownClass(index int, id fleet.ClassID) fleet.ClassID {
	if int(id) < len(m.classIDs) && m.classIDs[id] != fleet.NoClass {
		return m.classIDs[id]
	}
	return m.instances[index].pool.defaultClass
}

// instance is two cache lines. A large fleet's planning is bound by memory.
type instance struct {
	silent, cordoned, resting bool
	// uncounted is how many of its accelerators count with another instance that has them too.
	uncounted uint16
	// sharing is set if another instance has any of its accelerators.
	sharing bool
	// suspect is set if it is up, but may hang.
	suspect bool
	// From its last report:
	up, hung, mayShare                  bool
	roomTokens                          plan.Rough
	modelW, measuredW, reportedSlowdown float32
	crowding, slackS                    float32
	tied                                uint8
	// loading is set while all its requests wait for a tier, so that it draws little more than if it were idle.
	loading bool
	// tiedTurns is the recent mean of tied.
	tiedTurns   float32
	foreignPeak foreignPeak
	forecast.Instance
	// few holds its Answers if they fit, as most do, so that reading them waits for no other memory.
	few     [6]report.Answer
	pool    *pool
	machine *machine
	// serves is set for a prefill worker. It is the pool whose prompts it reads.
	serves *pool
}

// setAnswers copies them into the instance or, if there are too many, to the end of more, which it returns.
func (i *instance) setAnswers(answers, more []report.Answer) []report.Answer {
	if len(answers) <= len(i.few) {
		i.Answers = i.few[:copy(i.few[:], answers)]
		return more
	}
	more = append(more, answers...)
	i.Answers = more[len(more)-len(answers):]
	return more
}

// followSlowdown averages out the noise in small differences, and follows large ones at once.
func (i *instance) followSlowdown(elapsedS float64) {
	const largeShare, averageS = 0.1, 5
	reported := cmp.Or(i.reportedSlowdown, 1)
	if math.Abs(float64(reported-i.Slowdown)) > largeShare*float64(reported) {
		i.Slowdown = reported
	}
	i.Slowdown += (reported - i.Slowdown) * float32(min(elapsedS/averageS, 1))
}

// profileW is the profile's power for the instance's load right now.
func (i *instance) profileW(nowS float64) float64 {
	if i.Running() == 0 {
		return i.Hardware.Profile.EmptiedW(nowS - i.ChangedAtS)
	}
	if i.loading {
		return float64(i.modelW)
	}
	return max(float64(i.modelW), i.Hardware.Profile.DecodeW(float64(i.Running())))
}

// downW is what the sensors of an instance that is down read, or 0. Its load says nothing of an engine that hangs or is starting.
func (i *instance) downW() float64 {
	const mostTimes = 1.5 // of its peak power, beyond which the sensor is broken
	if i.up || float64(i.measuredW) > mostTimes*i.Hardware.Profile.PrefillW {
		return 0
	}
	return float64(i.measuredW)
}

type routerState struct {
	heardAtS    float64
	version     plan.Version
	silentGates int
	lostPeers   []string
	waiting     *report.Waiting
}
