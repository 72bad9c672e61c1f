# X703: gates that replaced all others were never reminded

**Found by** the check of the fixes to keys.

**How it showed.** Three enrolled gates stopped together, and three with new names started. 30 of 30 keys got a second answer at another router.

**Cause.** A router reminded only gates with the names of the registrars that it had asked.

**Fix.** When most of those have left, it reminds the key's present registrars. A repeat also no longer waits 10 s for a gate that has left by itself.

**Tests.** `TestRoutersRemindGatesThatHaveReplacedAllOthers` and `TestARepeatDoesNotWaitForAGateThatHasLeftByItself` (`core/attempt`).

**Cost.** A pass over a router's seals at each change of the gates. The text is still lost, so the repeat gets `answer_failed`.
