// Package attempt decides what a router does with a request, over all the runs that it takes. It does no
// I/O. The real router and the virtual drill both drive it, by doing what a Request's State asks for and
// reporting what came of that, until the state is Ended:
//
//	State        The shell                                            and then calls
//	Entering     takes a place under the API key's cap, within Limit  Entered
//	Locating     asks Gate where Chain was sent, within Wait          Located
//	Proposing    sends Proposal to Gate, and waits as Wait says       Replied or Unanswered
//	Polling      sends Poll's claim to its Registrars, for Poll.Hear  Polled
//	Attaching    asks Gate for the rest of Source's run               Attached or Unanswered
//	Streaming    commits, if Reserved, and relays Source              Advanced..., Seal, then Finished or Failed
//	Pausing      waits for Wait.LeastS                                Woke
//	Hailing      waits Wait.MostS for a sign that the client is there Hailed
//	Withdrawing  makes sure that the client has been sent nothing     Withdrawn
//
// After each call the shell closes the stream of its reservation unless Reserved is true, and starts the client's
// heartbeats once Accepted is. It sends what TakeEntry gives, and at the end what Farewell does.
// Seal comes before the client is sent the answer's end. The shell then drives the request while it is Sealing, and
// sends the end only if that leaves it Streaming. While it streams, the shell sends Reclaim's claim as often as that says.
// It may call Cancel in any state, and must if it stops short of Ended.
// Calls on a Router and its requests must not overlap, except for Advanced, which touches only its own request.
package attempt
