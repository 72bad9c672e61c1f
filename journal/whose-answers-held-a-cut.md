# Whose answers held a cut

All runs used `ebbgate up`, with simulated accelerators, on a busy host.

## The problem

[The timeline](a-commands-timeline.md) had been built from the main job, where every answer ends within 20 s. We then used it as an operator would: one key sent answers of 3,000 to 9,000 tokens, and one machine ran 1.6 to 3 times slower than its profile. It named neither, and status said `healthy`.

| What was wrong | How it showed |
|---|---|
| It knew no API key | "An answer of 3494 tokens", of anybody's |
| It named only instances that were already empty | The worst answers were missing for as long as they ran, and for good if they outlasted the command |
| It counted instances as closed only while the state was `shedding` | A cut that will be late is `short` from its first plan, so only that plan's counted. Found by reading, and shown by a test |
| A part that was divided again got a new timeline | An area divides its call again just when a site is slow. Found the same way |
| An id that was used again got its namesake's times | A site that had lost its ledger but kept `memory.bin` showed a takeover "after 512 s" for a command that was 18 s old |
| A leader that was lost just after a command left "0 of 4 gates" | It read as a fault of the gates. `cut_short` now says why |

## How the leader learns the key

Only the last of these was built.

| Option | What is wrong |
|---|---|
| Undo the hash of the key that each finished answer's lineage has | A new key has none, a running answer is not reported with one, and the leader cannot list a gateway's tenants |
| Put the key in each running answer's entry | Those are 4 bytes now, and the leader of a campus reads 60,000 instances five times a second |
| Search the routers' request logs afterwards | They are optional and on other hosts, and a running answer has no row |
| Have the leader ask gates when someone reads the timeline | It cannot ask about the past, and gates take no questions from it |
| **The commit has the key's name, and a gate names each closed instance's oldest answer** | It does so every 2 s, and once when the instance is empty. An open instance sends nothing |

The oldest answer is not always the one that ends last, so the holder changes as answers end. The one that is named for an empty instance was running at the report before.
A new leader is not handed the busy ones, since it hears of them again within 2 s. Names stay at the site: a forward to a peer has none, and so an area's report has only the timeline of the site that is asked.

The last five instances can be chance at a large site, so `held_by` sums each key's seconds past the deadline over all of them. A count of instances would blame the busiest key: in one run the ordinary key held 2 instances past 10 s and the tenant 3, but for 4 s and 104 s.
With keys and request ids, the book of a campus grew to 87 kB, over its test's 64 KiB. Numbered fields brought it back under.

## Checked against the request log

Routers log each request by their own clock, and share no code with the timeline. Seconds count from the command.

| Request | Began: log, timeline | Ended: log, timeline | Tokens: log, timeline |
|---|---|---|---|
| 1 | −12.99, −12.99 | 4.36, 4.40 | 1,020, 1,009 |
| 2 | −1.77, −1.77 | 11.85, 12.00 | 636, 631 |
| 3 | −4.35, −4.35 | 12.00, 12.20 | 1,024, 1,023 |

Tokens are as of the last report in which the answer ran, so they lack up to 0.2 s of it.

## A slow machine

The planner already follows each engine's step time over its profile's, but only a gate's own metrics showed it. Status now sets it against the median of its pool, so that a wrong profile does not name every machine.
The planner's own figure for the pool would not do: it follows the busy instances, and in a deep cut at a small site the slow one may be the only one.
It is no warning, and health stays `healthy`. A host that is short of CPU makes any engine seem slow, and requests already avoid such a machine.

## A check by an outside reader

A model that had written none of this was given a running fleet of two sites, and the manual. One site had 12 large instances on 6 machines, at 5 requests a second. `gate-4` was slowed 2.2 times, and one key sent answers of 5,000 to 8,000 tokens, where the others sent 150 to 450.
It named `gate-4` as the cause of a slow request in 15 s. For a cut of 15.5 kW with 9 on offer, it named in 2 minutes the cut's depth, `gate-4`, cooling's lag and the meter's delay. The long answers happened to be on the open instance and delayed nothing, so finding a guilty key was not checked.

| What it found | Cause | Now |
|---|---|---|
| The report blamed running answers for 60 s, though draining ended at 11.4 s | We first blamed the report, which gave a spell the reason of its deepest period. But all 12 stored periods had that reason: the planner had none for cooling's lag. The cut had reached 14.5 kW at 60 s, and was still deepening | Giving a spell the reason that held longest changed the reports of older releases' data, so that was undone. The manual names cooling. The planner names it once draining can give less than half of what is lacking |
| `Held by` blamed a key for 367 tokens on the slow machine, and for an answer begun 10 s into a ceiling | All time past 10 s went to the last answer's key | The key has the time to empty over the slowdown, less 10 s, and only for an answer from before the cut. The machine has the rest |
| The dashboard gave a first token of 0 ms | Unstreamed answers have none | It says "not timed" |
| The manual's recipe for energy named the wrong files, and "idle" had two meanings | | Both are mended |
| A true reading of 40.6 kW was `suspect`, and health `degraded` for minutes | The request log shows a tenth instance busy for 0.5 s, just when the meter sampled. The estimator's history has an entry a second, so it can miss that, and one instance's 1.2 kW is 3% of this site | A lone reading that is off by less than one machine's work is still not used, but leaves no warning |

Dividing an answer's whole life by the slowdown would clear a very long answer on a slow machine, so only its time in the cut is divided.
Keeping each second's extremes in the history would make the reading agree, but would change which readings steer a cut. It was not tried.

## What is left

- A feed's ceiling has no timeline, and nor have a rest's phases.
- If the leader is lost before its second plan, `durable_s` is lost too. The first plan's time bounds it.
- Long answers on instances that stay open are not named, although they can keep more instances open.
- An instance that is closed late counts from 10 s all the same. The report says when its answer began, and names its machine, which may be sound.
