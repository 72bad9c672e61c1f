package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A router that has just started cannot tell a lack of leaders from a split, beyond which its earlier run has been counted out.
// But a change is not fenced by routers while one that is listed has yet to hear of it. So such a one can sign a pass, which is as
// good as being listed for plan.TrustS from when it was asked for. Routers have no links to each other, so gates post the passes.

// mostPasses bounds what a gate posts, and what a router has signed.
const mostPasses = 128

// Pass is a request for one, until it is Signed.
type Pass struct {
	// Run is random, and names the router's process. AskedS is by that one's clock, so that no delay can prolong a pass.
	Run    uint64
	AskedS float64
	// Roster is the one that it would use.
	Roster Membership
	Signed bool `cbor:",omitempty"`
}

// board has the latest request and the latest signed pass of each run, for plan.TrustS.
type board []posted

type posted struct {
	Pass
	atS float64
}

// post reports whether the pass is news.
func (b *board) post(nowS float64, pass Pass) bool {
	at := slices.IndexFunc(*b, func(other posted) bool { return other.Run == pass.Run && other.Signed == pass.Signed })
	switch {
	case at >= 0 && (*b)[at].AskedS >= pass.AskedS:
		return false
	case at >= 0:
		*b = slices.Delete(*b, at, at+1)
	case len(*b) == mostPasses:
		*b = slices.Delete(*b, 0, 1)
	}
	*b = append(*b, posted{pass, nowS})
	return true
}

func (b board) passes(nowS float64) (passes []Pass) {
	for _, next := range b {
		if nowS < next.atS+plan.TrustS {
			passes = append(passes, next.Pass)
		}
	}
	return passes
}

// passport is a router's part in that.
type passport struct {
	run uint64
	// held is its own latest pass, if that is Signed.
	held Pass
	// signed has those that it has given others, the last at signedS.
	signed  board
	signedS float64
}

func newPassport(run uint64) passport { return passport{run: run, signedS: math.Inf(-1)} }

// sponsors reports whether another router may have won a seal with this one's pass, which has yet to lapse.
func (p *passport) sponsors(nowS float64) bool { return nowS < p.signedS+plan.TrustS+KeepS }

// needsPass reports whether the router is not listed, and has had no leader's word lately.
func (rt *Router) needsPass(nowS float64) bool {
	t := &rt.tenure.trust
	return t.set && !t.listed && nowS > t.ledS+freshWordS
}

func (rt *Router) hasPass(nowS float64) bool {
	held := &rt.passport.held
	return held.Signed && held.Roster == rt.tenure.membership && nowS < held.AskedS+plan.TrustS
}

// passesToPost is for a survey.
func (rt *Router) passesToPost(nowS float64) []Pass {
	if rt.needsPass(nowS) {
		return []Pass{{Run: rt.passport.run, AskedS: nowS, Roster: rt.tenure.membership}}
	}
	return rt.passport.signed.passes(nowS)
}

// readPasses takes the router's own from what a gate has posted, and signs others' if it may.
func (rt *Router) readPasses(nowS float64, passes []Pass) {
	own := &rt.passport
	for _, pass := range passes {
		switch {
		case pass.Roster != rt.tenure.membership:
		case pass.Run == own.run:
			if pass.Signed && (!own.held.Signed || pass.AskedS > own.held.AskedS) {
				own.held = pass
			}
		case !pass.Signed && rt.tenure.trust.listed && nowS > rt.tenure.trust.ledS+freshWordS: // or the other will soon have a plan
			if pass.Signed = true; own.signed.post(nowS, pass) {
				own.signedS = nowS
			}
		}
	}
}
