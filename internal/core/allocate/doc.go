// Package allocate chooses, from a forecast, how many instances of each pool are kept busy, which work they get, and each instance's role.
//
// # Terms
//
//	limit       a set of machines and the most power that they may draw
//	lever       a way to draw less, which has a forecast and does some harm
//	power unit  what goes idle together. It is a forecast.Instance
//
// # One plan
//
//  1. With no limit, each pool draws what plain spreading would, or as little as a commitment allows (readiness.go).
//  2. Each limit lowers that, so the plan meets them all. Feeds cap instances (feeds.go), which with the site's
//     standing limit gives normal operation (standing.go). Commands then give a target for the site (target.go, steer.go).
//  3. A limit pulls the mildest levers with which the tightest packing would meet it (levers.go), and packing then gives
//     back what is to spare (pack.go).
//  4. The busy instances are divided into lanes (shape.go, terms.go, layout.go).
//
// The same options answer what could be cut (offer.go), and how much more work would fit (room.go, guests.go).
//
// # Adding a lever
//
// Implement the lever interface in a new file, and give it a Lever constant at its place in the order of harm. Its pull says what
// share of each flow leaves its pool; work that waits or leaves the site is Taken and not Given. The forecast, the offer, steering and the
// stages of a schedule then count it. The plan must tell routers its use, and routers must apply levers in the same order.
//
// # Adding a kind of power unit
//
// This package and forecast never look inside an Instance's slot. A group of ranks is one Instance, with the answers of all its ranks
// and a Hardware that describes the whole group. The estimator makes it, and copies its role to each rank's slot.
package allocate
