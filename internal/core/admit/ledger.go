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
	// LastResort is set when the router is running out of instances to try. The gate then keeps less room for what may not happen.
	LastResort bool
	// Overloaded is set when the router has just had to refuse a request. Long prompts then get turns.
	Overloaded bool
}

// Ledger is the exact account of what one instance has been given.
type Ledger struct {
	tickets []*Ticket // in the order of their offers, which is the engine's prefill order
	totals
	observer observer
	memory   memory
	foreign  foreignLoad
	// A recovery that found no room anywhere shuts out new work until yieldUntilS.
	yieldUntilS float64
	yieldFor    fleet.Refusal
	up          bool
	pool        fleet.Pool
	started     []report.Started
	finished    []report.Finished

	profile model.Profile
	targets fleet.Targets
	starved starved
	turn    turn
	slab    slab
	serial  uint64
}

// totals sums the tickets.
type totals struct {
	sequences, generated, promptTokens int
	// bounded counts the sequences that have a max_tokens, and boundTokens sums those.
	bounded, boundTokens int
	// owedTokens are prompt tokens that have not yet yielded a first token.
	owedTokens int
	holds      int
	byClass    [fleet.ClassCount]int32
}

// add counts a ticket in if sign is 1, and out if it is -1.
func (s *totals) add(t *Ticket, sign int) {
	s.sequences += sign * int(t.sequences)
	s.generated += sign * int(t.resumedAt+t.tokens)
	s.promptTokens += sign * int(t.promptTokens+t.missedTokens)
	s.byClass[t.class] += int32(sign)
	if t.maxTokens > 0 {
		s.bounded += sign * int(t.sequences)
		s.boundTokens += sign * int(t.sequences) * int(t.maxTokens)
	}
	if t.stage != decoding {
		s.owedTokens += sign * t.prefillTokens()
	}
	if t.stage == held {
		s.holds += sign
	}
}

type foreignLoad struct {
	requests int
	kvTokens float64
}

// New returns an empty ledger for an engine that is up.
func New(profile model.Profile, pool fleet.Pool, targets fleet.Targets) *Ledger {
	ledger := &Ledger{profile: profile, pool: pool, targets: targets, up: true, memory: newMemory()}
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
	l.memory.adopt(nowS, current, l.pool)
	role := current.Role(nowS, seat.Numbering, seat.FirstSlot+plan.Slot(index))
	if offer.Class >= fleet.ClassCount || !offer.Class.Allows(l.pool) {
		return nil, fleet.RefusedModel
	}
	candidate := newTicket(nowS, &offer, &l.targets[offer.Class])
	switch {
	case candidate.prefillTokens() >= l.profile.ContextTokens:
		return nil, fleet.RefusedContext
	case !l.planAllows(&offer, role, current.Version()):
		return nil, fleet.RefusedClosed
	}
	if !offer.Recovery && nowS < l.yieldUntilS && len(l.tickets) > 0 {
		return nil, l.yieldFor
	}
	if l.outOfTurn(nowS, &candidate, offer.LastResort) {
		return nil, fleet.RefusedPrefill
	}
	if refusal := l.fit(nowS, &candidate, offer.LastResort); refusal != fleet.Admitted {
		l.noteRefusal(nowS, &offer, &candidate, refusal)
		return nil, refusal
	}
	l.turn.take(nowS, &candidate)
	ticket := l.slab.keep(candidate)
	l.enter(ticket)
	return ticket, fleet.Admitted
}

// noteRefusal has the instance keep room for the like of a request that found none.
func (l *Ledger) noteRefusal(nowS float64, offer *Offer, refused *Ticket, refusal fleet.Refusal) {
	if offer.Recovery && offer.LastResort && refusal.Overload() {
		l.yieldUntilS, l.yieldFor = nowS+yieldS, refusal
	}
	if refusal == fleet.RefusedPrefill || refusal == fleet.RefusedMemory {
		l.starved.note(nowS, refused.prefillTokens())
		if offer.LastResort && offer.Overloaded {
			l.offerTurn(nowS, refused)
		}
	}
}

