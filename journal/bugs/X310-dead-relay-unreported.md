# A dead relay was never reported

**Found by.** The check of the operator's tools.

**How it showed.** Status was `healthy` 8 s after a relay was killed.

**Cause.** Health knew of voters, routers and gates only.

**Fix.** The leader warns of each relay in its config that it has not heard for 3 s, which is three of its reports. That includes one that never started.

**Tests.** feed `TestARelayThatIsNotHeardIsNamed`.

**Cost.** None.
