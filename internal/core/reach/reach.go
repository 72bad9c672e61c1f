// Package reach is what a router knows of the network between it and the gates: which are silent, whether
// it is on an island, and how long a reply is worth waiting for. It does no I/O.
package reach

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A router finds out with pings, not with requests, which gates it can reach.
// Each gate newly found down sets off pingsPerLoss more. That dies out when a few
// machines have failed, and covers the fleet within a second when the router is
// on the wrong side of a partition: before its links time out.
const (
	// TickS is the period of Tick, and of the looks at a wait that may have become hopeless.
	TickS        = 0.1
	pingsPerLoss = 16
	queuedPings  = 4
	// Every so many ticks: one ping to a gate that is up, and one to each that is down.
	routineTicks = 2
	retryTicks   = 5
	// One reply may lag for a lost packet. So many in a row show a slow path.
	laggingReplies = 2
	// If more than mostLaggingShare of the gates lag, the delay is the router's own.
	mostLaggingShare = 0.75
	// cutOffTicks without a reply from any gate mean that the router is cut off.
	cutOffTicks = 8
	// Within vouchedS of a gate's death, the controllers' plan says that it is down.
	vouchedS = 1.7
	// unreachedTicks outlast the plan's news of a death, and the ping that finds a gate back.
	unreachedTicks = 25
)

const (
	// PromptS is the least wait for a reply. It leaves even the tightest class time to try a second gate.
	PromptS = 0.15
	// LongestWaitS bounds the wait, which grows to roundTrips of the usual round trip.
	LongestWaitS = 1.0
	roundTrips   = 3
	// A keyed request takes three round trips before its first token, and admission leaves room for about three of distantS.
	distantS = 0.04
	// A lost packet makes a reply late. Past lossyShare of the last lossReplies or so, some requests would meet three.
	lossyShare, lossReplies = 0.04, 64.0
	// ownWaits is how many times a round trip can wait for the router's own scheduler: to be sent, to be read, and to be taken.
	ownWaits = 3
	// SlowWaitS is the wait for a reply that matters to an answer already begun, when either end is short of CPU.
	SlowWaitS = 10.0
)

// Gate says which gate to reach, and where.
type Gate struct {
	Name     string
	HostPort string
}

// Symptom is how a gate was found to be down.
type Symptom uint8

// The symptoms.
const (
	NoReply Symptom = iota
	// DialRefused shows that the network works, unless a firewall has refused.
	DialRefused
	// LinkBroken does not: a gate that cannot hear this router also closes its link.
	LinkBroken
)

// Position is where a router stands in the network.
type Position uint8

// The positions.
const (
	Mainland Position = iota
	// Island is for a router to which more living gates are silent than answer, so that another is likely to do better.
	Island
	// CutOff is for one that hears no gate at all.
	CutOff
)

// Senses are the readings that a shell takes for the decisions. None may wait.
type Senses interface {
	// Strained reports whether this router is short of CPU, and GateStrained whether a gate has lately said that it is.
	Strained() bool
	GateStrained(Gate) bool
	// OwnLagS is how long arrived data may have waited for this router's CPU, or 0 if that is as usual.
	OwnLagS() float64
	// Lost reports whether the link to a gate was given up for silence, and no new one has been made.
	Lost(Gate) bool
}

// Wait is how long to wait for a gate's reply: LeastS in any case, and on until MostS while the gate is not Hopeless.
type Wait struct{ LeastS, MostS float64 }

// failure is what is known of a gate that has failed.
type failure struct {
	// silent is set if it gave no reply, and has not refused a dial since.
	silent bool
	// tick is when it failed, or last gave a late reply.
	tick int
	// vouchedTicks counts the ticks in a row in which the plan has had it at work.
	vouchedTicks int
	// dead is set if the controllers lost it too, while this router still reached most gates. No other router is likely to reach it.
	dead bool
}

