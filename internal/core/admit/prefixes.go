package admit

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// A prompt is owed only for what the engine's prefix cache will not supply. That cache is trusted in three steps:
//
//   - Not at all, until the engine or the request's kind has been seen to hit. A profile may claim a cache that is off.
//   - As likely. Deadlines must then survive a miss of any one waiting prompt.
//   - As sure, while the engine's own counts bear out the gate's picture of it.

const (
	// A kind or an engine whose prompts hit for sureShare of what was expected can be sure.
	sureShare = 0.97
	// An engine's record covers about its last recordPrompts prompts that were expected to hit.
	recordPrompts = 16
	// A prefix under leastWarmTokens says little, since engines cache whole blocks.
	leastWarmTokens = 128
	// A first token shows a hit if it comes in under half of what a miss would add, and that is over tellingS.
	tellingS = 0.15
)

// prefixes is what an account knows of its engine's prefix cache.
type prefixes struct {
	// caches has one for each rank that can be named.
	caches []prefix.Cache
	// warmTokens were counted on to be cached, and cachedTokens of them were, by the engine's counts. Both fade.
	warmTokens, cachedTokens float64
	// hitsSeen is set once a first token has come too soon for a miss. Many engines give no counts.
	hitsSeen bool
	// fetched is for the next report.
	fetched []report.Fetched
}

// reuse is a ticket's part in that cache. It is nil if the engine has none.
type reuse struct {
	prompt  prefix.Prompt
	match   prefix.Match
	context *prefix.Context
	// commonTokens of the prompt would not have to be read again if the request moved. It never changes.
	commonTokens int
	// wary is set if the request has other instances to try, and so need not rely on the hits of the prompts ahead of it.
	wary bool
	load load
}

func (r *reuse) common() int {
	if r == nil {
		return 0
	}
	return r.commonTokens
}

// shareFor is how much of a warm prefix is counted on, for a kind of request.
func (p *prefixes) shareFor(kind *estimate.Profile) float32 {
	return cmp.Or(kind.CachedShare, p.share())
}

// share is how much of a warm prefix the engine has supplied lately.
func (p *prefixes) share() float32 {
	switch {
	case p.warmTokens > 0:
		return float32(p.cachedTokens / p.warmTokens)
	case p.hitsSeen:
		return 1
	default:
		return 0
	}
}

func (a *Account) lookUp(nowS float64, proposal *Proposal, rank int16) *reuse {
	if a.profile.NoPrefixCache {
		return nil
	}
	doubtedTokens := a.doubtedTokens(rank)
	_, kvTokens := a.onRank(rank)
	busyTokens := kvTokens + int(a.foreign.kvTokens)/a.profile.NamedRanks() - doubtedTokens
	r := &reuse{
		prompt: prefix.Prompt{Chain: proposal.Chain, EstimatedTokens: proposal.estimatedTokens(), Kept: proposal.Keep},
		match:  a.prefixes.caches[rank].Match(nowS, proposal.Chain, busyTokens, doubtedTokens),
		wary:   !proposal.LastResort,
	}
	if proposal.Home {
		r.match.Returned()
	} else if proposal.Expect.ReturnedTokens == 0 && !proposal.Grouped {
		r.match.FoundByChance()
	}
	r.commonTokens = int(a.prefixes.shareFor(&proposal.Expect.Profile) * float32(r.match.CommonTokens))
	return r
}

// doubtedTokens is the memory that a rank keeps for waiting prompts beyond their likely lengths.
func (a *Account) doubtedTokens(rank int16) (tokens int) {
	for t := range a.unread {
		if !t.counted && t.rank == rank {
			tokens += max(int(t.promptTokens)-int(t.started.PromptTokens), 0)
		}
	}
	return tokens
}

// lost reports whether most of what the engine once had of the prompt has been pushed out.
func (r *reuse) lost() bool { return r == nil || !r.match.Held }

// atEdge reports whether some of the prompt is likely to be cached, but too near to being pushed out to count on.
func (r *reuse) atEdge() bool { return r != nil && r.match.SafeTokens < r.match.WarmTokens }

// stillReads reports whether the engine has yet to finish an earlier prompt that would then supply most of this one.
func (a *Account) stillReads(proposal *Proposal) bool {
	half := prefix.Blocks(proposal.estimatedTokens() / 2)
	for t := range a.unread {
		if t.reuse != nil && half < min(len(t.reuse.prompt.Chain), len(proposal.Chain)) && t.reuse.prompt.Chain[half] == proposal.Chain[half] {
			return true
		}
	}
	return false
}

