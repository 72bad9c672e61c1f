# A dashboard for a campus

## The problem

The page had been tried at 50 instances. `TestThePageStaysSmallAtACampus` gives it a bad day at 12,000 machines in headless Chromium: half of them rest, and each of 500 feeds has a standing limit and a ceiling, a fifth of which are passed. The API and the ledger are real, and the planner's account is made up.

| | Before | Now |
|---|---|---|
| CPU of the page's thread for a refresh, which is due every 400 ms. Six figures each, taken in turns on a busy host | 202 to 424 ms | 43 to 88 ms |
| Status, and as sent | 754 kB, 754 kB | 216 kB, 22 kB |
| The map and the commands, and as sent | 369 kB, 369 kB | 338 kB, 51 kB |
| A day's history, and as sent | none | 108 kB, 23 kB, every 10 s |
| Elements, and height | 6,538 and 34,323 px | about 1,000 and 1,800 px |

`go test -tags long -v -run Campus ./internal/control/dashboard` prints them. The first column is of the same test at commit b85e4ee3.

- **Lists stop at a few, with the worst first.** That is most of the CPU and all of the height. We did not time it apart from keeping number formats, which are slow to make.
- **Status has a brief form.** The 6,000 resting machines were 540 kB of it.
- **Replies are compressed,** by 5 to 10 times. Our first made-up loads had a period, and so gave 15 kB where random ones give 51.

A stream of changes would send less again, but would have to start over at each change of leader, which polling gets for nothing. It was not built.

**Only a screenshot showed** that the map of 48,000 small instances ran out of its card and covered the feeds, since a square was never under two pixels. Another showed that a loose ceiling of 900 kW flattened the chart of a 10 kW site.

## A day's history

| Where | What is wrong |
|---|---|
| In the browser | A reload loses it |
| In the ledger | A figure for display would need a stored format, and an entry each minute |
| Sampled by each controller | Only the leader knows the offer |
| In Prometheus alone | The page must work without one. `deploy/grafana.json` is for longer times |
| **In the handover, as the last 15 minutes already were** | It grows to under 70 kB, five times a second while a cut sheds. An upgrade that drops the planner's memory drops it too |

Each 2 minutes keep their lowest, mean and highest, since a mean alone would show a cut of 30 s at a quarter of its depth.
The field has a new name. Points are arrays on the wire, so a controller of 0.7.0 would have refused a longer one, and with it the whole handover, in the middle of an upgrade.

## Ceilings

The form sends a ceiling's size as `ceiling`, and a cut's as `cut`. Our first version sent `cut` with a `kind`. During an upgrade a leader of 0.7.0 would have ignored that, and offered a cut of the ceiling's size for confirmation.

## What is left

- Status costs the leader about 20 ms of CPU at this size, mostly in counting gates by pool and revisions, and each open page asks 2.5 times a second.
- The map has no search by name. `ebbgate machines` lists them all.
- `deploy/grafana.json` has not been opened in Grafana, which neither Debian nor conda-forge had.
