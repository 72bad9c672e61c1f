package admit

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
)

// The forecast of memory takes answers to end independently, and soon after the longest that their kind has shown. But when
// a key changes, nobody knows how long its answers are until they end, and they may all be equally long. So answers that
// may outlast the evidence are spread: unless it is a last resort, an instance takes only as many as would fit if none ended early.
const (
	// Those of the candidate's kind are taken to run to their max_tokens, or to unknownShare of the context.
	unknownShare = 0.25
	// Other kinds are less likely to surprise at the same time, so their growth counts for otherKindShare.
	otherKindShare = 0.25
)

// unknownTokens is an answer's growth in that case, times the chance that it outlasts the evidence.
func (a *Account) unknownTokens(t *Ticket) float64 {
	curve, age := &t.kind.profile.Curve, t.generated()
	last := estimate.Point(curve.Seen) - 1
	chance := estimate.Share(curve.Drop(last, true) - curve.Drop(min(estimate.PointOf(age), last), true))
	// Answers that have been ending, at the longest lengths seen, are not all equally long.
	const octave, equalPower = 4, 8
	if last >= octave {
		chance *= estimate.Share(equalPower * (curve.Drop(last, true) - curve.Drop(last-octave, true)))
	}
	lengthTokens := cmp.Or(int(t.maxTokens), int(unknownShare*float64(a.profile.ContextTokens)))
	lengthTokens = min(lengthTokens, a.profile.ContextTokens-int(t.promptTokens))
	return float64(chance) * float64(int(t.sequences)*max(lengthTokens-age, 0))
}

// unknownFits reports whether the instance could hold those answers with the candidate added.
func (a *Account) unknownFits(candidate *Ticket) bool {
	tokens, profile := a.unknownTokens(candidate), &candidate.kind.profile
	if profile.Curve.Settled() && tokens < float64(profile.Usual()) {
		return true // it will be gone before the others have grown
	}
	basis := candidate.basis()
	for _, t := range a.tickets {
		switch {
		case t.rank != candidate.rank:
		case t.basis() == basis:
			tokens += a.unknownTokens(t)
		default:
			tokens += otherKindShare * a.unknownTokens(t)
		}
	}
	_, kvTokens := a.onRank(candidate.rank)
	return tokens+a.foreign.kvTokens/float64(a.profile.NamedRanks())+float64(kvTokens+candidate.kvTokens()) <= float64(a.rankKVTokens())
}

// basis is the kind on whose evidence the answer's length was predicted: the most general in its lineage.
func (t *Ticket) basis() (kind uint32) {
	for _, id := range t.lineage {
		kind = cmp.Or(id, kind)
	}
	return kind
}
