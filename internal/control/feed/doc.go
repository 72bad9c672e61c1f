// Package feed carries plans down from the leading controller and reports up to it.
//
// The streams form a tree. A gate or router (a Node) streams to one controller
// (a Hub). A hub that does not lead batches its reports upward and fans plans
// out, so the leader's work does not grow with the number of connections. Nodes
// stay off the leader while any other hub is fed: when the leader dies, every
// node keeps its stream, and the successor has the fleet's latest reports as
// soon as the other hubs have dialled it.
//
// Everything is state, not a log. Downward the newest plan wins and a slow peer
// skips those it missed. A plan is signed and names its roster by digest, so it
// may arrive by any route, in any order, any number of times. A gate gets only
// its own slots, and others what has changed (writer.go). A node whose stream
// is down goes by way of a neighbour (detour.go).
package feed
