package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Outlook is the part of Status that says what the site could do, beyond the offer itself.
type Outlook struct {
	// AvailableWithoutDowngradeKW is the firm cut if no flexible request could go to a later pool.
	AvailableWithoutDowngradeKW float64 `json:"available_without_downgrade_kw"`
	// RoomShare is how much the present traffic could grow, within the latency targets, every limit and the commitment.
	RoomShare float64 `json:"room_share"`
}

// renewOutlook follows renewOffer.
func (p *Planner) renewOutlook() {
	present := make([]forecast.Load, len(p.pools))
	for id, pool := range p.pools {
		present[id] = pool.SteadyLoad(nil)
	}
	p.outlook = Outlook{
		AvailableWithoutDowngradeKW: min(p.allocator.FirmWithoutKW(allocate.Downgrade, p.offer.baselineKW), p.offer.availableKW),
		RoomShare:                   p.allocator.Room(present, p.order),
	}
}
