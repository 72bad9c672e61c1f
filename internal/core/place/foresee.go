package place

import "github.com/ebbgate/ebbgate/internal/core/estimate"

// Foresight is what is expected of a request before any instance is chosen.
type Foresight struct {
	Profile estimate.Profile
	// Kept is set for a long context that is likely to return, and Cached if it is also on one of this site's instances.
	Kept, Cached bool
}

// Foresee looks a request up, and changes nothing.
func (p *Placer) Foresee(request Request) Foresight {
	first := p.poolNamed(request.Class.Pools[0]).readers()
	sight := Foresight{Profile: p.kinds.Predict(request.Class.Name, &request.Traits, request.PromptTokens).Profile}
	sight.Kept = first.keeps(&request, &sight.Profile)
	sight.Cached = sight.Kept && first.long(request.Found.Tokens)
	return sight
}

// keeps reports whether a request's context is long, and likely to be sent again.
func (p *pool) keeps(request *Request, profile *estimate.Profile) bool {
	return p.long(request.PromptTokens) && profile.ReturnShare(request.Returning) > keptShare
}
