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
	outlines recent[*outline]
	plans    recent[*wholePlan]
	details  recent[*table]
	rosters  recent[*packedRoster]
}

func (s *Shared) verifyOutline(verifier trust, data []byte) (*outline, error) {
	if s == nil {
		return verifyOutline(verifier, data)
	}
	return s.outlines.decode(data, func(own []byte) (*outline, error) { return verifyOutline(verifier, own) })
}

func (s *Shared) whole(o *outline, detail *table) (*wholePlan, error) {
	if s == nil {
		return o.whole(detail)
	}
	return s.plans.decode(o.bytes, func([]byte) (*wholePlan, error) { return o.whole(detail) })
}

func (s *Shared) patched(base *table, patch []byte) (*table, error) {
	if s == nil || base != nil {
		return patched(base, patch)
	}
	return s.details.decode(patch, func(own []byte) (*table, error) { return patched(nil, own) })
}

func (s *Shared) unpackRoster(data []byte) (*packedRoster, error) {
	if s == nil {
		return unpackRoster(data)
	}
	return s.rosters.decode(data, unpackRoster)
}

// recent holds the last few things decoded, since streams lag by different amounts.
type recent[T any] struct {
	mu      sync.Mutex
	entries [8]decoded[T]
}

type decoded[T any] struct {
	data  []byte
	value func() (T, error)
}

// decode returns the cached result for data, or makes it. Only callers with the same data wait for each other.
func (r *recent[T]) decode(data []byte, decode func([]byte) (T, error)) (T, error) {
	r.mu.Lock()
	at := slices.IndexFunc(r.entries[:], func(d decoded[T]) bool { return d.value != nil && bytes.Equal(d.data, data) })
	if at < 0 {
		own := bytes.Clone(data)
		copy(r.entries[1:], r.entries[:])
		at = 0
		r.entries[0] = decoded[T]{own, sync.OnceValues(func() (T, error) { return decode(own) })}
	}
	value := r.entries[at].value
	r.mu.Unlock()
	return value()
}
