# X2102: after a short split, a seal at one registrar beat the quorum's

**Found by** the last check of a record against every promise.

**How it showed.** On a new site of three gates, two clients read each key, one on each side of a split of 2.4 s. For 20 of 60 keys both got `answer_failed`.
With a split of 9 s that was so for none of 180. On a site that had run for 150 s it was so for none of 300.
A lone unstreamed client that repeats with no `Ebbgate-Try` fails too: 29 to 40 of 40 after a split of 10.7 s, and 40 of 40 on an older site that had just had two gates replaced.

**Cause.** The first run ends on the lesser side, and is sealed at the one registrar there. The greater side moves the answer, and the split heals before that run ends.
A quorum seals the second run, so the first run's client fails. But the registrars are new, so the second run's reader takes a census.
There every seal counts (`learnEverySeal` in `core/attempt`), since a new quorum may have forgotten a seal that won. So it yields to the first run, which can never win.
A census is taken for about 2 minutes after most of a key's registrars start with no memory, or take their seats.

**Fix.** A seal is passed over if it cannot have won: it is not upheld, the gates have not changed since it was asked for, and a quorum whose memory is older than it has sealed another run. On real processes none of 40 lone clients failed, nor both clients of any of 60 keys.

A slow reader can leave a young seal for a run that won at registrars which have since lost their disks. That is passed over too. But the others' upheld copies still count, so it takes the losses of [K10](K10-keys-forgotten-in-a-crash.md) to give a second answer.

**Tests.** `TestARunThatAQuorumSealsBeatsOneThatWasSealedInASplit` and `TestASealThatMayHaveWonBeatsAQuorumThatCannotKnow` (`core/attempt`).

**Cost.** If the gates change between the two seals, both runs still lose, since another quorum may have given the first.
