// Package gap says how much of the recovery gap an answer needs in order to move, and so how long it can bear a silent link.
//
// An answer needs part of the gap to have its context read again. It spends the rest on three things in turn: on a
// silent link, which may come back; on yielding to answers that would keep an instance awake for longer; and on a search
// among busy instances. So a short context is patient at each step, and a long one at none.
package gap

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// readingFactor allows for a slow engine and a few other answers, and placingS for a gate that does not reply.
	readingFactor, placingS = 1.15, 0.2
	// soonestS is the least wait for a silent link.
	soonestS = 0.3
	// HopelessS is the need above which an answer is late even if it leaves a silent link at the soonest.
	// Such an answer is on time only if the link comes back, so it waits as long as any.
	HopelessS = placingS + readingFactor*(fleet.RecoveryGapS-soonestS)
	// roomS is the wait for room in an overloaded pool.
	roomS = 1.25
	// LastingTokens take about a minute. An answer that has made so many is likely to make as many more.
	LastingTokens = 2000
)

// Need describes one answer as of the start of a stream. Any goroutine may use it.
type Need struct {
	// Profile is nil if no instance serves the answer's model.
	Profile       *model.Profile
	ContextTokens int
	// SinceS is when the client last got anything.
	SinceS float64
	// Overloaded is set if the answer's pool had no room within its targets.
	Overloaded bool
	// HandedOver is set if a prefill worker would read the context.
	HandedOver bool
	// Lasts is set if the stream comes from a peer, and its answer may well go on for minutes.
	Lasts bool
	// Overdrawn is set if it comes from a peer, and its own site could not read all such answers in time.
	Overdrawn bool
}

// S is the need of a stream whose link fell silent at silentFromS. contextTokens is 0 until the stream's first token, and
// the wait for that counts too. Once the whole gap has passed, as when a model thinks unseen, there is nothing to gain by counting it.
func (n Need) S(silentFromS float64, contextTokens int) float64 {
	needS := n.RestartS(cmp.Or(contextTokens, n.ContextTokens))
	if needS > HopelessS {
		return 0
	}
	if n.Overloaded {
		needS += roomS
	}
	waitedS := silentFromS - n.SinceS
	if contextTokens == 0 && waitedS < fleet.RecoveryGapS {
		needS += max(waitedS, 0)
	}
	return needS
}

// RestartS is how long it takes to find an empty instance, and have it read a context.
func (n Need) RestartS(contextTokens int) float64 {
	if n.Profile == nil {
		return placingS
	}
	tokens := float64(contextTokens)
	steps := 1 + tokens/float64(max(n.Profile.PrefillTokensPerStep, 1))
	restartS := placingS + readingFactor*(n.Profile.PrefillSpanS(0, tokens)+steps*(n.Profile.DecodeS(1)+n.Profile.ReadKVS(tokens)))
	if n.HandedOver { // a second gate may not reply
		restartS += placingS + n.Profile.FetchS(tokens)
	}
	return restartS
}

// PeerSilenceS is how long a stream from a peer waits for its silent link. contextTokens is 0 until the stream's first token.
// allSilent says that the links to several peers are silent together, which no lost packet explains.
func (n Need) PeerSilenceS(silentFromS float64, contextTokens int, allSilent bool) float64 {
	// All of a link's answers move at once. Each waits for a share of the time that it can spare, so that the longest find room first.
	// One that is too long for the gap has only a cache or the link's return to hope for. It outlasts a packet that is lost twice.
	// But if all answers are about to come home, it needs an empty instance before they have taken every one.
	// If some must be late in any case, each long context would take the time of many short ones. So those that need up to shortS go first.
	const spareShare, tooLongS, shortS = 0.34, 0.7, 1.0
	needS := n.S(silentFromS, contextTokens)
	switch spareS := fleet.RecoveryGapS - needS; {
	case needS == 0 && !allSilent:
		return tooLongS
	case needS == 0, spareS < wire.UrgentPeerSilenceS:
		return wire.UrgentPeerSilenceS
	case allSilent && n.Overdrawn && needS > shortS:
		return wire.MostPeerSilenceS
	case allSilent && n.Overdrawn:
		return wire.LeastPeerSilenceS
	case n.Lasts, contextTokens > n.ContextTokens+LastingTokens: // it keeps any instance awake, so it must not be left scraps of room on all
		return wire.LeastPeerSilenceS
	default:
		return numeric.Clamp(spareShare*spareS, wire.LeastPeerSilenceS, wire.MostPeerSilenceS)
	}
}
