// Package virtual runs a scenario in virtual time: with no clock and no sockets, so that a scenario and a seed replay exactly.
// One thread follows the agenda, and at a campus other cores help with what many nodes do at one moment (parallel.go).
//
// The decisions of routers, gates, controllers and clients are the shipped code, and the
// engines and facility are the simulator's. Links have delays and partitions but
// carry no bytes, and Raft is reduced to who can form a quorum.
//
// # Fleets
//
// RunFleet gives each site a world of its own, and package wan runs those side by side with their clocks in step.
// Sites lease each other room (peers.go) and forward requests (forward.go, guest.go). The clients of a site that has lost
// power go elsewhere by themselves (outage.go). Code that makes sites work together joins in as follows.
//
//   - world.member is nil for a site alone. In a fleet, member.members lists the sites, and member.plan their names and areas.
//   - member.port.Send(w.nowS, to, deliver) carries a message over the links between sites, with their delays, losses and
//     partitions. deliver runs on the receiver's thread at the time of arrival. It may touch only the receiver's world, must
//     check that the node it is for is running, and must capture nothing that the sender will change or reuse.
//   - A request's key has its settings in request.arrival: MayRunIn and MayWaitS.
//   - A request's ID is unique in the fleet. Engine records that go to w.sink reach the scorer of the site where the request
//     arrived, whichever site ran it, and faults reach every site's. Only the client's own site may end the request.
//     The scorer infers waits and trips from those records, so nothing else need be reported.
//   - Requests, calls and reservations are reused while run.PlannedFaults is 0, and links are watched only while it is not.
//     It counts only the site's own faults, so a call that another site may still answer must not be reused.
//   - An area's command goes to one of its sites, which divides it. Each site records its part as a record.Call when that arrives.
package virtual
