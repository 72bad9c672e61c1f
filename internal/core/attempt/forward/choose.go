package forward

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// maxForwards bounds the peers that one request is sent to.
	maxForwards = 3
	// maxOverflows is the most peers that may decline a new request before it is refused.
	maxOverflows = 2
	// A plan's Trim.Share applies to prompts that are placed and read within trimmedS. A longer one would outlast the miss that it was to offset.
	trimmedS = 0.8
	// leastMovedWeight lets moved answers reach a peer whose lease has a reserve, but little or no share of new requests.
	leastMovedWeight = 0.1
)

// away is the plan for the request's pool. It is nil for a guest, which is never forwarded again.
func (s *Sender) away() *plan.Away {
	if s.job.IsGuest() {
		return nil
	}
	return s.job.Site.Plan().Away(s.job.NowS, s.job.Pool())
}

// Overdrawn is plan.Away's, for the request's pool.
func (s *Sender) Overdrawn() bool {
	away := s.away()
	return away != nil && away.Overdrawn
}

// ByPlan returns the peer to ask in place of a search at home, or nil. A new request goes if the plan says so, and so does one that another peer has dropped.
func (s *Sender) ByPlan() *peers.Peer {
	j, leave, away := s.job, s.leave, s.away()
	s.leave = never
	switch {
	case leave == ifNew && j.Resumed && j.Begun() && j.Standing() >= job.Committed && s.peers.JustLostAny():
		return s.forLostSite(away)
	case !away.Sends(), leave == never:
		return nil
	case leave == ifNew && (j.Accepted() || j.ClaimsEarlierTry()):
		return nil
	case leave == again && (len(s.failed) >= maxForwards || j.Pressed()):
		return nil
	}
	if chosen := s.byShare(away, false); chosen != nil || !away.Nearby.Sends() {
		return chosen
	}
	return s.byShare(away.Nearby, true)
}

// forLostSite returns the peer for an answer whose client has come from a lost site, or nil. Those clients all go to the nearest
// sites, and reading their answers keeps every instance there at its highest power. So a site under a standing limit passes on those
// that are much to read, and still have the time. Passing on the short ones too would only move the crowd. A site in a cut has idle instances.
func (s *Sender) forLostSite(away *plan.Away) *peers.Peer {
	const leastReadingS, leastSpareS = 0.6, 0.5
	j, held := s.job, s.job.Site.Plan()
	if away == nil || held.Plan.Schedule == nil || held.CommandID(j.NowS) != "" || j.Progress.Model.Pool != j.Pool() ||
		j.ReadingS() < leastReadingS || j.SpareS(*j.Progress.Model) < leastSpareS {
		return nil
	}
	chosen, _ := s.choose(away)
	return chosen
}

// byShare returns a peer if the request is among the share that is to leave.
func (s *Sender) byShare(away *plan.Away, nearby bool) *peers.Peer {
	j := s.job
	chosen, leasedShare := s.choose(away)
	draw := s.draw
	if nearby { // the requests that are left have only high draws
		draw = wire.Scramble(draw)
	}
	share, drawn := away.Share, unit(draw)
	trim := away.TrimAfter(j.NowS - j.Site.Plan().MadeAtS)
	switch sight := j.Foresee(); {
	case trim.Over && j.Cached.Tokens == 0:
		share = 1
	case sight.Cached || sight.Kept && !j.CouldComeBack():
		share = away.ContextShare
	case sight.Kept:
		share = max(share, away.ContextShare)
	default:
		drawn = away.Draw(drawn, !j.CouldComeBack())
		if !j.Returning && j.ReadingS() < trimmedS {
			share += trim.Share
		}
	}
	if j.Begun() && float64(share) >= leasedShare { // all that can is leaving, so it has the reserves, and keeps no instance awake here
		return chosen
	}
	if drawn >= min(float64(share), leasedShare) {
		return nil
	}
	return chosen
}

// MayOverflow reports whether a new request that would be refused is worth offering to a peer: it has found no room or no
// instance in service, or its wait has run out. A router that is short of CPU or bandwidth gains nothing by that.
func (s *Sender) MayOverflow(refusal fleet.Refusal) bool {
	full := refusal.Overload() && refusal != fleet.RefusedBusy && refusal != fleet.RefusedNetwork
	return (full || s.outOfService(refusal) || refusal == fleet.RefusedExpired) && !s.job.ClaimsEarlierTry()
}

