# X2102: after a short split, a seal at one registrar beats the quorum's (open)

**Found by** the last check of a record against every promise.

**How it showed.** On a new site of three gates, two clients read each key, one on each side of a split of 2.4 s. For 20 of 60 keys both got `answer_failed`.
With a split of 9 s that was so for none of 180. On a site that had run for 150 s it was so for none of 300.
A lone unstreamed client that repeats with no `Ebbgate-Try` fails too: 29 to 40 of 40 after a split of 10.7 s, and 40 of 40 on an older site that had just had two gates replaced.

**Cause.** The first run ends on the lesser side, and is sealed at the one registrar there. The greater side moves the answer, and the split heals before that run ends.
A quorum seals the second run, so the first run's client fails. But the registrars are new, so the second run's reader takes a census.
There every seal counts (`learnEverySeal` in `core/attempt`), since a new quorum may have forgotten a seal that won. So it yields to the first run, which can never win.
A census is taken for about 2 minutes after most of a key's registrars start with no memory, or take their seats.

**Not fixed.** No fix was built. Letting the quorum's seal win would give a key a second answer when two registrars have lost a seal that won, and the third has not heard that it did.
Skipping a seal that is not upheld and is younger than the quorum's memory is narrower, but not plainly safe: a slow reader can leave a young seal at one registrar for a run that won at the others before they restarted.
One way is for a seal to say when its run began. A run that began after the quorum's memory did, and that the quorum has not sealed, cannot have won.

**Test.** `TestARunThatAQuorumSealsBeatsOneThatWasSealedInASplit` (`core/attempt`), which is expected to fail.
