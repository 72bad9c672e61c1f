package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Accepted requests are never slowed or stopped, so one key can come before another only in getting the next room to come free.
// A full instance that turns away a key which comes before others there keeps that room from them briefly, while its router asks again.

const (
	// keptS is how long the room is kept. It outlasts the router's pause.
	keptS = 0.25
	// A request waits for room for awaitedShare of its first token's time.
	awaitedShare = 0.4
	// Of two keys with one priority, one comes first if it holds leadShare of the instance's work less.
	leadShare = 0.04
	// Room need not be kept on an instance that could take ampleShare more answers.
	ampleShare = 0.2
	// holdingsS is how long the keys' holdings are relied on.
	holdingsS = 0.1
	// An instance of up to fewPlaces keeps its last in an overload, and for mixedS after a request of another key's.
	fewPlaces, mixedS = 32, 600.0
)

// Tenant is an API key, as far as an overload cares. The zero value is the only key of the highest priority.
type Tenant struct {
	_ struct{} `cbor:",toarray"`
	// ID tells the keys of one priority apart. It is 0 if the site has no other key of that priority.
	ID uint32
	// Rank counts the priorities above its own that some key has.
	Rank uint8
}

// standing is a key's rank, and the share of an instance's work that is its own.
type standing struct {
	rank  uint8
	share float64
}

func (s standing) before(other standing) bool {
	return s.rank < other.rank || s.rank == other.rank && s.share+leadShare < other.share
}

// sharing decides between keys on one instance.
type sharing struct {
	// several is set once a request has shown that the site has several keys.
	several bool
	// latest sent the last request, at latestS.
	latest               Tenant
	latestS, mixedUntilS float64
	// shares are as of atS, when last was the standing that came after all others.
	shares map[Tenant]float64
	last   standing
	atS    float64
	// Until keptUntilS, no request is taken that keptFor comes before.
	keptFor    standing
	keptUntilS float64
	keptBy     fleet.Refusal
	claims     claims
}

// standingOf weighs each request by its place in the batch and by its memory. A key's first is free, since one request crowds nobody out.
func (a *Account) standingOf(nowS float64, tenant Tenant) standing {
	s := &a.sharing
	if nowS >= s.atS+holdingsS || len(a.tickets) <= fewPlaces { // among few, each request matters
		if s.shares == nil {
			s.shares = map[Tenant]float64{}
		}
		clear(s.shares)
		s.last, s.atS = standing{}, nowS
		kvWeight := float64(a.profile.MaxRunning) / float64(a.profile.KVTokens)
		total := float64(a.sequences) + kvWeight*float64(a.kvTokens)
		for _, t := range a.tickets {
			share, further := s.shares[t.tenant]
			if further {
				share += (float64(t.sequences) + kvWeight*float64(t.kvTokens())) / total
			}
			s.shares[t.tenant] = share
			held := standing{t.tenant.Rank, share}
			if held.rank > s.last.rank || held.rank == s.last.rank && held.share > s.last.share {
				s.last = held
			}
		}
	}
	return standing{tenant.Rank, s.shares[tenant]}
}

// Awaits is told of a request that was refused, and reports whether it is worth proposing again shortly:
// room will now be kept for it, or is about to come.
func (a *Account) Awaits(nowS float64, proposal *Proposal, refusal fleet.Refusal) bool {
	if !proposal.LastResort || proposal.Recovery || !refusal.Overload() || refusal == fleet.RefusedBusy {
		return false
	}
	kept := a.sharing.several && a.keepsFor(nowS, proposal, refusal)
	slackComes := refusal == fleet.RefusedPrefill && a.promptLoad() < busyPromptLoad
	if slackComes && a.brace.holds(nowS) { // that takes longer
		return true
	}
	return (kept || slackComes && a.owesLittleWith(proposal)) && a.waitedShare(proposal) < awaitedShare
}

// waitedShare is how much of its first token's time a new request has used.
func (a *Account) waitedShare(proposal *Proposal) float64 {
	class := a.classOf(proposal)
	if class == fleet.NoClass {
		return 1
	}
	return 1 - proposal.FirstLeftS/a.classes[class].FirstTokenS(proposal.PromptTokens)
}