// Reach is one router's knowledge.
type Reach struct {
	// Vouched, if set, reports whether the last plan has a gate at work. If that one goes on refusing, it refuses only this router.
	Vouched func(Gate) bool
	// Afar, if set, reports whether a gate that SetGates did not list is one of the site's, and awake.
	Afar func(Gate) bool

	senses            Senses
	random            *rand.Rand
	stretch           float64
	gates             []Gate
	listed            map[Gate]bool
	down              map[Gate]failure
	silent, newlyDown int
	ticks, quietTicks int
	// downAfar lists the gates of down that are afar, in the order in which they failed.
	downAfar []Gate
	// missed counts the silent gates that are not dead. The roster keeps a dead one for a minute, beside its replacement.
	missed int
	// disputed counts the gates that are down, and that the plan has at work or cannot yet have judged.
	disputed int
	// The fading means of round trips, and of whether each was longer than distantS, and than PromptS.
	roundTripS, distantShare, lateShare float64
	path                                Path[Gate]
	ebb                                 ebb
	relapses                            relapses
	survey                              survey
	witness                             witness
	rounds                              rounds
	pace                                pace
	// late has the gates whose last reply took longer than PromptS.
	late map[Gate]bool
	// lagging counts each gate's latest replies in a row that lagged.
	lagging map[Gate]int
	// What gates say of their links to this router, and of themselves.
	lossyLinks, lossyGates Losses[Gate]
}

// New returns a reach with no gates. clockScale is the site seconds in a real one.
func New(senses Senses, random *rand.Rand, clockScale float64) *Reach {
	return &Reach{
		senses: senses, random: random, stretch: max(clockScale, 1),
		down: map[Gate]failure{}, late: map[Gate]bool{}, lagging: map[Gate]int{},
	}
}

// SetGates replaces the gates. Neighbours in the list must not be neighbours in the network.
func (r *Reach) SetGates(gates []Gate) {
	r.gates, r.listed = gates, make(map[Gate]bool, len(gates))
	for _, gate := range gates {
		r.listed[gate] = true
	}
	r.downAfar = slices.DeleteFunc(r.downAfar, func(gate Gate) bool { return !r.isAfar(gate) })
	maps.DeleteFunc(r.down, func(gate Gate, _ failure) bool { return !r.listed[gate] && !slices.Contains(r.downAfar, gate) })
	maps.DeleteFunc(r.late, func(gate Gate, _ bool) bool { return !r.listed[gate] })
	maps.DeleteFunc(r.lagging, func(gate Gate, _ int) bool { return !r.listed[gate] })
}

// Lists reports whether a gate is among them, or afar.
func (r *Reach) Lists(gate Gate) bool { return r.listed[gate] || r.isAfar(gate) }

// Position is the one judge of islands. With one silent gate there is no telling which end is at fault.
func (r *Reach) Position() Position {
	switch {
	case r.silent > 1 && r.quietTicks >= cutOffTicks:
		return CutOff
	case r.missed > 1 && (r.missed > r.upCount() || r.survey.islandTicks > 0):
		return Island
	}
	return Mainland
}

// Beyond reports whether a gate lies beyond the router's island. Unless another has been asked since it failed,
// and has answered, the network might only have become slow, and be worth waiting for. A queue in the router's own
// path also makes most pings late, while some others come back.
func (r *Reach) Beyond(gate Gate) bool {
	failed := r.down[gate]
	return r.Position() != Mainland && r.upCount() > 0 && failed.silent && r.witness.sentTick >= failed.tick && r.PathState() == Clear
}

// Hopeless reports whether a gate is worth no more than a wait's LeastS.
func (r *Reach) Hopeless(gate Gate) bool { return r.senses.Lost(gate) || r.Beyond(gate) }

// Slow reports whether a late reply from a gate is explained by a shortage of CPU, there or here.
func (r *Reach) Slow(gate Gate) bool {
	return r.senses.GateStrained(gate) || r.senses.Strained() && !r.senses.Lost(gate)
}

// Distant reports whether the router is on an island, short of CPU, or has so slow or lossy a network that first tokens
// would come sooner through another. All routers may be as distant, so this is only advice to clients.
func (r *Reach) Distant() bool {
	return r.Position() != Mainland || r.senses.Strained() || r.RefusingQueue().Advises() || r.distantShare > 0.5 ||
		r.lateShare > lossyShare || r.lossyLinks.Shared() || r.relapses.advises()
}

// RoundTripS is the time that a reply takes from any gate, as far as the network between decides it.
func (r *Reach) RoundTripS() float64 { return r.path.RoundTripS() }

// Far reports whether that is too long for admission's usual margin.
func (r *Reach) Far() bool { return r.RoundTripS() > distantS*r.stretch }

// Lags reports whether one gate's round trip is so much longer than the others' that it takes up admission's margin.
func (r *Reach) Lags(roundTripS float64) bool {
	return roundTripS > r.RoundTripS()+roundTrips*distantS*r.stretch
}

// KeepsLagging reports whether a gate's last replies all lagged. Such a gate is pinged until one does not.
func (r *Reach) KeepsLagging(gate Gate) bool { return r.lagging[gate] >= laggingReplies }

