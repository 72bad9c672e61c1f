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

## The rules in detail, as of 0.6.0

- Each interval becomes one command, whose id starts with `oadr.`, or several if another event splits it. The next 200 within 7 days are recorded ahead, the soonest first, and run even if the server cannot be reached.
- `randomizeStart` delays the start and the end by up to that much, alike on every controller.
- Between payloads of one type, the lower `priority` wins. Otherwise all stand, and the deepest binds.
- An event is cancelled when it is deleted, asks for nothing, or is no longer addressed to the site. A start of `0001-01-01` with a duration of `PT0S` cancels it, whatever its intervals say.
  An event with those times and no intervals only asks for reports, unless the site knows it to have had other times. A failed poll cancels nothing.
- A start of "now" counts from when the server stamped the event. An edit keeps that time, unless it follows a version that asked nothing, or comes after the run is over and either asks for something new or changes nothing at all.
  Filling in any interval but the first of a timetable that still runs, or appending one, is no new call, if the other intervals keep their times. The ledger keeps the last version of up to 2,000 such events, so a new leader judges alike.
  A server may not list a cancellation that is written after the run. So for 25 hours each poll also asks by id for one such event, in turn.
- An event that cannot be used keeps the commands that it already has, and raises a warning. While it has any, or only waits for its program's unit, what it outranks stays as it is.

The server may list up to 200,000 events. Each poll reads a list of up to 1,000 whole. Of a longer one, it reads the pages with live events, the two ends, and those where the priority changes, which is where OpenLEADR puts a new event.
There, an edit to an event that is long over, or one put elsewhere while another is deleted, may take 30 polls to be seen. A poll waits half a second at most for a program.

Anything else is sent as `MISSING`. The standard has no type for a shortfall, so the utility sees one as `DEMAND` against `BASELINE`.
An event that is cancelled by a start of `0001-01-01` gets its reports on the time that it ran.
If the intervals repeat, a request for all of them with `repeat: -1` gets a report for each lap.
Intervals are counted and reported in order of time. A report has at most 1,000, and a longer one goes in up to 20 parts.

Each failed report is tried again by itself for 25 hours, even if its event is edited, and status warns meanwhile. Up to 2,000 wait. One that is refused because its event is deleted is dropped.
A new leader learns from the ledger and the server which reports were sent, and sends what is missing of each series' last 20, also for events that ended in the last 25 hours.
A server that will not list reports gets one twice, under the same name, only if a leader dies as it sends it.
