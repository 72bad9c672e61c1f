package attempt

import (
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Senses are the readings that a shell takes for the decisions. None may wait.
type Senses interface {
	reach.Senses
	// Refuses draws whether a shortage of CPU turns one new request away, and DelayS is what it adds to a first token.
	Refuses() bool
	DelayS() float64
	// AwakeS counts the seconds in which the router could have heard from others.
	AwakeS() float64
}

// Placer is the part of place.Placer that a router uses. The lab has rivals.
type Placer interface {
	SetRoster(plan.Roster)
	SetPlan(plan.Held)
	SetLoads(nowS float64, loads plan.Loads)
	SetKinds(*estimate.Table)
	Avoid(nowS float64, gateName string)
	Suspect(nowS float64, gateName string)
	Trust(gateName string)
	Brace(nowS float64, pool fleet.Pool)
	LostShare(nowS float64, pool fleet.Pool) float64
	Packs(nowS float64, pool fleet.Pool) bool
	Follows(class *fleet.Class, promptTokens int, returning bool) (asks, tells bool)
	Foresee(place.Request) place.Foresight
	Begin(nowS float64, request place.Request) Search
}

// Search is the part of place.Search that a router uses.
type Search interface {
	Next(nowS float64) (place.Candidate, bool)
	Heard(nowS float64, candidate place.Candidate, refusal fleet.Refusal, load plan.Load)
	Refusal() fleet.Refusal
}

// ShippedPlacer adapts place.Placer to Placer.
type ShippedPlacer struct{ *place.Placer }

// Begin implements Placer.
func (p ShippedPlacer) Begin(nowS float64, request place.Request) Search {
	return p.Placer.Begin(nowS, request)
}

// Settings are what a Router is made from.
type Settings struct {
	Placer Placer
	Senses Senses
	// Seed must differ for each run of a router.
	Seed uint64
	// ClockScale is the site seconds in a real one. A fast clock does not make the network faster.
	ClockScale float64
}

// Router is what one router's requests share.
type Router struct {
	Settings
	Reach *reach.Reach
	Gates Gates
	// Stopping makes it refuse every request. Leaving, which comes first, makes it refuse those that would wait.
	Stopping, Leaving bool
	// Tally counts requests since the last Report.
	Tally report.Router
	// Hook, if set, sees every step of every request.
	Hook Hook

	random *rand.Rand
	// held is the last plan.
	held      plan.Held
	numbering uint64
	members   []plan.Member
	// hadGates is set once a roster has had a gate.
	hadGates bool
	// contexts has the longest context in which each model is served.
	contexts []modelContext
	// lastContexts has each pool's longest, as of the last roster that had the pool.
	lastContexts map[fleet.Pool]int
	// pausing counts the accepted requests that wait for room, by class.
	pausing map[string]int
	table   tableHealth
	// lastReader counts on from the seed, so that no two routers give the same Reader.
	lastReader uint64
	// isolatedS is when the router was last seen to be cut off from most gates.
	isolatedS float64
	// closedS is when a gate's host last closed its link in order.
	closedS float64
	// plansResumedS is when the first plan after the last gap in them was made.
	plansResumedS float64
	// queues has one for each pool that has had a request that can wait. tickedS is when they last moved.
	queues  []*queue
	tickedS float64
	// peers is empty at a site alone. arrivals and unserved are for the next report.
	here               fleet.Location
	peers              []*peer
	arrivals, unserved []report.Arrivals
	// resumable counts the answers that their clients could take to another site.
	resumable map[resumableKey]int
}

// NewRouter returns a router that knows no gate yet.
func NewRouter(settings Settings) *Router {
	random := rand.New(rand.NewPCG(settings.Seed, 0))
	rt := &Router{
		Settings: settings, Reach: reach.New(settings.Senses, random, settings.ClockScale),
		random: random, lastReader: rand.NewPCG(settings.Seed, 1).Uint64(), pausing: map[string]int{}, resumable: map[resumableKey]int{},
	}
	rt.Reach.Vouched = rt.vouched
	return rt
}

// vouched reports whether the last plan has a gate at work. With none, nothing is vouched for.
func (rt *Router) vouched(gate reach.Gate) bool {
	slot, listed := rt.Gates.slots[gate]
	return listed && rt.held.Plan != nil && rt.atWork(slot)
}

func (rt *Router) atWork(slot plan.Slot) bool {
	role := rt.held.Role(rt.held.MadeAtS, rt.numbering, slot)
	return role != plan.Out && role != plan.Barred
}

// SetRoster replaces the gates.
func (rt *Router) SetRoster(roster plan.Roster) {
	rt.Placer.SetRoster(roster)
	rt.Gates = newGates(&roster)
	rt.hadGates = rt.hadGates || len(rt.Gates.all) > 0
	rt.noteContexts(&roster)
	rt.numbering, rt.members = roster.Numbering, roster.Members
	rt.Reach.SetGates(rt.Gates.all)
}

// Report returns the tally, and starts a new one.
func (rt *Router) Report() report.Router {
	tally := rt.Tally
	tally.SilentGates, rt.Tally = uint32(rt.Reach.Silent()), report.Router{}
	tally.Fleet = rt.reportFleet()
	tally.Waiting = rt.reportWaiting()
	return tally
}

// SetPlan replaces the plan.
func (rt *Router) SetPlan(held plan.Held) {
	if held.Version() != rt.held.Version() {
		for _, q := range rt.queues {
			q.notePlan()
		}
	}
	if rt.held.Stale(held.MadeAtS) {
		rt.plansResumedS = held.MadeAtS
	}
	rt.held = held
	rt.Placer.SetPlan(held)
}

// Avoid keeps requests away from a gate until it answers a ping.
func (rt *Router) Avoid(nowS float64, gate reach.Gate, found reach.Symptom) {
	if rt.Reach.Fail(gate, found) {
		rt.Placer.Avoid(nowS, gate.Name)
	}
}

// PingWait says when a ping's gate is to be avoided (LeastS), and how long to
// wait on (MostS), to learn if it is the whole network that is slow.
func (rt *Router) PingWait(gate reach.Gate) reach.Wait {
	return reach.Wait{LeastS: rt.Reach.PatienceS(gate, 0), MostS: rt.Reach.PatienceS(gate, max(reach.LongestWaitS, rt.patientWaitS()))}
}

// Ponged takes the reply to a ping.
func (rt *Router) Ponged(nowS float64, gate reach.Gate, roundTripS float64) {
	if rt.isolated() {
		rt.isolatedS = nowS
	}
	if rt.Reach.Ponged(gate, roundTripS) {
		rt.Placer.Trust(gate.Name)
	}
	if rt.Reach.KeepsLagging(gate) {
		rt.Placer.Suspect(nowS, gate.Name)
	}
}

func (rt *Router) patientWaitS() float64 { return patientS * max(rt.ClockScale, 1) }
func (rt *Router) isolated() bool        { return rt.Reach.Position() != reach.Mainland }