// lagsAlone reports whether a gate's delay says nothing of this router's network, since enough others are near.
func (r *Reach) lagsAlone(gate Gate) bool {
	return r.KeepsLagging(gate) && float64(len(r.lagging)) < mostLaggingShare*float64(len(r.gates))
}

// noteLag takes a reply. One gate that is far suggests others, as one that is down does.
func (r *Reach) noteLag(gate Gate, roundTripS float64) {
	if !r.Lags(roundTripS) || !r.listed[gate] || r.Slow(gate) {
		delete(r.lagging, gate)
		return
	}
	if r.lagging[gate]++; r.lagging[gate] == laggingReplies {
		r.newlyDown++
	}
}

// Queue is the part of the round trip that this router's own load causes.
func (r *Reach) Queue() Queue { return Queue(r.path.QueueS() / r.stretch) }

// RefusingQueue is the queue by which to refuse new requests. It falls slowly after a long one.
func (r *Reach) RefusingQueue() Queue { return max(r.Queue(), r.ebb.level) }

// SiteS is a queue in site seconds.
func (r *Reach) SiteS(queue Queue) float64 { return float64(queue) * r.stretch }

// WaitS is how long to wait for a gate when another would do as well.
func (r *Reach) WaitS() float64 { return min(max(PromptS, roundTrips*r.roundTripS), LongestWaitS) }

// ShortestWaitS is the least that a request which is short of time gives a gate.
func (r *Reach) ShortestWaitS() float64 { return max(PromptS/3*r.stretch, roundTrips*r.roundTripS) }

// PatienceS is how long to wait, and no less than leastS, when giving up on the gate would cost more than time.
func (r *Reach) PatienceS(gate Gate, leastS float64) float64 {
	if r.Slow(gate) {
		return SlowWaitS
	}
	if r.lagsAlone(gate) { // it is far, not down
		return max(leastS, LongestWaitS)
	}
	return max(leastS, r.WaitS())
}

// Down counts the gates that have failed.
func (r *Reach) Down() int { return len(r.down) }

// IsDown reports whether a gate is one of them.
func (r *Reach) IsDown(gate Gate) bool {
	_, down := r.down[gate]
	return down
}

// IsSilent reports whether a gate is down for giving no reply, so that asking it would cost a whole wait.
func (r *Reach) IsSilent(gate Gate) bool { return r.down[gate].silent }

// DownS is how long a gate has been down with no reply at all. It is 0 for one that is up.
func (r *Reach) DownS(gate Gate) float64 {
	failed, down := r.down[gate]
	if !down {
		return 0
	}
	return float64(r.ticks-failed.tick) * TickS
}

// Silent counts those of them that gave no reply, or that refuse only this router, as of the last Tick.
func (r *Reach) Silent() int { return r.silent }

// Unreached names, in order, the gates that stay down for this router though the plan has them at work.
func (r *Reach) Unreached() (names []string) {
	for gate, failed := range r.down {
		if failed.vouchedTicks >= unreachedTicks {
			names = append(names, gate.Name)
		}
	}
	slices.Sort(names)
	return names
}

// PlanAgrees reports whether the plan, too, does without the gates that make this router an island.
func (r *Reach) PlanAgrees() bool { return r.disputed <= 1 }

// AllDown reports whether every gate has failed.
func (r *Reach) AllDown() bool { return r.upCount() == 0 }

// Answered records a reply's round trip.
func (r *Reach) Answered(gate Gate, roundTripS float64) {
	r.witness.answered(r.ticks, roundTripS, r.stretch)
	r.noteLag(gate, roundTripS)
	const newestShare = 0.25
	r.quietTicks = 0
	if failed, down := r.down[gate]; down {
		failed.tick = r.ticks
		r.down[gate] = failed
	}
	if r.lagsAlone(gate) || r.isAfar(gate) {
		return
	}
	if !r.Lags(roundTripS) {
		r.rounds.observe(roundTripS)
	}
	if !r.senses.GateStrained(gate) { // or it is slow for a reason of its own
		r.path.Observe(gate, r.networkPartS(roundTripS))
	}
	r.roundTripS += newestShare * (min(roundTripS, LongestWaitS) - r.roundTripS)
	late := roundTripS > PromptS*r.stretch
	if late && r.late[gate] { // one far gate must not make every router call itself distant
		return
	}
	r.distantShare -= r.distantShare * newestShare / 2
	r.lateShare -= r.lateShare / lossReplies
	if late {
		r.late[gate], r.lateShare = true, min(r.lateShare+1/lossReplies, 3*lossyShare)
	} else {
		delete(r.late, gate)
	}
	if roundTripS > distantS*r.stretch {
		r.distantShare += newestShare / 2
	}
}

