package plan

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Excerpt is a run of a plan's per-slot lists: all that one gate needs of them.
type Excerpt struct {
	_         struct{} `cbor:",toarray"`
	FirstSlot Slot
	Roles     []Role
	// Groups is empty if the plan has no schedule.
	Groups []uint8
}

// Excerpt returns the part of a whole plan that concerns count slots, or none if it lacks some of them.
func (p *Plan) Excerpt(first Slot, count int) Excerpt {
	end := int(first) + count
	if first < 0 || end > len(p.Roles) {
		return Excerpt{}
	}
	excerpt := Excerpt{FirstSlot: first, Roles: p.Roles[first:end]}
	if p.Schedule != nil {
		excerpt.Groups = p.Schedule.Groups[first:end]
	}
	return excerpt
}

// With returns a copy of a plan whose per-slot lists are an excerpt's. The rest, but for Pools, does not grow with the fleet.
func (p *Plan) With(excerpt Excerpt, pools map[fleet.Pool]PoolPlan) *Plan {
	part := *p
	part.FirstSlot, part.Roles, part.Pools = excerpt.FirstSlot, excerpt.Roles, pools
	if p.Schedule != nil {
		part.Schedule = new(*p.Schedule)
		part.Schedule.Groups = excerpt.Groups
	}
	return &part
}
