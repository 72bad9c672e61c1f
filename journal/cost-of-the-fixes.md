# What the fixes of 0.5.0 cost

Both commits ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores, with stand-in engines. Every run is given, in order. The fixes were measured together, so no figure belongs to one alone.

## The relay path

`go run ./bench/relay --run stream/ebbgate,keyed/ebbgate --rounds 1`, at `69ab507` and `356c6af`. No request failed.

| | 0.4.0 | With the fixes |
|---|---|---|
| `stream`: thousands of tokens per CPU-second | 51, 55, 51 | 52, 52, 49 |
| Its first token at p99, ms | 5.0, 4.8, 4.7 | 4.7, 4.9, 5.1 |
| `keyed`: thousands of tokens per CPU-second | 41, 42, 41 | 32, 30, 30 |
| Its router, µs a token | 9.9, 9.7, 10.0 | 12.8, 13.8, 13.9 |
| Its gates, µs a token | 14.2, 14.1, 14.5 | 18.6, 19.5, 19.6 |
| Its first token at p99, ms | 5.3, 5.6, 6.2 | 6.1, 7.0, 9.0 |

A stream with no key costs the same, within the spread. One with a caller's own key takes about 37% more CPU. That fits the claims that it [repeats each second](sealing-answers.md), and its seal:
packets rose from 0.74 to 0.86 a token. The keys of `resume` and `connect` need neither, and were not measured. Nor were HTTP/2, the other APIs, or answers that are not streamed.

## The planner

`go run ./bench/controller --virtual --scale 1`, at `69ab507` and `cff359a`: 5,000 instances and 602 plans, in CPU milliseconds.

| | 0.4.0 | With the fixes |
|---|---|---|
| A plan, mean | 2.2, 2.3, 2.4 | 2.3, 2.2, 2.5 |
| A plan, most | 8.3, 8.3, 10.9 | 8.5, 8.2, 11.6 |
| Taking in reports between two plans, mean | 1.8, 1.9, 2.0 | 1.9, 1.8, 2.1 |

The difference is within the spread. The reference runs of firm kW were not made again. At a tenth of the size, the offer on `larkspur-peak` was unchanged, and that on `bursty-keys` fell from 142 to 136 kW.
