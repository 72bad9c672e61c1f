# K1: a change of the roster gave a key a second answer

**Found by** the record of clients.

**How it showed.** Enrolled gates restarted, gates were retired before a router restarted, or gates joined long after they started. From 10 to 25% of repeats ran again.

**Cause.** A gate doubted its memory only from its own start, and only a router that had seen a change knew of it. So a gate that had just become a key's registrar was believed.

**Fix.** The roster lists who has lately joined or left. A vote counts only from when its gate took its seat, and otherwise every gate is asked. Gates refuse a router whose roster is older than one they have seen. See [Sealing an answer](../sealing-answers.md).

**Tests.** `TestAnAnswerIsFoundAfterItsRegistrarsLeaveOrRestartEvenByANewRouter`, `TestARouterThatHasMissedAChangeOfTheGatesGetsNoVotes` and `TestARosterListsWhoHasJoinedOrLeftUntilThatIsOld`.

**Cost.** One more revision of the roster, 3 minutes after a change. Keys with two new registrars are refused while some other gate has not answered.
