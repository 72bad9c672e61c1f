# Sites keep comparing what they hold

## The problem

In 0.6.0 a site owed a release until it was acknowledged once, and only the site where it was given owed it. Seven scripts on real processes left parts in force after a release ([AR1](bugs/AR1-released-call-goes-on-cutting.md)).
The tests of `State` passed throughout, since the worst fault was in the ledger, in front of it.

## What was chosen

A release is final, and commutes with everything else. So any site that knows of one may pass it on, with no agreement. Each leader already asks its peers for a summary every 2 s. It now withdraws each open part or call there that its own ledger knows to have ended (`area.Strays`).
The options were weighed by argument, and only the chosen ones were built.

| Question | Options | Why |
|---|---|---|
| Where is a stray noted? | Clear `withdrawn` in the ledger, or **work it out from each summary** | A site that only holds a part has no record of the others' to clear. It would have to copy every call, and so use up its id |
| Push or pull? | End a part when a peer's summary shows the call withdrawn, or **send a withdrawal** | Pulling would let a site release a call where it has no `may_command` |
| Which command does an id mean? | The site's own, the open one, or **a refusal, if another site's call is open beside it** | Preferring the open one was built first. A late release of the site's own command then cancelled another site's call everywhere |
| Whose clock times a part? | Convert times to the receiver's clock, or **keep the giver's times and start a call for now at once** | A converted end is wrong once the receiver's clock is corrected, and a message that was held up looks like a skew |
| What if the giver's clock was wrong? | **A correction raises every part's revision** | Waiting for summaries to differ would miss a part whose wrong end had passed, since summaries leave those out |

A replacement is not final as a release is: a giver with a wrong clock can start it early, and a correction takes it back. So a site refuses to end a part as replaced while the new one is not due by its own clock. It never refuses a release.

A withdrawal names a revision above all others. A site that still runs 0.6.0 then passes it to its `State`, and so a call with moved parts can be released in the middle of an upgrade.

## Evidence

`TestEachSiteComesToHoldWhatWasLastAcknowledged` plays random histories on four real ledgers, with shared ids, lost givers, partitions, recoveries and clocks that are 3 hours ahead. `-fleet-seeds` plays more.
`TestNoExitCodeOrFigureOfACallClaimsMoreThanIsTrue` plays others through the command line, with clocks that are 40 s or 3 hours ahead or behind. It holds exit codes, status and reports to the sites' true cuts. None of 200 histories broke that.
Once, 53,785 random entries of format 6 were applied both to 0.6.0's `State` and to the new one. The two were the same, byte for byte, after each.

## Wrong guesses

At first a site refused any part whose replacement had started. `TestPartsConvergeWithNoGapAndNeverReturn` failed, since a late copy of an old delivery is then an error. Only a new revision needs that guard.

Once calls were part of the situation, the copy that a release makes changed it, and so refused that very release. The test in a browser found this, since only the dashboard sends a situation.

Ten histories passed, but about one in twenty of the next did not. A wrong clock had left later times in the record, so the correction of a later reboot was not believed. A doubt now counts from the last entry's time.
The histories also showed a false warning for up to 2 s after each move, from a summary that was older than the move.

## What is left

A call that only its giver had is unknown to the others while that site is lost. A giver that is recovered from before a replacement learns of it only once that is over. Until then, status warns that sites hold parts of a call that it has no record of.
