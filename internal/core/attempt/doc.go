// Package attempt decides what a router does with a request, over all the runs that the request takes. It does no I/O.
//
// A Request is a state machine with one entry. Its shell gives Step an event, and gets back actions to carry out:
//
//	for e := event.Event(event.Arrived{}); e != nil; {
//		e = carryOut(request.Step(nowS, e)) // notices at once, and then the awaited action, which yields the next event
//	}
//
// Packages event and action are the whole contract, and a shell has no duty that is not an action. The real router and the
// virtual drill are both shells. The scripts in testdata show the usual ways of a request, step by step.
//
// Beside its requests, a shell gives the Router its roster, its plans and the outcome of its pings, and calls Queues.Tick each queue.TickS.
//
// # The parts
//
// This package is only the driver. Each decision belongs to a part, in a package of its own, which returns what is to happen next.
// Parts share the facts in package job, and see nothing else of each other.
//
//	Part      Decides                                                   A request has one
//	acquire   where at this site there is room for one run              always
//	join      how long to wait for the gate of an earlier run           always
//	retry     after a failure: reconnect, run again, wait or give up    always
//	deadline  whether the answer was late                               always
//	forward   whether a peer runs the request, and which                always
//	keyed     the key's record, and which of its clients may stream     if it has a caller's key
//	queue     when work that can wait has its turn                      if it can wait
//	guest     whether to take a request from another site               if it is one
//
// Packages local and peers have what the router knows of its own site and of others. Package trail records where each request's time goes.
//
// # A request's way
//
//	arrived ─▶ admit ─▶ start ─▶ search or forward ─▶ claim ─▶ commit ─▶ relay ─▶ hold ─▶ end
//	   │         │        ▲           │                  │                ▲ │
//	   │         └▶ queue ┤           ▼                  ▼                │ ▼
//	   │                  └────── no room                attach ──────────┘ failed
//	   └▶ look up, or resume ────────────────────────────▲                  (reconnect, or start again)
//
// A request with no idempotency key is placed, committed and relayed, and is placed again from its client's text if its run fails.
// A private key adds one step: a repeat first attaches to the run that the handle in its last event id names.
// A caller's key, which several clients may send, adds the look-up, the claim and the hold.
//
// # Invariants
//
//   - A request is never refused once an engine may have worked on it.
//   - A request closes all its proposals but one, and its worker's, before it claims a key or commits.
//     It has none open while it pauses, attaches or waits in a queue, or once it has ended.
//   - A guest never has two proposals open at one gate, but for its worker's.
//   - A request runs only where its key's MayRunIn permits, by the configs of both sites.
//   - A run of a caller's key starts only after the key table has made it the key's run.
//   - A client is sent the end of such a run only after the table has accepted that request's own Finish of that run.
package attempt