func (l *Ledger) enter(t *Ticket) {
	l.serial++
	t.stage, t.serial = held, l.serial
	l.tickets = append(l.tickets, t)
	l.add(t, 1)
}

func (l *Ledger) move(t *Ticket, to stage) {
	l.add(t, -1)
	t.stage = to
	l.add(t, 1)
}

// yieldS outlasts a router's pause between searches, so that the room that frees up goes to its waiting recovery.
const yieldS = 0.7

// planSkew is how many plans a router may trail a gate by and still count as
// current: one plan never reaches every node at the same instant.
const planSkew = 2

func (l *Ledger) planAllows(offer *Offer, role plan.Role, version plan.Version) bool {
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
	for i := len(l.tickets) - 1; i >= 0 && l.holds > 0; i-- {
		if t := l.tickets[i]; t.stage == held && nowS-t.offeredS > HoldS {
			l.Abandon(nowS, t)
		}
	}
}

// Commit starts a held request. If the hold has expired it is tested again,
// as a recovery, since it can no longer be refused; false means that it must run elsewhere.
func (l *Ledger) Commit(nowS float64, t *Ticket) bool {
	if t.stage == gone {
		retry := *t
		retry.recovery, retry.firstDueS = true, t.firstDueS+nowS-t.offeredS
		if l.fit(nowS, &retry, true) != fleet.Admitted {
			return false
		}
		// Kept as the deadline, so that one overdue request does not shut the instance until it catches up.
		t.firstDueS = retry.firstDueS
		l.enter(t)
	}
	if t.stage != held {
		return true
	}
	l.move(t, prefilling)
	l.observer.committed(nowS, t)
	if !t.recovery {
		l.started = append(l.started, report.Started{Class: t.class, PromptTokens: uint32(t.promptTokens), Overflow: t.overflow})
	}
	return true
}

// Tokens records that count more tokens have arrived for a committed request.
func (l *Ledger) Tokens(nowS float64, t *Ticket, count int) {
	if t.stage == gone || t.stage == held || count <= 0 {
		return
	}
	if t.stage == prefilling {
		l.move(t, decoding)
		t.firstS = nowS
		l.observer.prefilled(nowS, t)
	}
	t.tokens += int32(count)
	l.generated += count
	t.lastS = nowS
	t.late = t.late || nowS > t.nextDueS()
	l.observer.decoded(count)
}

// Counted corrects a request's memory by the engine's own count of its prompt.
func (l *Ledger) Counted(t *Ticket, promptTokens int) {
	if t.stage != gone {
		l.add(t, -1)
		t.missedTokens = int32(min(promptTokens, mostTokens)) - t.promptTokens
		l.add(t, 1)
	}
}

// Finish frees the room of an answer that ended, or that its client stopped.
func (l *Ledger) Finish(nowS float64, t *Ticket) {
	if t.stage == decoding {
		l.memory.finished(t)
		l.finished = append(l.finished, report.Finished{
			Class:        t.class,
			OutputTokens: uint32(t.generated()),
			FirstTokenS:  float32(l.firstTokenS(t)),
			PerTokenS:    float32((t.lastS - t.firstS) / float64(max(t.steps()-1, 1))),
			Late:         t.late,
		})
	}
	l.Abandon(nowS, t)
}

// firstTokenS is the client's wait for a first token, or this engine's part in it for a recovery.
func (l *Ledger) firstTokenS(t *Ticket) float64 {
	hereS := max(t.firstS-t.offeredS, 0)
	if t.recovery {
		return hereS
	}
	return max(hereS, l.targets[t.class].FirstTokenS(int(t.promptTokens))-(t.firstDueS-t.firstS))
}

// Abandon frees the room of a dropped hold, or of an answer whose engine failed.
func (l *Ledger) Abandon(nowS float64, t *Ticket) {
	if t.stage == gone {
		return
	}
	l.observer.left(nowS, t)
	l.add(t, -1)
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
