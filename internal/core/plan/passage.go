package plan

import "cmp"

// Passage says how a request's context would come to the instance that it is proposed to.
type Passage struct {
	// Near is set if the context was last on the instance's machine. Fetch is the pool's record for that case, or for the other.
	Near  bool  `cbor:"1,keyasint,omitempty"`
	Fetch Fetch `cbor:"2,keyasint,omitzero"`
	// Salt, unless it is 0, is added to the request's cache salt. Resalted is set if the earlier turns had another, so that no tier will give them.
	Salt     uint64 `cbor:"3,keyasint,omitempty"`
	Resalted bool   `cbor:"4,keyasint,omitempty"`
	// Tied is set if the instance is the request's home, and would be worth waking even in the deepest cut.
	Tied bool `cbor:"5,keyasint,omitempty"`
	// Displaced is set if its home has turned it away. Any router would then send it elsewhere.
	Displaced bool `cbor:"6,keyasint,omitempty"`
	// KeepsSalt is set by a gate whose engine cannot be given another salt. The engine loads whatever its tier has, however long that takes.
	KeepsSalt bool `cbor:"-"`
}

// Unsalted is the passage to such an engine.
func (p Passage) Unsalted() Passage {
	p.Salt, p.Resalted, p.KeepsSalt = 0, false, true
	return p
}

// untimedTokenS is assumed of a tier until a load has been timed. It is what a 70B model's token takes over 130 Gbit/s.
const untimedTokenS = 20e-6

// LoadS is the usual time for a tier to give so many tokens.
func (f Fetch) LoadS(tokens int) float64 {
	return float64(cmp.Or(f.TokenS, untimedTokenS)) * float64(tokens)
}

// SlowTier is the plan's, however old that is.
func (h Held) SlowTier() bool { return h.Plan != nil && h.Plan.SlowTier }
