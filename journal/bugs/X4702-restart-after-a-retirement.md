# X4702: a router that restarted after a retirement refused keys for 140 s

**Found by** the record of clients' requests, and then shown on real processes.

**How it showed.** One gate of six was retired and stopped, and a router then restarted. It refused 299 of 299 callers' keys on a young site, and 53 of 311 on an old one whose gate had been replaced.

**Cause.** A new router takes a census for every listed change, and only routers that ran at the time have the retired gate's list. Two things should have spared it that word.
A census could do without one gate only if that was a member. And no [clearance](../arbiters-and-diaries.md#a-memory) was made past 10,000 marks, which was 25 keys a second.

**Fix.** A census can do without one retired gate, on the same terms as without one member: each of its seals has a second holder, if no other gate has forgotten anything. A clearance takes up to 100,000 marks.

**Test.** `TestARouterThatStartsAfterARetiredGateHasStoppedRefusesNoKey` (`core/attempt`). 2,100 histories with more retirements had no second answer.

**Cost.** A busy small site's clearance can be 0.5 MB, in a claim to each gate and in its diary.

**What is left.** A site of over about 200 keys a second has no clearance. If it is also minutes old, or a second gate has gone with no word, a router that restarts still refuses, as in [X4302](X4302-restart-after-retirements.md).
`TestARouterThatStartsAfterARetirementOnAVeryBusyYoungSiteRefusesNoKey` is expected to fail: with 50,000 seals, that router refuses 100 keys of 100, and one that ran at the time none.
