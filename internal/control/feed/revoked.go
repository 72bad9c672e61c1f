package feed

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// Controllers that were restored, or started empty, may never have known a token that has since been revoked. So nodes tell
// the leader which tokens they refuse, and it lists again each that it does not know. Other controllers tell it too, since one
// may have signed for a token that never reached the leader's credentials.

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

// Restored controllers send no plan, so they send their list by itself. It only adds to a node's, since it may lack the latest.

// signedRevocations has an encoded pki.Revocations.
type signedRevocations struct {
	_           struct{} `cbor:",toarray"`
	Proof, List []byte
}

// message cannot pass for a plan.
func (s *signedRevocations) message() []byte {
	return slices.Concat([]byte("revoked join tokens\n"), s.List)
}

func signRevocations(signer trust, listed pki.Revocations) *signedRevocations {
	signed := &signedRevocations{List: encode(listed)}
	signed.Proof = signer.prove(signed.message())
	return signed
}

// listUnplanned keeps a controller's list ready for its peers, while it is known to be restored.
func (h *Hub) listUnplanned() {
	switch listed, last := h.Identity.Revocations(), h.unplanned.Load(); {
	case !h.restored.Load() || len(listed) == 0:
		h.unplanned.Store(nil)
	case last == nil || !bytes.Equal(last.List, encode(listed)):
		h.unplanned.Store(signRevocations(h.trust, listed))
	}
}

// takeUnplanned adds a restored controller's list to the one in force.
func (h *holder) takeUnplanned(payload []byte) error {
	signed, err := decode[signedRevocations](payload)
	if err != nil || h.Identity.Role == pki.Controller { // it goes by its own credentials
		return err
	}
	if err := h.trust.check(signed.message(), signed.Proof); err != nil {
		return fmt.Errorf("a list of revoked tokens is not signed by a controller of this site: %w", err)
	}
	listed, err := decode[pki.Revocations](signed.List)
	if err != nil {
		return err
	}
	h.lingering.mu.Lock()
	defer h.lingering.mu.Unlock()
	for token, revocation := range h.Identity.Revocations() {
		listed = with(listed, token, revocation)
	}
	h.Identity.SetRevocations(listed)
	h.unplanned.Store(&signed)
	return nil
}
