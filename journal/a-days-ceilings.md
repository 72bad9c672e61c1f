# A day's ceilings

All figures are from simulated accelerators in virtual time.

## The problem

A flexible connection sends tomorrow's ceilings as a table. A trial user loaded one as 24 commands. A failure halfway left half a day, and a revision needed 24 more calls, each naming the command that it replaced.

## What a schedule is

| Option | For | Against |
|---|---|---|
| `limit_kw` by the hour in the site config | No new call | A change of config every day, on every node. No record of who gave it, and no report |
| One command with many steps | One id and one report | Notice, baselines, the nodes' schedule, the clock's corrections and settlement would all need a second form |
| The command line sends many commands, and releases them after a failure | No change to the ledger | Not whole if the sender dies, and no use to a program |
| **One ledger entry that makes many ordinary commands** | Everything after the entry exists already | A report for each ceiling. At most 500 may be open |

The entry is applied to a copy of the commands, which replaces them only if every ceiling is taken. Each command keeps the schedule's id and a hash of all of it.
The hash is needed because ceilings that have ended are left out: the same file, loaded at noon and again at night, must be a repeat, and a file with one more row must not.

`replaces` ends the whole of the earlier schedule. I weighed replacing only the hours that the new one covers. A file cannot tell a gap that means "no ceiling" from one that means "as before", so that rule would have had to guess.

## The file

The reader of utilities' meter data already knew delimiters, title rows, zones, numbered hours and decimal marks, so ceilings use it. But it forgives what a ceiling must not: it passes over a row with no time, an empty cell, a zero and a row in kVA.
Each of those would have left the site with no ceiling for an hour, in silence. For ceilings they are errors, but for the zero, which is a ceiling. Tests of my own found two more:

- A row with only a time of day in it was taken for a title.
- On the night that clocks go back, two rows read `01:00` to `02:00`. The first ended at 02:00, and so overlapped the second.

Of 87 rewritten copies of two sample files, as spreadsheets and people save them, 70 gave the same ceilings. The other 17 were refused with the line and the cause, such as an empty cell or `5,000`. None was misread.

## Are they met at their start?

`scenarios/limits/day-ahead.yaml` has six ceilings of three minutes, from 75% to 113% of the uncut power. It ran at a twentieth of the size on seeds 101 to 105, and again at a site that saves, with lower ceilings.

| Site | Ceilings | The highest first second, of its ceiling | The highest 10 s mean | Late or refused |
|---|---|---|---|---|
| Ready | 30 | 99.3% | 99.1% | 0 |
| Saving | 30 | 99.6% | 99.2% | 0 |

On one seed at a tenth of the size, shedding began 7 to 19 s ahead. When a ceiling gives way to a higher one, power takes the usual minute to ramp up, so the site is under the new one by more than it need be for that minute.

## With machines that rest

Five ceilings of 83%, 60%, 45%, 68% and 48% of the uncut power were then given to a site with `rest_machines: in_cuts`, at a twentieth of the size, on one seed. The first four were met, and the fifth was **35% over at its start**.
Under the fourth, machines had been woken as far as that ceiling allowed. When the fifth came ten minutes later they were still booting, drawing more than idle ones, and a booting machine cannot be shut down gracefully.

A machine now wakes for spare room only if every ceiling that starts within a slow wake and a notice has room for it. The reserve still wakes machines whatever is coming. All five were then met, and 22 machines were switched off, where 41 had been.
The cost is that the site stays well under the looser ceiling, at 89% of it on average for 96%. Scheduled cuts are left out, since machines that stayed off for one would only lower its baseline.

On seeds 101 to 105, all 25 ceilings were then met at their start. The highest first second was 98.9% of its ceiling, nobody was late or refused, and status was honest.
A ceiling that needs rests begins 5 minutes ahead with every lever, though only the rests need that long. So the site averaged about 81% of each of the first two ceilings, which lasted 400 s. Beginning only the rests early would mend that, and was not tried.

## A check by a new user

Someone who had not written this loaded schedules into `ebbgate up` with six machines, rests, a feed, a standing ramp and a ceiling of eight hours, and killed the leader in the first ceiling.
Each of the 5,128 requests that had ended was whole. Bad bodies over HTTP, a repeat, a reused id and a 501st ceiling each got a clear error. The host was too busy to judge lateness.

Rewriting the sample files found nothing, since it keeps their headings. Typing some thirty tables as other people might lay them out found these, each **read wrongly with no error**:

| The file had | It was read as | Now |
|---|---|---|
| Ends under `stop_time`, or times under `End Date` | No ends, so each ceiling reached to the next | Read |
| `end date` beside `end time` | A ceiling of two days lasted two hours | Read |
| `Curtailment (MW)`, with 0 for no cut | A ceiling of 0 kW | An error |
| A `duration` column, or one empty end | Reaching to the next row | An error |
| `--date`, and rows past midnight | The morning before | An error |
| A `cancelled` row, or rows for two sites | Ceilings of this site | An error |

The running site showed three more:

- **A ceiling that was just out of reach got 69 s of notice, and not 300.** With no forecast that met it, its lead was the time for most of the quick levers' fall. So the deepest ceilings got their rests last, and this one, of 22 kW, was still 3.5 kW over just after its start.
- Every ceiling that needed rests was said to be out of reach, and made health `degraded`. The warning went by the firm figure, which leaves rests out. A call for an area still does.
- A schedule could replace one for another feed. A revision that forgot `--feed` would have lifted that feed's ceilings, and laid them on the whole site.