// repeats reports whether the engine has counted most of the prompt before.
func (r *reuse) repeats() bool {
	return r != nil && r.match.Counted && 2*r.match.EstimatedTokens > r.prompt.EstimatedTokens
}

// supplied is what KV memory gives of a prompt.
func (a *Account) supplied(r *reuse, kind *estimate.Profile, promptTokens int) supply {
	if r == nil {
		return supply{}
	}
	own, share := a.prefixes.share(), a.prefixes.shareFor(kind)
	countedOn := int(share * float32(min(r.match.SafeTokens, promptTokens)))
	likely := int(share * float32(min(r.match.WarmTokens, promptTokens)))
	if r.match.Tokens+r.match.AnswerTokens < promptTokens {
		likely += int(share * float32(r.match.AnswerTokens))
	}
	doubted := share < sureShare || a.prefixes.warmTokens > 0 && own < sureShare
	told := kind.CachedShare > 0 || a.prefixes.warmTokens > 0
	return supply{countedOn, likely, r.match.Sure && told && !doubted && a.foreign.requests == 0}
}

// recount corrects a waiting prompt's likely work by the engine's count. Credited at a guess that was
// too long, a prompt that also had to queue would make the engine seem faster than it is.
func (a *Account) recount(t *Ticket, counted int32) {
	cached := min(int32(t.started.CachedTokens), counted)
	likelyS := min(a.profile.PrefillSpanS(float64(cached), float64(counted+t.resumedAt))+float64(t.copiesS), float64(t.likelyS))
	a.add(t, -1)
	a.observer.owedS += max(likelyS-float64(t.coveredS), 0) - t.stallS()
	t.likelyS = float32(likelyS)
	a.add(t, 1)
}

// noteCached enters a prompt that the engine has read.
func (a *Account) noteCached(t *Ticket) {
	r := t.reuse
	if r == nil {
		return
	}
	r.prompt.Tokens = int(t.started.PromptTokens)
	r.context = a.prefixes.caches[t.rank].Read(a.observer.atS, r.prompt, &r.match)
	r.prompt.Chain = nil
	if t.counted {
		r.context.Count(int(t.promptTokens))
	}
}

// noteFirstToken looks for a hit in the time that it took.
func (a *Account) noteFirstToken(nowS float64, t *Ticket) {
	if t.reuse == nil {
		return
	}
	a.timeLoad(nowS, t)
	a.prefixes.noteWait(nowS-t.StartS(), a.profile.PrefillS(float64(t.reuse.match.WarmTokens)))
}

// noteWait takes a wait that would have been at least missS without the cache.
func (p *prefixes) noteWait(waitS, missS float64) {
	if missS > tellingS && waitS < missS/2 {
		p.hitsSeen = true
	}
}

// Cached records how much of a prompt the engine says that it took from its cache.
func (a *Account) Cached(nowS float64, t *Ticket, cachedTokens int) {
	t.share.cached(a, t, cachedTokens)
	if t.reuse == nil {
		return
	}
	p, match := &a.prefixes, &t.reuse.match
	cachedTokens = int(narrow(cachedTokens))
	a.observer.needed.learn(t, cachedTokens)
	a.judgeLoad(t, cachedTokens)
	if match.Tokens == 0 || t.mayLoad() && t.wantedTokens() > 0 { // what a tier gives says nothing of KV memory
		return
	}
	p.caches[t.rank].Learn(nowS, match, cachedTokens)
	if match.SafeTokens < leastWarmTokens {
		return
	}
	const keep = 1 - 1.0/recordPrompts
	p.warmTokens = keep*p.warmTokens + float64(match.SafeTokens)
	p.cachedTokens = keep*p.cachedTokens + float64(min(cachedTokens, match.SafeTokens))
	t.untold.Warm, t.untold.Cached = uint32(match.SafeTokens), uint32(cachedTokens)
}

// release must come while the ticket still counts.
func (a *Account) release(nowS float64, t *Ticket) {
	if t.reuse != nil && t.reuse.context != nil {
		_, kvTokens := a.onRank(t.rank)
		a.prefixes.caches[t.rank].Release(nowS, t.reuse.context, int(t.sequences)*t.generated(), kvTokens-a.doubtedTokens(t.rank))
	}
}