// networkPartS takes the router's own waits for the CPU out of a round trip, so that they do not pass for a queue in the network.
// Those waits are only estimated, so they never make the path look quicker than usual.
func (r *Reach) networkPartS(roundTripS float64) float64 {
	if r.path.baseS == 0 {
		return roundTripS
	}
	return max(roundTripS-ownWaits*r.senses.OwnLagS(), min(roundTripS, r.path.baseS))
}

// Fail counts a gate as down, and reports false if a shortage of CPU excuses it.
func (r *Reach) Fail(gate Gate, found Symptom) bool {
	if found == NoReply && r.Slow(gate) {
		return false
	}
	failed, known := r.down[gate]
	if r.Lists(gate) {
		if !known {
			r.newlyDown, failed.tick = r.newlyDown+1, r.ticks
		}
		if !known && !r.listed[gate] {
			r.noteAfar(gate)
		}
		failed.silent = found == NoReply || found == LinkBroken && failed.silent
		r.down[gate] = failed
	}
	return true
}

// Ponged records the reply to a ping, and reports whether that brings its gate back.
func (r *Reach) Ponged(gate Gate, roundTripS float64) bool {
	r.Answered(gate, roundTripS)
	_, down := r.down[gate]
	r.survey.answered[r.survey.at]++
	r.pace.ponged(Queue((roundTripS - r.path.baseS) / r.stretch))
	down = down && roundTripS <= r.PatienceS(gate, 0)
	if down {
		r.forget(gate)
	}
	return down
}

// PongedLate records a reply that came after the longest wait. It shows only that the path is slow, and not dead.
func (r *Reach) PongedLate(roundTripS float64) { r.witness.answered(r.ticks, roundTripS, r.stretch) }

// Tick returns the gates to ping now.
func (r *Reach) Tick() (pings []Gate) {
	r.ticks++
	r.quietTicks++
	r.path.Tick()
	r.ebb.tick(r.Queue())
	r.relapses.tick(r.Queue())
	r.survey.tick()
	r.lossyLinks.Tick(TickS)
	r.lossyGates.Tick(TickS)
	r.countSilent()
	count := pingsPerLoss * r.newlyDown
	retries, paced := r.pace.tick(r.silent+len(r.lagging), r.ticks-r.witness.sentTick, r.Queue())
	switch {
	case paced:
		count = 0
	case r.ticks%retryTicks == 0:
		retries = len(r.down) + len(r.lagging)
	default:
		retries = 0
	}
	// One slow reply may be the start of a queue. And with clients sent away, only pings can show when they may come back.
	stirs := Queue(r.path.latestQueueS() / r.stretch).Pressed()
	if stirs || r.Queue().Pressed() || r.lateShare > lossyShare {
		count += queuedPings
	} else if r.ticks%routineTicks == 0 {
		count++
	}
	r.newlyDown = 0
	first := r.random.IntN(len(r.gates) + 1)
	for i := 0; i < len(r.gates) && count+retries > 0; i++ {
		gate := r.gates[(first+i)%len(r.gates)]
		if _, down := r.down[gate]; (down || r.lagging[gate] > 0) && retries > 0 {
			pings, retries = append(pings, gate), retries-1
		} else if !down && count > 0 {
			pings, count = append(pings, gate), count-1
			r.survey.sent[r.survey.at]++
		}
	}
	pings = append(pings, r.downAfar[:min(retries, len(r.downAfar))]...)
	return r.rounds.addDoubted(pings)
}

// countSilent compares the gates that are down with the plan. It is due once in each tick.
func (r *Reach) countSilent() {
	onMainland := r.Position() == Mainland
	r.silent, r.missed, r.disputed = 0, 0, 0
	for gate, failed := range r.down {
		vouched, planKnows := r.Vouched != nil && r.Vouched(gate), r.DownS(gate) > vouchedS
		failed.dead = !vouched && (failed.dead || onMainland && planKnows)
		watched := r.listed[gate]
		if watched && (failed.silent || vouched && planKnows) {
			r.silent++
			if !failed.dead {
				r.missed++
			}
		}
		if watched && (vouched || !planKnows) {
			r.disputed++
		}
		failed.vouchedTicks++
		if !vouched {
			failed.vouchedTicks = 0
		}
		r.down[gate] = failed
	}
}
