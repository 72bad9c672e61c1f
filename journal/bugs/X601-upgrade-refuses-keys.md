# X601: an upgraded router refused every key until the last gate was upgraded

**Found by** the check of the fixes to the ledger.

**How it showed.** With three of six gates upgraded from 0.4.0, an upgraded router gave 40 of 40 keyed requests a 503, and so every request of 0.4.0's `connect`.

**Cause.** The old gates stayed in the roster, so the router chose them as registrars and waited for them in each census, though it cannot link to them.

**Fix.** A gate declares its link protocol, and a router does without those that have another. The roster lists a change of protocol like a join, so a census finds what was sealed before a gate became a registrar.

**Test.** `TestKeysAreServedWhileHalfOfTheGatesSpeakAnOlderProtocol` (`serve/router`).

**Cost.** One more field in a gate's declaration. While both releases run, an old and a new router may each answer a key. They share no gate through which they could agree.
