# Grid events: derive and compare, remember nothing

## The problem

An OpenADR event must become a durable command once, also if the leader dies between reading it and recording it. The protocol has no
version counter and no acknowledgement, and a poller sees a cancellation only as absence.

## The choice

The obvious design stores which events were seen, and acts on differences. That is a second replicated state, which must change
together with the commands. It was not built. Instead each poll derives all the commands that should exist and compares them with the
ledger. A command's id is a hash of what is asked and until when, so every leader derives the same one.

That only works if the derivation never depends on who does it, or when:

| Hazard | Answer |
|---|---|
| A start of "now" | Counts from the VTN's `modificationDateTime`, not from when it was first seen |
| `randomizeStart` | Seeded by the site's name and the event's id |
| An event of higher priority expires and is no longer listed, which moves the start of what it had masked | The start is not in the hash |
| "No end" | Cut at fixed dates, 120 days apart |
| An event changes and changes back | A counter after the hash. It rises only if the VEN itself released the last one, so an operator's opt-out stands |

## Absence is not deletion

Refusing to act on a failed page is not enough. With `skip` and `limit`, a deletion between two pages shifts an event onto the page
already read, and a listing in which every call succeeded lacks it. So a missing event is asked for by id, and only a 404 cancels it.
`TestFailedListingIsNeverACancellation` has that case and eight broken replies.

## What is given up

Reports have no such natural key in the ledger, so a new leader may repeat the latest one. A replicated cursor would cost a disk write
a report and still not close the gap between sending and storing.
