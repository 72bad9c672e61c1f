# K1: routers of 0.4.0 and 0.5.0 could each answer a key (partly fixed)

**Found by** the check of the upgrade.

**How it showed.** During the upgrade, each kind of router uses only the gates of its own release. A repeat that goes to the other kind runs again.

**Cause.** The two share no link protocol, and gates of 0.4.0 neither seal nor keep anything through a restart.

**Fix.** Nothing can change what 0.4.0 does, so 0.5.0 refuses. The leader marks the roster while it hears a router of 0.4.0 and lists one of its gates. The mark stays until the last of those gates has gone, and for 2 minutes more.
At first it ended 2 minutes after the last old router was heard, but that may only be cut off: see [X3904](X3904-old-router-returns.md).

**What remains.** A router of 0.4.0 is in no roster, leaves no last word, and obeys no fence. One that is cut off with its gates looks like one that has stopped. So once those gates have left the roster, only a refusal for good would be safe.
A leader that has heard no such router sees the same as one whose old routers were all stopped for the upgrade. To refuse there too would refuse keys in every such upgrade, until its last gate returns or is dropped, and would still end in the case above. That was not built.
If every node is stopped at once, 0.4.0 forgets its keys, as it does at any restart.

**Tests.** `TestNoKeyIsAnsweredThatGatesOfAnEarlierReleaseMayHaveAnswered` (`core/attempt`) and `TestCallersKeysAreRefusedUntilTheLastAnswerOfAnEarlierReleaseHasLapsed` (`control/feed`).
`TestNoKeyIsAnsweredBesideGatesOfAnEarlierReleaseThatWereRetiredBeyondASplit` is expected to fail.

**Cost.** A rolling upgrade refuses callers' keys at new routers, until 2 minutes after the last old gate stops. `resume` and `connect` of 0.4.0 put such a key on every request, so they are upgraded first.
