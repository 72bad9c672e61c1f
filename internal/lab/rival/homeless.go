package rival

import (
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// homeless places a conversation's turns like any other request, by two choices.
type homeless struct{ virtual.ShippedPlacer }

func newHomelessPlacer(seed uint64, _, _ int) virtual.Placer {
	return homeless{virtual.ShippedPlacer{Placer: place.New(seed)}}
}

func (h homeless) Begin(nowS float64, request place.Request) virtual.Search {
	request.Returning = false
	return h.ShippedPlacer.Begin(nowS, request)
}
