# A small cut's promise counted the room that is kept for long prompts

**Found by** whole offers of 16 large instances with long conversations, on seed 19527. All figures are from simulated accelerators.

**How it showed.** A cut of 5.5 kW dipped at its deadline. Status promised 15.1 kW for 30 s, and 12.7 came.

**Cause.** The promise was the steering's aim, most of whose margin was room for long prompts that come together. The burst that caused the dip had widened that room, and it had shrunk again by 30 s.

**Fix.** The promise leaves that room out. Promising no more than is asked was tried first. That made promises on groups and with prefill workers 13% too low, where the margin does last.

**Test.** `TestAPromiseLeavesOutTheRoomThatIsKeptForLongPrompts`, which fails without the fix.

**Cost.** At such a site `deliverable_kw` is little over the cut asked, and so can be half of the true cut. No plan changes.