// ForOverflow returns the peer for such a request, or nil. The request uses the part of the leases that the plan leaves unused.
func (s *Sender) ForOverflow() *peers.Peer {
	j := s.job
	if len(s.failed) >= maxOverflows {
		return nil
	}
	chosen := s.chooseAny()
	if chosen == nil || !plan.Near(chosen.RoundTripS(), j.Class.FirstTokenS(j.PromptTokens)-j.TokenlessS()-j.ReadingS()) {
		return nil
	}
	return chosen
}

// OnlyPeerServes reports whether a request that has not been accepted can be served at a peer, and not here.
func (s *Sender) OnlyPeerServes(refusal fleet.Refusal) bool {
	return !s.job.Accepted() && s.outOfService(refusal) && s.chooseAny() != nil
}

// outOfService reports whether the last search found no instance in service, and another router would find none either.
func (s *Sender) outOfService(refusal fleet.Refusal) bool {
	site := s.job.Site
	return (refusal == fleet.RefusedDown || refusal == fleet.RefusedClosed) && (!site.Isolated() || site.Silent(s.job.NowS))
}

// ForMoved returns the peer for an accepted request that has found no room here, or nil if it must wait.
// harmless says that the request is short of the limit on what it may bring down.
//
// A failure of a whole site, or of the link to one, moves more answers than one site can read again within the recovery gap.
// An accepted answer outranks the cut, so it may use the reserve of any lease that stands, whatever share of new requests the plan sends away.
func (s *Sender) ForMoved(refusal fleet.Refusal, harmless bool) *peers.Peer {
	const fullAgainS, anyAgainS = 0.15, 0.5
	j := s.job
	// An instance takes only as much reading at once as its youngest answer can wait for, and has room for more a moment later.
	if j.NowS >= s.declinedS+fullAgainS && j.TokenlessS() < fleet.RecoveryGapS {
		s.failed = slices.DeleteFunc(s.failed, func(p *peers.Peer) bool { return slices.Contains(s.full, p) })
		s.full = nil
	}
	// Nothing else can finish an answer whose pool is out of service here. A run that fails begins its wait anew, so it gets only a few with no token.
	if s.outOfService(refusal) && harmless && s.setbacks < maxForwards && j.NowS >= s.leftS+anyAgainS {
		s.ForgetPeers()
	}
	downgraded := j.Begun() && j.Progress.Model.Pool != j.Pool() // no peer takes such an answer
	if downgraded || len(s.failed) >= maxForwards {
		return nil
	}
	return s.chooseAny()
}

// chooseAny prefers the peers of other areas to those of the site's own.
func (s *Sender) chooseAny() *peers.Peer {
	away := s.away()
	if away == nil {
		return nil
	}
	chosen, _ := s.choose(away)
	if chosen == nil && away.Nearby != nil {
		chosen, _ = s.choose(away.Nearby)
	}
	return chosen
}

// choose returns the peer for the request's draw, and the share of requests that the usable leases have room for.
// It is weighted rendezvous hashing, so a lease that changes or ends moves only its own part of the conversations.
// It returns no peer if the router has used its allowance under each lease.
func (s *Sender) choose(away *plan.Away) (chosen *peers.Peer, leasedShare float64) {
	j := s.job
	if s.draw == 0 && j.Conversation != 0 {
		s.draw = wire.Scramble(j.Conversation)
	} else if s.draw == 0 {
		s.draw = j.Site.Random.Uint64()
	}
	best := math.Inf(1)
	for _, granted := range away.Leases {
		p := s.peers.Find(granted.Site)
		if p == nil || j.NowS > j.Site.Plan().MadeAtS+float64(granted.ForS) || !s.mayUse(p) {
			continue
		}
		leasedShare += float64(granted.Share)
		moved, weight := j.Standing() >= job.Committed, granted.Share
		if !p.Lease(j).Fits(j, granted.Allowance, moved) {
			continue
		}
		if moved {
			weight = max(weight, leastMovedWeight)
		}
		if cost := -math.Log(1-unit(wire.Scramble(s.draw^p.Hash()))) / float64(weight); cost < best {
			chosen, best = p, cost
		}
	}
	return chosen, leasedShare
}

func (s *Sender) mayUse(p *peers.Peer) bool {
	return p.MayRun(s.job) && p.Usable(s.job.NowS, s.job.Accepted()) && s.isNear(p) && !slices.Contains(s.failed, p)
}

// isNear allows for a large body, except for an accepted request, which is better late than never.
func (s *Sender) isNear(p *peers.Peer) bool {
	j := s.job
	return plan.Near(p.RoundTripS(), j.Class.FirstS) && (j.Accepted() || plan.Near(p.RoundTripS()+s.sendingS(p), j.Class.FirstTokenS(j.PromptTokens)))
}

// unit turns a hash into a number from 0 to under 1.
func unit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }
