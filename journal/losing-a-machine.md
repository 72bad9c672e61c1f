# Losing a machine under overload

## The problem

The audit's `overload` plan had gaps of up to 5.8 s when machines failed. `scenarios/faults/overload-small-site.yaml` is the same site in virtual time:
four large instances on four machines, 2,500-token prompts, and six single failures. Figures are from simulated accelerators, and are means over 12 to 40 seeds.

A full instance held 28 answers, which is 4.6 s of prompt work, or 1.5 s for each of three survivors. But their own answers must keep 50 ms a token, and
had no slack left, so they could give prompts only about 60% of their time. That is 2.5 s, and the last recovery did start 2.5 s after the first. Noticing took
0 s for a kill, 0.9 s for a silent machine and up to 1.6 s for a hung engine, and the last prompt takes 0.4 s. New work that slipped in was 0.2 s in all.
So no order of recoveries could make 3 s: the instance held too much.

## Options

The table has each failure's longest gap, as a mean over seeds. Throughput is the large pool's prompt tokens, which are most of its work here.

| Rule | Kill | Pause | Hung engine | Throughput |
|---|---|---|---|---|
| 6% of each limit is kept | 3.2 s | 3.8 s | 4.4 s | 100% |
| A waiting recovery searches every 0.1 s, not 0.4 s | 2.9 s | 3.7 s | 4.6 s | 102% |
| And an instance holds only what the others can read in 1.25 s | 1.7 s | 2.8 s | 3.3 s | 92% |
| And its answers keep the slack for that | 1.6 s | 2.5 s | 3.2 s | 91% |
| And the prompts in its queue count | 1.3 s | 2.3 s | 2.9 s | 86% |
| And an engine on which 8 answers have stopped is hung after 1.1 s, not 1.4 s | 1.3 s | 2.2 s | 2.6 s | 86% |
| Every instance stays at about half its limits (before the row above) | 1.3 s | 2.3 s | 2.9 s | 77% |

The last but one is shipped (`core/admit/loss.go`). Before, 432 answers in 120 failures were late. Now it is 2 in 240, which waited up to 3.3 s for one hung engine.
The scenario refuses fewer requests than before (580 against 642), and none needlessly. At a tenth of Larkspur both reference runs are the same, byte for byte.
At a fiftieth, the five shipped overloads keep 98 to 101% of their output.

- **Long prompts pay.** Of those over 4,500 tokens 12% are admitted, against 78% under 1,500; both were about 40%. A half-empty instance may not refuse a short one.
  Testing each as the longest lately refused gave 24% and 49%, at 80% throughput. Testing each as a usual one gave 25% and 53%, with more gaps over 3 s after a hang.
- **A first version counted the whole queue,** and so refused 142 long prompts of the production mix. In a large pool the little that is inherited goes round a long prompt.
- **Real processes showed two mistakes.** Whether room is worth keeping was first judged by forecast lengths. Instances still filled up at times, and we suspect kinds not yet known, so it now goes by answers' ages.
  And a repeat with a long prompt, which waits for room as new work, waited 13 s. It may now use the kept room.
- **Some sites cannot buy the promise.** With Larkspur's lengths a full instance holds 11 s of prompts. On four machines it would have to stay under half
  its limits, where a refusal is needless. Such a site keeps no room, and keeps its throughput.

## Places and memory

That reserve was for reading, and kept nowhere to put the answers. Four machines full of 20,000-token answers with short prompts lost one, and 18 of 84 answers
still waited after 90 s. New work must now fit the whole of each limit with the instance's share of a machine added, in whole answers.
The same site accepts 64, and the longest gap is 0.3 s.

These pools are at three times their capacity, and lose a machine twice. Each row is four seeds, with the scorer of 0.3.0.

| Pool | Worst gap, before | After | Output |
|---|---|---|---|
| 4 machines, answers of 5,000 tokens | 56 s | 17 s | 84% |
| 8 machines, the same | 26 s | 8.7 s | 94% |
| 4 machines, Larkspur's lengths | 11 s | 11 s | 100% |
| 8 machines, Larkspur's lengths | 5.3 s | 4.3 s | 97% |
| 20 machines, Larkspur's lengths | 2.2 s | 2.0 s | 100% |

What remains is reading: a full instance of old answers holds 330,000 tokens, which is 7.7 s for each of three survivors. From 17 machines the reserve is within the 6% that
was always kept, unless answers are so large that one is more than that.

Rounding up on every instance was a mistake that a test caught. An engine with two places kept one free, in a pool of eight. Where there is less than
one answer for each survivor, only some now keep a place: twice as many as are needed, spread evenly over the pool.

## The gate's own measure of room

The reserve for reading gives way on an instance that is half empty, and the gate judged that by a copy of the scorer's formula. So the check on needless refusals could not catch an error in it.
It now uses its observer's load, with the threshold that admission already has for prompts. Each row is 24 seeds of `overload-small-site`.

| An instance is roomy | Late | Needless refusals | Refused in a run |
|---|---|---|---|
| By the scorer's formula, under 55% | 2 | 0 | 578 |
| By its reported load, under 60% | 14 | 3 | 635 |
| The same, under 70% | 128 | 0 | 644 |
| By its prompt load now, under 60% | 1 | 39 | 575 |
| **The same, under 70%** | 2 | 0 | 602 |

The reported load looks 0.3 s ahead, and so lets bursts through. Independence costs this site 4% more refusals.

The site is still at its edge. With recoveries as they now are, 40 seeds had 3 late answers, of up to 3.18 s, and 3 needless refusals. Keeping 0.2 or 0.35 s more for reading
gave 5 to 7 late and 6 to 10 needless, with 11 to 17% less output, since a roomy instance waives the reserve. The two that we traced were among the longest contexts, and found room last.

## Two of four machines

The audit also kills two gates at once, and that still breaks the 3 s. In one run on real processes the two held about 6 s of prompts, which is 3 s for each survivor
if it did nothing else. The longest gap in that round ran from under 3 s to 7.2 s over the runs of this work, which is no better than before. In virtual time the longest gap fell from 7.1 s to about 4 s. With every instance held at half its limits it was still 3.5 s, at
the price of needless refusals. So on this site the 3 s for half the machines, the survivors' own targets and the rule against needless refusals cannot all hold.

## Found on the way

| What we saw | Cause | Fix |
|---|---|---|
| Needless refusals, seconds after a pause ended | The pause was booked as a step, so the engine seemed 14 times slower. A hung engine kept the slowness that it showed first | A gate's own pause is silence. An engine that comes back is taken as at most 1.5 times slow |
| Status was NaN | That slowness left the pool no room, and the planner divided by it | Room is never quite zero |
| A new request was 0.2 s late just as a machine failed | Recoveries were committed while it waited for its key's homes, and the account had it ahead of them | A hold counts as last in the queue |

One more late request, in 200 random schedules at a hundredth of Larkspur, was 0.05 s late on a router that was losing 4% of its packets. It took 0.35 s to reach
its engine, and its first token 0.24 s more, which fits one resend on the way back. Its target was 0.54 s. Nothing was changed for it.

## The rules in detail, as of 0.6.0

An instance keeps room for its part of the pool's largest machine: places and KV memory to hold those answers, and time to read them again within the 3 s.
Only instances that could take a request over share that work: those that are up and not cordoned, with its revision, its adapter and a long enough context.
So it binds only where few machines can. A pool of four machines fills to 75%, and long prompts are refused first.
At most 40% of an instance is kept, and none where one machine is half of the pool or more, as in a pool of two.

| What fails | Noticed | Then |
|---|---|---|
| An engine or gate dies | At once | Its answers move to other instances of the same model and revision |
| An engine hangs | 0.4 s after a token was due; 0.1 s if 8 answers wait | The same, if the [engine is at fault](../docs/engines.md#when-an-engine-fails). Once 8 have waited 0.3 s, a small, busy pool holds back new requests |
| A machine freezes or is cut off | Within 1.1 s, or 2 s if it can still send. An answer with a long context, or in an overloaded pool, waits as little as 0.6 s | The same |
| Three or more do so together | Within 0.6 s. An answer that needs the rest of the 3 s for reading waits as little as 0.3 s. As for one machine if a link has stalled and come back in the last 10 s | The same. Once two gates with one `rack` label have failed, the rest of that rack is asked last |
| A connection between a router and a gate breaks | At once | The router connects again. An answer with an `Idempotency-Key` goes on where it is, and any other is moved |
| A router dies | By the client | A request with an `Idempotency-Key` continues through another router |
| A router reaches under half of the gates | Within 1 s, or 2 s if a firewall rejects its packets | It advises clients to use another, and ends keyed answers that it would have to move with `answer_interrupted`. It moves any other only once the client's host acknowledges a packet, on Linux. It serves new requests and repeats from the gates that it reaches, or else gives a 503 |
| A client leaves | At once | The engine stops, after 3 s if there is an `Idempotency-Key` |
