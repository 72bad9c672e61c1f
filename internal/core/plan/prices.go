package plan

import (
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Prices are the terms on which a pool's long contexts are placed. Routers weigh instances one by one, by their Rooms, and a request
// goes where it adds the least energy: reading or loading its context, keeping the instance awake, and pushing other contexts
// out of the cache. See journal/one-price-for-a-context.md.
type Prices struct {
	// ContextsOnly is set in a pool that places its other requests by Lanes, or spreads them.
	ContextsOnly bool `cbor:",omitempty"`
	// Packing runs from 0 in normal operation to 1 in the deepest cut. It is the share of its energy that a request is
	// charged for keeping an open instance awake. A closed instance is always charged in full.
	Packing float32 `cbor:",omitempty"`
	// FillWorth is the share of its energy that a request is credited for filling an open instance that stands empty.
	FillWorth float32 `cbor:",omitempty"`
	// GatheredStepS is set, beside Lanes, where long contexts move so cheaply that they gather for a cut's sake. It is the slowest step
	// that they should make an instance take.
	GatheredStepS float32 `cbor:",omitempty"`
	// Near is for a context that the same machine last had, and Far for one that another did.
	Near, Far Fetch `cbor:",omitzero"`
}

// Whole reports whether the pool places every request by price. The receiver may be nil.
func (p *Prices) Whole() bool { return p != nil && !p.ContextsOnly }

// Moves reports whether a tier lets the pool's contexts go to other machines.
func (p *Prices) Moves() bool { return p.Far.Reliable() }

// Fetch is what engines have lately got of contexts that were not in their KV memory. It is zero where there is no cache tier.
type Fetch struct {
	// Share of those tokens came from a tier, and each took TokenS, with its wait for a link.
	Share, TokenS float32
}

// Reliable reports whether the tier gives enough of what is wanted for a load to be counted on.
func (f Fetch) Reliable() bool {
	const reliableShare = 0.85
	return f.Share >= reliableShare
}

// loadW prices a second of loading. It is more than a load draws, since a load also holds KV memory and two machines' links.
const loadW = 200

// J is the energy of giving an instance so many tokens of a context: loading what the tier has, and reading the rest.
func (f Fetch) J(profile *model.Profile, tokens float64) float64 {
	return numeric.Between(ReadJ(profile, tokens), loadW*float64(f.TokenS)*tokens, float64(f.Share))
}

// ReadJ is the energy, beyond idle, of reading so many prompt tokens.
func ReadJ(profile *model.Profile, tokens float64) float64 {
	return (profile.PrefillW - profile.IdleW) * profile.PrefillS(tokens)
}

// AwakeJ is the energy, beyond idle, of an instance that makes so many tokens for one request alone.
func AwakeJ(profile *model.Profile, tokens float64) float64 {
	return (profile.DecodeW(1) - profile.IdleW) * profile.DecodeS(1) * tokens
}
