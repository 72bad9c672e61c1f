# A retired machine got new work

**Found by.** The check of the operator's tools.

**How it showed.** With one router on a detour and the rest of the pool cordoned, a machine started 20 of 20 requests after `retire` said that it had left. It now starts none.

**Cause.** A detour carries plans but no roster. A slot that nobody held had the role `Out`, which a router may use as a last resort. The gate had lost its seat, and a gate with no seat took anything.

**Fix.** Plans bar every unused slot. A gate that loses its seat within one numbering refuses work, and hears of that on a detour too. A router no longer takes a barred gate for one at work, or a dead cordoned machine would count toward an island.

**Tests.** planner `TestTheSlotsOfAGateThatHasLeftAreBarred`, feed `TestARetiredGateKnowsThatItHasLeft`, router `TestAGateThatHasLeftTakesNoWorkFromARouterThatStillListsIt`.

**Cost.** One pass over the slots for each plan. A router on a detour cannot use a gate that left and came back until it gets a roster. If the fleet is renumbered in the very revision that drops a gate, such a router can read no role, and that gate still takes its work.
