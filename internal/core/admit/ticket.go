package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

type stage uint8

const (
	reserved stage = iota
	prefilling
	decoding
	gone
)

// Ticket is one request's place in an Account. What every proposal and every report reads comes first.
type Ticket struct {
	stage          stage
	flow           report.Flow
	late, recovery bool
	// choosy is set for a recovery that may yet find an instance with less prompt work ahead of it.
	choosy bool
	// stalled is set for a recovery that is late already, and has found no room for all that it may need.
	stalled bool
	// known is set if its kind's lengths had settled when it was admitted.
	known bool
	// rejected is set once its engine has refused it as the client's mistake.
	rejected bool
	// batch is set if its prompt is several, which its sequences share out.
	batch bool
	// doubtful is set while its prompt may be far past its estimate, and counted once its engine has given the length.
	doubtful, counted, media bool
	// silent is set while the engine is presumed to work on the request unseen, and wasSilent if it was before its last token too.
	silent, wasSilent bool
	// unstreamed is set until the reply of a request that gives no token before then.
	unstreamed bool
	// speedUnknown is set if such a request was committed while nothing had borne out its engine's speed.
	speedUnknown bool
	// spansPause is set if the wait for its next token includes a pause of the gate, or the fetch of its context.
	spansPause bool
	// handed is set if a prefill worker reads its prompt, and awaited once that worker has been asked to.
	handed, awaited bool
	wakes           bool
	// rank is the one that it runs on, in a data-parallel group.
	rank int16
	// copies is how many times the engine holds its prompt.
	sequences, copies int32
	// tokens counts those received, over all sequences. resumedAt is how many an earlier engine made.
	tokens, resumedAt int32
	// unseenSteps are presumed beyond the tokens received. The engine's count of its tokens has borne out countedSteps of them.
	unseenSteps, countedSteps float32
	// toldTokens is its length when its growth was last reported.
	toldTokens           int32
	firstDueS, perTokenS float64
	firstS, lastS        float64
	// firstStep is the observer's count of steps at its first token.
	firstStep float64
	// seen is the observer's clocks at its last token, or when unseenSteps last grew.
	seen  clocks
	reuse *reuse
	// overS is its share of the time by which its latest tokens were later than expected.
	overS float32

	// owed is its prompt's work if the engine's cache serves it as expected, and missS what a miss would add.
	// riskS is the part of that which deadlines must allow for.
	owed         prefill
	missS, riskS float32
	// These three are its proposal's.
	inheritShare, inheritRank float32
	peers                     Overdue
	// likelyS is that work at the prompt's likely length, not its greatest.
	likelyS float32
	// Until the engine has counted its prompt, it has memory for promptTokens and time for densestTokens. Its deadline rests on dueTokens.
	promptTokens, densestTokens, dueTokens int32
	// maxTokens bounds the whole answer. 0 is no bound.
	maxTokens int32
	// overdue is the chance that its answer should have ended by now. knownOverdue leaves out the guesses for a kind that is not known.
	overdue, knownOverdue float32
	outset                outset
	kind                  *kind
	lineage               estimate.Lineage
	// estimatedTokens is the router's figure until it is set beside the engine's. returnedTokens is the prediction's.
	estimatedTokens, returnedTokens int32
	untold                          estimate.PromptCount
	started                         report.Started
	context                         report.Context
	tenant                          Tenant
	// serial counts admissions on the instance.
	serial uint64
	// By prefilledByS its prompt is presumed done, even if no token shows it.
	proposedS, prefilledByS float64
	// copiesS is the part of likelyS that comes after its first token.
	copiesS float32
	// In a group, it waits holdS for a round, and coveredS of likelyS passes while other ranks read.
	holdS, coveredS float32
	// fetchS is the time to fetch its context from its worker, or what a load from a tier may take.
	fetchS float32
	// share is nil until its commit, and if the account meters no energy.
	share *share
}

// stallS is how long its prompt is likely to hold up the engine's answers.
func (t *Ticket) stallS() float64 { return float64(max(t.likelyS-t.coveredS, 0)) }

// prefill is prompt work, by the profile.
type prefill struct {
	tokens int
	s      float64
}

func (p prefill) plus(other prefill) prefill  { return prefill{p.tokens + other.tokens, p.s + other.s} }
func (p prefill) minus(other prefill) prefill { return prefill{p.tokens - other.tokens, p.s - other.s} }

func prefillOf(profile *model.Profile, fromTokens, toTokens int) prefill {
	return prefill{toTokens - fromTokens, profile.PrefillSpanS(float64(fromTokens), float64(toTokens))}
}

// mostTokens is past any context, and keeps a caller's figures from overflowing a ticket.
const mostTokens = 1 << 28

func narrow(count int) int32 { return int32(min(max(count, 0), mostTokens)) }

