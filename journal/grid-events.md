# Grid events: derive and compare, remember nothing

## The problem

An OpenADR event must become a durable command once, also if the leader dies between reading it and recording it. The protocol has no
version counter and no acknowledgement, and a poller sees a cancellation only as absence.

## The choice

The obvious design stores which events were seen, and acts on differences. That is a second replicated state, which must change
together with the commands. It was not built. Instead each poll derives all the commands that should exist and compares them with the
ledger. A command's id holds what its interval asks and until when, so every leader derives the same one: see [grid-identity.md](grid-identity.md).

That only works if the derivation never depends on who does it, or when:

| Hazard | Answer |
|---|---|
| A start of "now" | Counts from a time that the VTN stamped, not from when it was first seen. See below |
| `randomizeStart` | Seeded by the site's name and the event's id |
| An event of higher priority expires and is no longer listed, which moves the start of what it had masked | The start is not in the hash |
| "No end" | Cut at fixed dates, 120 days apart |
| An event changes and changes back | A counter ends the id |

## Absence is not deletion

Refusing to act on a failed page is not enough. With `skip` and `limit`, a deletion between two pages shifts an event onto the page
already read, and a listing in which every call succeeded lacks it. So a missing event is asked for by id, and only a 404 cancels it.
`TestFailedListingIsNeverACancellation` has that case and eight broken replies.

## The first mock agreed with the client, not with a server

It checked each message against the OpenAPI file, which says nothing of behaviour. It was rewritten from the standard's Definition and
from OpenLEADR's source (`6961f00`). That server was only read: its Rust dependencies could not be had, so it was never built. Asking
for no scope alone broke nearly everything; with that excused, all nine new tests of a running link still failed.

| The client assumed | What is so | Now |
|---|---|---|
| `targets` adds targeted events | It filters out the others | Two listings |
| No unit means kW | The program gives defaults | It is read beside each poll that needs it. While it has never been read, the event waits |
| A 409 means "already sent" | Names are unique across OpenLEADR's clients, and ours lacked the site, the unit and the end | A hash of all those; a 409 is checked against the site's own reports |
| `active` is honoured | OpenLEADR ignores it | Below. Old events are also dropped, or each would have been sent a last report |
| Durations have fractions only in seconds | OpenLEADR prints each part as a float | Accepted |

**Old events.** Raising the limit would cost 49 calls every 2 s for 2,400 events. Stopping at the first old page is wrong: the order is
by priority first, so a new event can be anywhere. But any event that comes or goes shifts the last page. So a poll reads the ends, the
pages with live events and a thirtieth of the rest (under 10 calls in that test), and everything only after a shift.
That missed an event that came while another went: see [bugs/G6-new-event-unseen.md](bugs/G6-new-event-unseen.md). Reading the rest between polls was [tried and undone](bugs/G6-old-event-in-a-long-list.md).

**"Now".** `modificationDateTime` restarts an event when it is renamed. `createdDateTime` misses the call when an event for tomorrow is
brought forward, or an old one is used again. Neither stamp is enough, so this is the one thing remembered: in the ids of the event's
commands, which are replicated anyway. An identical event written again after its end is taken as no new call; the standard does not say.

## What is given up

Reports have no such natural key in the ledger, so a new leader asks the VTN which it has, and may repeat some if it will not say. A replicated cursor would cost a disk write
a report and still not close the gap between sending and storing.

## Smaller rules

The client asks for the scopes `read_targets`, `read_ven_objects` and `write_reports`, and for none if those are refused. It follows no redirect, and needs `https` except on loopback.
An edit to an event that is long over is seen within 30 polls. Of two capacity reservations, the newer counts. An event's `duration` cuts its intervals short or repeats them.
Reports follow the descriptor's `startInterval`, `numIntervals`, `historical`, `frequency` and `repeat`, and a `READING` is its interval's last 5 s.
