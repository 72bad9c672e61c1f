# What the fixes of 0.5.0 cost

Both commits ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores, with stand-in engines. Every run is given, in order. The fixes were measured together, so no figure belongs to one alone.

## The relay path

`go run ./bench/relay --run stream/ebbgate,keyed/ebbgate --rounds 1`, at `69ab507` and `8362cf8`. The host was noisy. One run of `keyed` with the fixes had 6 requests refused for a slow network; no other request failed.

| | 0.4.0 | With the fixes |
|---|---|---|
| `stream`: thousands of tokens per CPU-second | 44, 51, 48 | 45, 47, 45 |
| Its first token at p99, ms | 13.6, 5.1, 5.2 | 6.4, 5.9, 6.9 |
| `keyed`: thousands of tokens per CPU-second | 36, 40, 38 | 22, 21, 27 |
| Its router, µs a token | 11.2, 10.2, 10.8 | 15.2, 15.8, 11.8 |
| Its gates, µs a token | 16.3, 14.8, 15.3 | 30.1, 31.6, 25.6 |
| Its first token at p99, ms | 9.9, 5.5, 7.8 | 18.1, 16.0, 19.7 |

A stream with no key costs the same, within the spread. One with a caller's own key takes about 70% more CPU. Two earlier sets of runs show where that came in:

| With the fixes up to | `stream`, against 0.4.0 | `keyed`, against 0.4.0 |
|---|---|---|
| `356c6af`: [seals, and claims that are repeated each second](sealing-answers.md) | 52, 52, 49 for 51, 55, 51 | 32, 30, 30 for 41, 42, 41 |
| `f3e5888`: also [seals on disk](arbiters-and-diaries.md), and a list of models before each call | 45, 45, 51 for 44, 46, 51 | 26, 22, 24 for 36, 37, 42 |

The second step is nearly all at the gates and only for `keyed`, which fits the writes to disk. The keys of `resume` and `connect` need no seal, and were not measured. Nor were HTTP/2, the other APIs, or answers that are not streamed.

At `ac146f9`, with the fencing of rosters and the later fixes to answers, `stream` gave 47, 49, 50 for 49, 54, 55, and `keyed` 23, 24, 25 for 40, 44, 44. Their first tokens at p99 were 5.5, 5.1, 4.8 ms for 5.4, 4.9, 4.7, and 38.7, 7.8, 8.8 for 6.4, 5.4, 5.2.
So a stream with no key then took 4 to 10% more CPU, and a keyed one about 80%. One keyed request was refused for a slow network, in the run with the worst first token.
At `1c10885`, `stream` gave 50, 45, 50 for 50, 50, 53, and `keyed` 23, 23, 21 for 43, 40, 42. No request failed.
At `238b1c7`, with [runs and origins](runs-and-origins.md), `stream` gave 44, 43, 45 for 46, 51, 49, and `keyed` 22, 21, 21 for 39, 38, 38. So a stream with no key takes about a tenth more CPU, nearly all at the gates. No request failed.
At `2234da1`, `stream` gave 45, 43, 42 for 48, 53, 47, and `keyed` 22, 23, 23 for 39, 40, 37. Their first tokens at p99 were 5.7, 7.3, 7.8 ms for 6.3, 4.6, 5.5, and 10.3, 10.0, 8.1 for 6.5, 6.4, 13.5. No request failed.

## The planner

`go run ./bench/controller --virtual --scale 1`, at `69ab507` and `086ee78`: 5,000 instances and 602 plans, in CPU milliseconds.

| | 0.4.0 | With the fixes |
|---|---|---|
| A plan, mean | 2.3, 2.5, 2.2 | 2.6, 2.5, 2.4 |
| A plan, most | 8.2, 9.1, 8.4 | 9.0, 11.0, 8.5 |
| Taking in reports between two plans, mean | 1.8, 2.1, 1.8 | 2.2, 2.1, 1.9 |

A plan takes about a tenth longer, which is near the spread. At `aa71d0d` the means were 2.6, 2.4, 2.6 for 2.2 each time, and the most 9.0, 8.8, 9.7 for 7.9, 9.3, 8.2. At `238b1c7` the means were 2.3, 2.3, 2.7 for 2.2, 2.3, 2.2. At `2234da1` they were 2.5, 2.6, 2.5 for 2.3, 2.3, 2.5.

## The offer

The [reference runs](../docs/results.md) were made again in virtual time, at `ac146f9`. On the same seeds, t90 for 1,200 kW is unchanged at 10.5 s on the production mix, and is 5.5 s for 5.3 on plain chat.
Firm kW was measured on other seeds than 0.4.0's, so chance is in the difference: 1,185 to 1,229 for 1,212 to 1,243 on the production mix, and 1,628 to 1,710 for 1,615 to 1,720 on plain chat.
Over the day, the least offer was 1,019 kW for 914, and the median 1,356 for 1,372. Of the same 1,000 fault schedules, 93 had a wrong status, for 78. Before doubt counted against a short cut it was 75.
At `7bc146c` the least offer was 1,012 kW, the median 1,345, and 94 schedules had a wrong status. Of 500 commands at `cdc7b38`, 494 were firm, for 495.
At a tenth of the size, the offer on `bursty-keys` fell from 142 to 108 kW, which is the price of no false offer on 77 seeds.
