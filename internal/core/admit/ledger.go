// Package admit decides whether an instance can take one more request with
// every admitted request still on time. A gate keeps one Ledger an instance.
package admit

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// HoldS is how long room is held for an offer that is not committed.
const HoldS = 0.5

// Offer describes a request that a router would like to start.
type Offer struct {
	Class        fleet.Class
	PromptTokens int
	// MaxTokens bounds what is still to be generated. 0 is no bound.
	MaxTokens int
	// Choices is the request's n. 0 means 1.
	Choices int
	// Generated counts the tokens of a recovered answer that were already sent.
	// They are prefilled again, on top of PromptTokens.
	Generated int
	// FirstLeftS is the time until the next token is due.
	FirstLeftS  float64
	Overflow    bool
	Recovery    bool
	PlanVersion plan.Version
}

type stage uint8

const (
	held stage = iota
	prefilling
	decoding
	gone
)

// Ticket is one request's place in a Ledger.
type Ticket struct {
	offer     Offer
	stage     stage
	target    fleet.Target
	offeredS  float64
	firstDueS float64
	firstS    float64
	lastS     float64
	tokens    int
	late      bool
}

func (t *Ticket) sequences() int     { return max(t.offer.Choices, 1) }
func (t *Ticket) prefillTokens() int { return t.offer.PromptTokens + t.offer.Generated }
func (t *Ticket) steps() int         { return t.tokens / t.sequences() }
func (t *Ticket) generated() int     { return t.offer.Generated + t.steps() }
func (t *Ticket) nextDueS() float64  { return t.firstDueS + float64(t.steps())*t.target.PerTokenS() }

// Ledger is the exact account of what one instance has been given.
type Ledger struct {
	profile model.Profile
	pool    fleet.Pool
	targets fleet.Targets
	up      bool
	foreign foreignLoad
	// reserveTokens is the last learned bound that a plan carried.
	reserveTokens int

	tickets  []*Ticket // in the order of their offers, which is the engine's prefill order
	observer observer
	started  []report.Started
	finished []report.Finished
}

type foreignLoad struct {
	requests int
	kvTokens float64
}

// New returns an empty ledger for an engine that is up.
func New(profile model.Profile, pool fleet.Pool, targets fleet.Targets) *Ledger {
	ledger := &Ledger{profile: profile, pool: pool, targets: targets, up: true, reserveTokens: unlearnedReserveTokens}
	ledger.observer = newObserver(&ledger.profile)
	return ledger
}

// SetUp says whether the engine can take work.
func (l *Ledger) SetUp(up bool) { l.up = up }

// SetForeign records the requests, and their share of KV memory, that reached the engine around this gate.
func (l *Ledger) SetForeign(running, waiting int, kvShare float64) {
	l.foreign = foreignLoad{requests: running + waiting, kvTokens: kvShare * float64(l.profile.KVTokens)}
}

// Len counts the requests that hold room.
func (l *Ledger) Len() int { return len(l.tickets) }

// Offer holds room for the request or refuses it. index is the instance's
// position among its gate's instances.
func (l *Ledger) Offer(nowS float64, offer Offer, current plan.Held, seat plan.Seat, index int) (*Ticket, fleet.Refusal) {
	l.expireHolds(nowS)
	if current.Plan != nil && current.Plan.Pools[l.pool].ReserveTokens > 0 {
		l.reserveTokens = current.Plan.Pools[l.pool].ReserveTokens
	}
	ticket := &Ticket{offer: offer, target: l.targets[offer.Class], offeredS: nowS, firstDueS: nowS + offer.FirstLeftS}
	role := current.Role(nowS, seat.Numbering, seat.FirstSlot+plan.Slot(index))
	switch {
	case !offer.Class.Allows(l.pool):
		return nil, fleet.RefusedModel
	case ticket.prefillTokens() >= l.profile.ContextTokens:
		return nil, fleet.RefusedContext
	case !l.planAllows(offer, role, current.Version()):
		return nil, fleet.RefusedClosed
	}
	if refusal := l.fit(nowS, ticket); refusal != fleet.Admitted {
		return nil, refusal
	}
	l.tickets = append(l.tickets, ticket)
	return ticket, fleet.Admitted
}

