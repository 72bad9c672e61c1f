// Package allocate chooses, from a forecast, how many instances of each pool are kept busy, which work they get, and each instance's role.
//
// # Terms
//
//	limit       a set of machines, and the most power that they may draw at each time (limit.go)
//	tier        limits that are met together: the standing ones with a backlog's rebound, the commands, or the ramp (meet.go)
//	aim         a limit's level less its margin: the power that is steered to
//	lever       a way to draw less, which does some harm. How far it is pulled is its use (lever.go)
//	ladder      ever more harmful uses of the levers, each with its forecast (ladder.go)
//	packing     keeping the same work on fewer instances, which does no harm (pack.go)
//	headroom    instances beyond the fewest, for a pool whose gates decline often (headroom.go)
//	power unit  what goes idle together. It is a forecast.Instance
//
// # One plan
//
//  1. Cap meets the limits on feeds, by capping instances and ranking them last (limit_feed.go, deal.go).
//  2. Admit decides how much of the work that has waited may start (backlog.go).
//  3. With no limit, each pool would draw what plain spreading does, or as little as a commitment allows (readiness.go).
//  4. meet lowers that for each tier in turn. Each limit says which levers it needs (needs.go), the tier pulls them that far,
//     and packing gives back what is to spare.
//  5. The busy instances are divided into lanes (shape.go, terms.go, layout.go), or a pool of long contexts is priced (prices.go).
//
// The ladder also answers what could be cut (offer.go), how much more work would fit (room.go, guests.go), and what nodes
// should do if plans stop (schedule.go). Status reads how each limit stands from State.Limits.
//
// # Adding a limit
//
// Write a file limit_NAME.go with a method that returns it, and add that to a tier in meetLimits. What the limit must remember
// between plans goes in its Tracking.
//
// # Adding a lever
//
// Write a file lever_NAME.go with a function that returns it, and add that to newLevers. The forecast, the offer, steering, schedules
// and a successor's memory then count it, by its traits. If nodes must be told something new, add a field to Routing and to the plan.
// Routers must apply the levers in their order of harm.
//
// # Adding a kind of power unit
//
// This package and forecast never look inside an Instance's slot. A group of ranks is one Instance, with the answers of all its ranks
// and a Hardware that describes the whole group. The estimator makes it, and copies its role to each rank's slot.
package allocate