// waveEnds reports whether so many answers are about to reach their max_tokens that the instance will be roomy.
func (a *Account) waveEnds() bool {
	const soonS = 0.2 // its last tokens may lie unread, and a router that it has refused does not ask again at once
	soonSteps := max(soonS/a.observer.slowedStepS(), 4)
	left, roomy := a.sequences, int(claimedShare*float64(a.profile.MaxRunning))
	if left <= roomy {
		return false
	}
	for _, t := range a.tickets {
		if t.maxTokens > 0 && t.stage == decoding && float64(t.generated())+a.observer.clocks.steps-t.seen.steps+soonSteps >= float64(t.maxTokens) {
			left -= int(t.sequences)
		}
	}
	return left <= roomy
}

// owesLittleWith reports whether the instance would be far from the most prompt work that it can owe, with this one added. If it has
// no slack all the same, that is because its newest answers have only just begun, and they soon get ahead.
func (a *Account) owesLittleWith(proposal *Proposal) bool {
	_, likely, _ := proposal.Expect.Profile.PromptTokens(proposal.estimatedTokens())
	backlogS := a.observer.backlogS + a.profile.PrefillS(float64(likely))
	return backlogS < busyPromptLoad*a.home.FirstS
}

// keepsFor keeps the next room for a refused request, if its key comes before another here.
func (a *Account) keepsFor(nowS float64, proposal *Proposal, refusal fleet.Refusal) bool {
	s, own := &a.sharing, a.standingOf(nowS, proposal.Tenant)
	if !own.before(s.last) {
		return false
	}
	if own.rank < s.last.rank {
		a.raiseClaim(nowS, own.rank, refusal)
	}
	if nowS >= s.keptUntilS || !s.keptFor.before(own) {
		s.keptFor, s.keptUntilS, s.keptBy = own, nowS+keptS, refusal
	}
	return true
}

// meet notes whose request has come.
func (s *sharing) meet(nowS float64, tenant Tenant) {
	if tenant != s.latest && s.latestS > 0 {
		s.mixedUntilS = s.latestS + mixedS
	}
	s.claims.asked(nowS, tenant.Rank)
	s.latest, s.latestS, s.several = tenant, nowS, s.several || tenant != Tenant{}
}

// standsAside returns a refusal if a request that fits would take room that is kept for another key.
func (a *Account) standsAside(nowS float64, proposal *Proposal, candidate *Ticket) fleet.Refusal {
	s := &a.sharing
	kept := nowS < s.keptUntilS
	// An instance with few places may free none in time, so its last stays free for a key that would come first.
	keepsLast := a.profile.MaxRunning <= fewPlaces && (proposal.Overloaded || nowS < s.mixedUntilS)
	if proposal.Tenant == (Tenant{}) || proposal.Recovery {
		return fleet.Admitted
	}
	placesShare, kvShare := float64(a.sequences)/float64(a.profile.MaxRunning), float64(a.kvTokens)/float64(a.profile.KVTokens)
	crowded := max(placesShare, kvShare) >= claimedShare
	if crowded {
		a.foreseeClaims(nowS, proposal)
	}
	claimed := a.claimedFrom(nowS, proposal.Tenant.Rank)
	if !kept && !keepsLast && claimed == 0 {
		return fleet.Admitted
	}
	// Nobody is turned away from an instance that is half empty, or about to be. Load would not do, since it counts what answers may grow to.
	if !crowded && max(placesShare, a.promptLoad()) < roomyShare || a.waveEnds() {
		return fleet.Admitted
	}
	own := a.standingOf(nowS, proposal.Tenant)
	if kept && s.keptFor.before(own) {
		ample := int32(max(ampleShare*float64(a.sequences), fewPlaces/2))
		if s.keptBy == fleet.RefusedPrefill || a.fitBeside(nowS, candidate, ample, proposal.LastResort) != fleet.Admitted {
			return s.keptBy
		}
	}
	if claimed > 0 && crowded {
		if refusal := a.refusalForClaims(nowS, candidate, claimed, proposal.LastResort); refusal != fleet.Admitted {
			return refusal
		}
	}
	padded := *candidate
	padded.sequences++
	if keepsLast && (standing{}).before(own) && a.fit(nowS, &padded, proposal.LastResort) == fleet.RefusedBatch {
		return fleet.RefusedBatch
	}
	return fleet.Admitted
}
