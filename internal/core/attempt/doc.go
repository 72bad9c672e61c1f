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
//   - While it streams, it sends the table what Renewal gives, as often as that says.
//   - At the end, it sends the table what Farewell gives.
//
// # Invariants
//
//   - A request is never refused once an engine may have worked on it.
//   - A request holds at most one reservation, and none while it is Proposing or Attaching, or has Ended.
//   - A reservation for a caller's key is committed only after the table has made it the key's run.
//   - A client is sent the end of a run of a caller's key only after the table has accepted that request's own Finish of that run.
//
// The last alone keeps a key to one answer. Every judgement of who is alive, in follow.go, only spares clients an error or a wait.
package attempt
