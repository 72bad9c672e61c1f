// Package feed carries plans down from the leading controller, and reports up to it. docs/feed.md has the behaviour.
//
// The streams form a tree. A gate or router (a Node) streams to one controller (a Hub). A hub that does not lead batches
// reports upward and fans plans out, so the leader's work does not grow with the number of connections. Nodes avoid the
// leader while any other hub gets plans. So when the leader dies, every node keeps its stream, and the successor has the
// fleet's latest reports as soon as the other hubs have dialled it.
//
// Messages carry state, not a log: the newest plan wins, and a slow peer skips the plans that it missed. A plan is signed
// and names its roster by digest, so it may arrive by any route, in any order, any number of times.
//
// Where to read:
//   - wire.go lists the frames, and signing.go has a plan's encoding.
//   - node.go and hub.go are the two ends. Each keeps its newest plan in a holder (holder.go), as a View.
//   - lead.go is the leader's end, and members.go records its changes of the roster.
//   - writer.go chooses what a peer is sent: a gate gets only its own slots, and others get what has changed.
//   - uplink.go and search.go choose a hub. A node whose stream is down goes through a neighbour (detour.go).
package feed
