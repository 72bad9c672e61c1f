package feed

import (
	"bytes"
	"slices"
	"sync"
)

// Shared lets the nodes of one site that run in one process check and decode each
// plan and roster once between them. A benchmark needs that to fit ten thousand
// gates on one machine. The zero value is ready, and nil shares nothing.
type Shared struct {
	mu     sync.Mutex
	plans  [4]*sealed // the latest few, since streams lag by different amounts
	roster *packedRoster
}

func (s *Shared) unseal(verifier trust, data []byte) (*sealed, error) {
	if s == nil {
		return unseal(verifier, bytes.Clone(data))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.plans[:], func(p *sealed) bool { return p != nil && bytes.Equal(p.bytes, data) }); i >= 0 {
		return s.plans[i], nil
	}
	p, err := unseal(verifier, bytes.Clone(data))
	if err == nil {
		copy(s.plans[1:], s.plans[:])
		s.plans[0] = p
	}
	return p, err
}

func (s *Shared) unpackRoster(data []byte) (*packedRoster, error) {
	if s == nil {
		return unpackRoster(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roster != nil && bytes.Equal(s.roster.bytes, data) {
		return s.roster, nil
	}
	var err error
	s.roster, err = unpackRoster(data)
	return s.roster, err
}
