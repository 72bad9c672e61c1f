# Tickets for changes

The aim: a copy of a change that arrives late does nothing that its caller, or a later caller, was told would not happen. The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Check the request's context, or stop hedging | It only narrows the race. TCP delivers a forwarded copy whenever a partition heals |
| A random token for each call, with its outcome kept | Outcomes must be dropped some day, and a copy is then new again. And after exit 4 the operator repeats the call with another token, cordons the machine, and the first call can still erase that |
| A token with the caller's time | It gives an order, but a browser whose clock is two minutes slow could not undo a cordon for two minutes, and a fast one would shut others out |
| A ticket with the count of changes so far | A call that was lost and its repeat get the same count, so neither is later |
| **A ticket from the leader: epoch, term and serial** | Built. It costs a round trip |

Tickets have a total order with no clock in it. So a ticket older than the dropped receipts is known to be stale, and a call that arrives after a later call on the same subject is known to be overtaken.
A caller who is still waiting takes a new ticket and tries again, so operators who race see no new error.

The extra round trip has two side effects. With no leader nothing is sent, so more failures are a clean exit 1. And the change goes to the controller that has just answered, so it is seldom hedged at all.

A refusal that the leader makes from its roster, such as a cordon that selects nothing, goes into the entry. Otherwise a copy could find that the machine had joined since.

A program that sends copies to several controllers with no ticket is not covered: nothing tells them from separate calls.