func (a *Account) newTicket(nowS float64, proposal *Proposal, class fleet.ClassID) Ticket {
	target, expect := &a.classes[class], &proposal.Expect
	estimated, rank := proposal.estimatedTokens(), a.chooseRank(nowS, proposal)
	t := Ticket{
		flow: report.FlowFor(class, expect.Profile.Tier, expect.Lineage.Waits()), recovery: proposal.Recovery,
		choosy:    proposal.Recovery && !proposal.Packed && (!proposal.LastResort || !proposal.Overloaded),
		stalled:   proposal.Stalled && proposal.LastResort,
		sequences: max(narrow(proposal.Choices), 1), resumedAt: narrow(proposal.Generated), toldTokens: narrow(proposal.Generated),
		firstDueS: nowS + proposal.FirstLeftS, perTokenS: target.PerTokenS(), proposedS: nowS,
		kind: a.memory.kindOf(expect), lineage: expect.Lineage, known: expect.Profile.Curve.Settled(),
		rank: rank, reuse: a.lookUp(nowS, proposal, rank), returnedTokens: narrow(int(expect.ReturnedTokens)),
		doubtful: a.unforeseen.doubtful(nowS, proposal), media: proposal.Media, batch: proposal.Batch, tenant: proposal.Tenant,
		inheritShare: proposal.InheritShare, inheritRank: proposal.InheritRank, peers: proposal.Peers,
	}
	if proposal.MaxTokens > 0 {
		t.maxTokens = t.resumedAt + narrow(proposal.MaxTokens)
	}
	size := a.sizeOf(proposal, t.reuse)
	least, likely := size.least, size.likely
	t.doubtful = t.doubtful && proposal.CountedTokens <= 0
	if !proposal.Recovery {
		t.estimatedTokens = int32(estimated)
		t.firstDueS += target.FirstTokenS(least) - target.FirstTokenS(estimated)
	}
	t.promptTokens, t.densestTokens, t.dueTokens = narrow(size.most), narrow(size.densest), narrow(least)
	whole := int(t.densestTokens + t.resumedAt)
	given := a.withLoad(&t, proposal, likely, a.supplied(t.reuse, &expect.Profile, min(likely, whole)))
	cached, likelyCached := given.countedOn, given.likely
	t.owed = prefillOf(&a.profile, cached, whole)
	t.missS = float32(a.profile.PrefillSpanS(0, float64(cached)))
	if !given.sure {
		t.riskS = t.missS
	} else if t.missS > 2*noticeMissS && !proposal.Recovery {
		// A shorter miss is nearly over before it shows. A moved answer that is turned away from its cache is sure to be late.
		t.riskS = noticeMissS
	}
	t.likelyS = float32(a.profile.PrefillSpanS(float64(likelyCached), float64(likely+int(t.resumedAt))))
	a.addCopies(&t, proposal, likely)
	if proposal.Recovery && proposal.LastResort {
		t.firstDueS = max(t.firstDueS, nowS+a.leastWaitS(&t))
	}
	t.started = report.Started{
		Flow: t.flow, PromptTokens: uint32(likely), CachedTokens: uint32(likelyCached),
		Overflow: proposal.Overflow, Solo: proposal.Solo, Home: proposal.Home,
		Answer: expect.Profile.Means, Flexible: target.Flexible(), Moved: target.Pools[0] != a.pool, Kept: proposal.Keep,
		NeverDowngrade: proposal.NeverDowngrade,
	}
	a.describeContext(&t, proposal)
	return t
}

// doubtedS is the work beyond its likely length that a worker's last resort may chance, which is no more than a deadline has to spare.
// Nothing is chanced behind moved answers:
// they come by the hundred, so some of them are sure to be longer than they seem. Nor is a hit at the edge of the cache, since those miss together.
func (t *Ticket) doubtedS() float64 {
	if t.recovery || t.resumedAt > 0 || t.reuse.atEdge() {
		return 0
	}
	return min(t.owed.s-float64(t.likelyS), deliveryS)
}

func (t *Ticket) generated() int { return int(t.resumedAt) + t.steps() }

// nextDueS is when its next token is due. Steps that were only presumed count for less, since the engine's speed is not known exactly.
func (t *Ticket) nextDueS() float64 {
	doubtedShare := 0.15
	if t.speedUnknown {
		doubtedShare = 0.5 // a slow engine is also later with its first token, and stalls for longer
	}
	return t.firstDueS + (float64(t.steps())-doubtedShare*float64(t.unseenSteps-t.countedSteps))*t.perTokenS
}

// steps is how many the engine has given the request, seen or not.
func (t *Ticket) steps() int {
	if t.sequences == 1 {
		return int(t.tokens) + int(t.unseenSteps)
	}
	return int(t.tokens/t.sequences) + int(t.unseenSteps)
}

// kvTokens is the memory that the request holds now, or will once its prompt is done.
func (t *Ticket) kvTokens() int { return t.promptKVTokens() + int(t.sequences)*t.generated() }

func (t *Ticket) promptKVTokens() int { return int(t.copies) * int(t.promptTokens) }

// slab hands out tickets that lie side by side in memory. None is ever reused.
type slab []Ticket

func (s *slab) keep(t *Ticket) *Ticket {
	const slabTickets = 4
	if len(*s) == cap(*s) {
		*s = make(slab, 0, slabTickets)
	}
	*s = append(*s, *t)
	return &(*s)[len(*s)-1]
}

// Class is the one whose targets the ticket was admitted by.
func (t *Ticket) Class() fleet.ClassID { return t.flow.Class() }

// Tokens is the answer's length so far. That of an answer which is not streamed is presumed.
func (t *Ticket) Tokens() int { return t.generated() }

// Wakes reports whether the plan had closed the instance, and it had no other work, when it took the request.
func (t *Ticket) Wakes() bool { return t.wakes }
