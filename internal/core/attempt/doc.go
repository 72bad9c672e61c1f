// Package attempt decides what a router does with a request, over all the runs that it takes. It does no
// I/O. The real router and the virtual drill both drive it, by doing what a Request's State asks for and
// reporting what came of that, until the state is Ended:
//
//	State        The shell                                            and then calls
//	Entering     takes a place under the API key's cap, within Limit  Entered
//	Locating     asks Gate where Chain was sent, within Wait          Located
//	Proposing    sends Proposal to Gate, and waits as Wait says       Replied or Unanswered
//	Consulting   sends Op to the key table, within Wait.MostS         Consulted
//	Attaching    sends Attach to Gate, and waits as Wait says         Attached or Unanswered
//	Streaming    commits, if Reserved, and relays Source              Advanced..., then Finished or Failed
//	Pausing      waits for Wait.LeastS                                Woke
//	Hailing      waits Wait.MostS for a sign that the client is there Hailed
//	Withdrawing  makes sure that the client has been sent nothing     Withdrawn
//	Forwarding   sends Forward and the body to Site, for Wait.MostS   Forwarded or Unanswered
//	Copying      gives Gate a peer's whole answer, within Wait        Copied
//	Queued       finds it space, and waits for OnTurn                 Called, StillWaiting, LookUpKey, NoSpace or NoSpaceYet
//
// After each call the shell closes the stream of its reservation unless Reserved is true, starts the client's
// heartbeats once Accepted is, and sends what TakeEntry gives. It may call Cancel in any state, and must if it stops short of Ended.
// Calls on a Router and its requests must not overlap, except for those that say that they touch only their own request.
//
// # Keys
//
// A request with no idempotency key is placed, committed and relayed, and is placed again from its client's text if its run fails.
// A private key adds one step: a repeat first attaches to the run that the Handle in its last event id names.
// A caller's key, which several clients may send, has a record in the key table. Its shell has three more duties:
//
//   - Before it relays a piece for which MustFinish holds, it calls Finish, and drives the request while it is Finishing.
//     It relays that piece only if the request is then Streaming.
//   - Until its client has the end, it sends the table what Renewal gives, as often as that says, and Keep if the run is finished.
//   - It then sends what LateFinish and Farewell give. Whenever it prolongs a finished record, it has the gate prolong the text.
//
// # Work that can wait
//
// A request with a MayWaitS is queued if the plan paces its pool, or if it finds no room. The shell calls TickQueues each QueueTickS.
// Waiting is not acceptance: the request holds no reservation and no record in the key table, and its client has been sent nothing.
//
// # Prefill workers
//
// A Proposal with Prefill set is for a second reservation, at a worker. The shell keeps that stream while WorkerReserved is true.
// It commits only to the decoder, passes the prompt from there to the worker, and passes the worker's reply back.
// If either run fails, it closes both streams and calls Failed.
//
// # Other sites
//
// A request goes to a peer if the plan says so and its key allows it. The first router still owns it: it has checked the API key,
// holds its place under the cap, and keeps the text. A Forward is both proposal and commit, so it costs one round trip.
//
// The shell of the first router:
//
//   - Calls SetPeers. It keeps a link to each peer, pings it each PeerPingS, and calls LinkUp and LinkDown.
//   - Closes the stream of a forward before it calls Unanswered, Failed or Cancel.
//   - Relays the peer's stream while it is Streaming with Site set. There is no commit. The duties for a caller's key are the same.
//   - Calls PeerEnded if the peer gives up, and Failed if the link breaks or is silent for Need's PeerSilenceS.
//
// The shell of the receiving router:
//
//   - Calls BeginGuest in place of Begin, and drives that request like any other. Its client is the link.
//   - After each call, sends what TakeVerdict gives. After a verdict that admits, it relays the answer, or else sends End.
//   - Calls Cancel when the stream closes, or the link is silent for MostPeerSilenceS.
//
// A guest starts within its Forward's DecideS or never, and the first router waits longer than that. So a request runs twice only
// if a link or a node fails, and even then its client gets the text of one run at a time. A guest is never forwarded again.
//
// # Invariants
//
//   - A request is never refused once an engine may have worked on it.
//   - A request holds at most one reservation and its worker's. It has none while it is Attaching or seeks a decoder, or has Ended.
//   - A request runs only where its key's MayRunIn permits, by the configs of both sites.
//   - A reservation for a caller's key is committed, or forwarded, only after the table has made it the key's run.
//   - A client is sent the end of a run of a caller's key only after the table has accepted that request's own Finish of that run.
//
// The last alone keeps a key to one answer. Every judgement of who is alive, in follow.go, only spares clients an error or a wait.
package attempt
