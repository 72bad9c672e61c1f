# A gate that was admitted as a leader died followed another gate's slot

**Found by** the project's own journal.

**How it showed.** The next leader lacked the roster that admitted the gate, and gave its slots to another. While the gate got plans only from other gates, it opened and closed as that one should.

**Cause.** A seat was trusted for as long as the numbering stood, and a gate has no roster from which to give its neighbour a new one.

**Fix.** A gate trusts its seat for a plan that came with it, is of the same leader, or names the same roster. For any other it follows no role, and takes what routers send.

**Test.** feed `TestAGateFollowsNoSlotThatANewLeaderMayHaveGivenAway`.

**Cost.** Until it is told its seat, such a gate does not itself refuse work for a closed or cordoned instance. Routers still keep to the plan.
