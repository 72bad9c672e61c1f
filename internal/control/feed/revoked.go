package feed

import (
	"maps"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// Controllers that were restored, or started empty, may never have known a token that has since been revoked. So nodes tell
// the leader which tokens they refuse, and it lists again each that it does not know.

// revocationLingersS gives a leader time to hear of a token that its plans lack. One that was put back is refused for that much longer.
const revocationLingersS = 10.0

// lingering has the revocations that a node knew of, and that its plans lack. It is safe for concurrent use.
type lingering struct {
	mu sync.Mutex
	// recalled are from a gate's disk. They may be long out of date, so they are told and not enforced.
	recalled map[string]int64
	// lackedSinceS has when plans began to lack each token. firstPlanS is when the first plan came, or nil.
	lackedSinceS map[pki.TokenID]float64
	firstPlanS   *float64
}

// takeRevocations puts a plan's list in force, with the tokens that still linger.
func (h *holder) takeRevocations(planned pki.Revocations) {
	l, nowS := &h.lingering, h.Clock.NowS()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.firstPlanS == nil {
		l.firstPlanS = &nowS
	} else if nowS-*l.firstPlanS > revocationLingersS {
		l.recalled = nil
	}
	listed, lacked := maps.Clone(planned), map[pki.TokenID]float64(nil)
	for token, revocation := range h.Identity.Revocations() {
		sinceS, lingers := l.lackedSinceS[token]
		if _, inPlan := planned[token]; inPlan || revocation.Foreign || lingers && nowS-sinceS > revocationLingersS {
			continue
		}
		if !lingers {
			sinceS = nowS
		}
		listed, lacked = with(listed, token, revocation), with(lacked, token, sinceS)
	}
	l.lackedSinceS = lacked
	h.Identity.SetRevocations(listed)
}

func with[M ~map[K]V, K comparable, V any](m M, key K, value V) M {
	if m == nil {
		m = M{}
	}
	m[key] = value
	return m
}

// knownRevocations is report.About.Revoked.
func (h *holder) knownRevocations() map[string]int64 {
	h.lingering.mu.Lock()
	defer h.lingering.mu.Unlock()
	known := maps.Clone(h.lingering.recalled)
	for token, revocation := range h.Identity.Revocations() {
		if !revocation.Foreign {
			known = with(known, string(token), revocation.AtUnixS)
		}
	}
	return known
}

func (l *lingering) recall(saved map[string]int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recalled = saved
}