// planSkew is how many plans a router may trail a gate by and still count as
// current: one plan never reaches every node at the same instant.
const planSkew = 2

func (l *Ledger) planAllows(offer Offer, role plan.Role, version plan.Version) bool {
	switch {
	case role == plan.Barred:
		return false
	case role == plan.Open, role == plan.Cohort, role == plan.Solo && len(l.tickets) == 0, offer.Recovery:
		return true
	}
	routerVersion := offer.PlanVersion
	routerVersion.Seq += planSkew
	return offer.Overflow && routerVersion.Compare(version) >= 0
}

func (l *Ledger) expireHolds(nowS float64) {
	l.tickets = slices.DeleteFunc(l.tickets, func(t *Ticket) bool {
		if t.stage == held && nowS-t.offeredS > HoldS {
			t.stage = gone
		}
		return t.stage == gone
	})
}

// Commit starts a held request. If the hold has expired it is tested again,
// as a recovery, since it can no longer be refused; false means that it must run elsewhere.
func (l *Ledger) Commit(nowS float64, t *Ticket) bool {
	if t.stage == gone {
		retry := *t
		retry.stage, retry.offer.Recovery, retry.firstDueS = held, true, nowS+t.offer.FirstLeftS
		if l.fit(nowS, &retry) != fleet.Admitted {
			return false
		}
		l.tickets = append(l.tickets, t)
	}
	t.stage = prefilling
	l.observer.committed(nowS, t)
	if !t.offer.Recovery {
		l.started = append(l.started, report.Started{
			Class: t.offer.Class, PromptTokens: uint32(t.offer.PromptTokens), Overflow: t.offer.Overflow,
		})
	}
	return true
}

// Tokens records that count more tokens have arrived for a committed request.
func (l *Ledger) Tokens(nowS float64, t *Ticket, count int) {
	if t.stage == gone || t.stage == held || count <= 0 {
		return
	}
	if t.stage == prefilling {
		t.stage, t.firstS = decoding, nowS
		l.observer.prefilled(nowS, t)
	}
	t.tokens += count
	t.lastS = nowS
	t.late = t.late || nowS > t.nextDueS()
	l.observer.decoded(count)
}

// Finish frees the room of an answer that ended, or that its client stopped.
func (l *Ledger) Finish(nowS float64, t *Ticket) {
	if t.stage == decoding {
		l.finished = append(l.finished, report.Finished{
			Class:        t.offer.Class,
			OutputTokens: uint32(t.generated()),
			FirstTokenS:  float32(t.target.FirstTokenS(t.offer.PromptTokens) - (t.firstDueS - t.firstS)),
			PerTokenS:    float32((t.lastS - t.firstS) / float64(max(t.steps()-1, 1))),
			Late:         t.late,
		})
	}
	l.Abandon(nowS, t)
}

// Abandon frees the room of a dropped hold, or of an answer whose engine failed.
func (l *Ledger) Abandon(nowS float64, t *Ticket) {
	if t.stage == gone {
		return
	}
	l.observer.left(nowS, t)
	t.stage = gone
	at := slices.Index(l.tickets, t)
	l.tickets = slices.Delete(l.tickets, at, at+1)
}

// Report returns the instance's state and what happened since the last call.
func (l *Ledger) Report(nowS float64) report.Instance {
	l.expireHolds(nowS)
	state := report.Instance{
		Up:       l.up,
		Load:     l.Load(),
		Foreign:  l.foreign.requests,
		ModelW:   float32(l.observer.meanW(nowS, l.foreign.requests)),
		Slowdown: float32(l.observer.slowdown),
		Started:  l.started,
		Finished: l.finished,
	}
	l.started, l.finished = nil, nil
	if len(l.tickets) > 0 {
		state.Generated = make([]uint32, len(l.tickets))
		for i, t := range l.tickets {
			state.Generated[i] = uint32(t.generated())
		}
	}
	return state
}
