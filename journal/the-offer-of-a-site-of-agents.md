# The tail, the offer and the hard holds of a site of agents

This follows [gathering](gathering-agents.md), and has the present figures. All are from virtual time, on simulated accelerators and a simulated tier, in kW for a whole unit, at 0.3 of one unless it says otherwise. Options in capitals are environment variables at `5d8ffc6a`.

**The goals with a tier are still missed,** by about a tenth.

| With a shared tier | On offer | Firm in hindsight | At 60 s | From 300 s |
|---|---|---|---|---|
| Goal | 1,000 | 1,000 | 1,150 | 1,300 |
| Before, seeds 21 to 25 | 821 | 933 | 1,046 | 1,117 |
| Now, seeds 48 to 54, which chose nothing | 857 | 999 | 1,071 | 1,203 |
| Their range | 799 to 947 | 866 to 1,077 | 987 to 1,119 | 1,101 to 1,272 |
| Full size, before, seed 21 | 862 | 1,002 | 1,031 | 1,191 |
| Full size, seed 61, one commit before the last | 897 | 1,062 | 1,125 | 1,170 |

The gain is all from [a shorter queue for links](jams-on-a-tiers-links.md#the-usual-queue), whose table compares the same seeds.
Nobody was late or refused in 14 runs of the last commit, or in two at full size. The whole offer was firm in 7 of 7, in 7 of 7 one commit earlier, and at full size.
Status was wrong in one of those runs: for a cut beyond reach, it promised a fifth too much at 30 s. At full size, the whole offer ran 10% too deep, and work that could wait was held back needlessly.

Pools with no tier decide as before, and no golden run moved. On five new seeds, no tier offered 407 to 517 and gave 569 to 685 at 60 s, with status honest. Peers were not run again.

| At full size, the large pool | Before the call | At 10 s | In the hold |
|---|---|---|---|
| Instances with work, of 1,900 | 1,487 | 670 | 619 |
| Those with an answer that outlasts 10 s more | 556 | 506 | 553 |
| Reading prompts, in instances | 151 | 152 | 154 |
| KV memory of those with work, % | 21 | 49 | 69 |
| Long turns' whole time: typical / slowest 1%, s | 6.9 / 79 | 9.5 / 74 | 9.7 / 101 |

Half of the instances had ended what they had at the call after 6.7 s, 90% after 66 s, and the last after 573 s, for one very long answer.

## The tail

On the built-in `agents`, the 99th percentile of a token's time was 51 to 55 ms. The rival's is 32, and 1.5 times that is allowed.
The guess was that the lanes' loop was slow, and that short requests should have the first call on vacancies. The slow answers were indeed short ones in the packed lanes. But the loop had arrived: **its target was wrong.**

The planner's model of spreading put the rival's tail at 45 to 56 ms. It let an answer of ten tokens meet a prompt of four seconds, which no gate admits. With a tier, such prompts are most of the reading that is left.

| Over the first 420 s | The model's tail | Our tail | Instances that outlast 10 s |
|---|---|---|---|
| Before | 45 to 56 | 55 | 612 |
| Packed lanes at 1.05 or 1.2 times the allowed median (`OPEN`) | | 43; 47 | 613; 601 |
| An answer meets only the prompts that it could wait for (`SLACK`) | 32 to 35 | 44 | 657 |
| **That, and gathered turns no longer follow the lanes' trims** (`GSTEP`) | | 43 to 48 | 616 |

Over 600 s it is 42 to 44, or 1.3 to 1.4 times the rival's. Over the first 300 s it is 44 to 47, so a site that has just started has little to spare.

- `OPEN` would have been less code. But it hides the wrong model, and would cost a site whose packed lanes carry much chat.
- With the right model, the loop sped up the lanes, but it also stopped turns from gathering, which were not the cause. Their step is now 0.85 of what long answers are allowed. With 0.72, 32 more instances outlasted 10 s, and with 1.0 only 5 fewer did.
- Loops that were three times as quick gained 2 ms in the first 300 s.
- The rule is true of any pool, but applies only where turns gather. With no tier, our tail was already 37 for the rival's 38, and the rule lowered the mean offer by 16.

## Why the offer is a seventh under hindsight

Two bounds meet, so that easing either alone gains nothing.

| Bound, in a typical plan | Forecast cut | Margin | Offer, which is 1 / 0.9 of the rest |
|---|---|---|---|
| At 10 s | 900 | 110, for 2.5 standard deviations | 880 |
| From 15 s | 1,035 | 245, mostly for a herd | 880 |

An offer also falls at once and rises slowly, which takes about 30 more.
The forecast at 10 s is right: the true mean is about 930. Hindsight itself has a standard deviation of 70 between seeds, and was 866 on one. So an offer that is nearly always true cannot be much over 850 at this size.

The margin for a herd is about twice what the recorded sessions' herds cost, which is 100 to 150. It is the largest recent rise in long prompts, so it has their noise in it, and a site's first minutes count as a herd.
That is why a cut for the whole offer runs 10 to 25% too deep. Telling a herd from a ramp, by whether it ends, would cure part of that. It is not built.

**The margin does not apply at the deadline** (AG3). I called so that a herd began 5 s later. With recorded sessions the offer was still firm in 5 runs of 5. With the built-in traffic, whose herds cost about 230, it was false in 2 of 3.
A herd comes in that window at about one call in 25. By arithmetic, covering it (`HERD`, not run) costs 55 to 120 kW of every offer, because the planner's measure cannot tell those two kinds of herd apart. I left it as a known issue.

## Hard holds

These are the built-in traffic on one seed, with a herd 200 s before the call and another 160 s after it. Heavy load and reasoning ran one commit before the last. The floor admits nothing after the call.

| | On offer | Deepest, at 10 and 60 s | Floor | A command for the whole offer | Late, refused or started twice |
|---|---|---|---|---|---|
| A third more agents' turns | 798 | 871; 1,157 | 1,337; 2,303 | Firm, but 26% too deep, so work waited needlessly | 0 |
| Half of the output is unmarked reasoning | 383 | 512; 940 | 509; 1,087 | **Not firm.** The second herd took it to 317, which status reported | 0 |
| Links of 0.030 ms a token | 390 | 617; 695 | 1,159; 2,046 | Firm, but half too deep, so work waited needlessly | 0 |

With reasoning, agents send half as much, so a herd more than doubles their long prompts, and the margin stops there. At 10 s that cut is at its floor.
Status was honest in all six. On one of two more seeds over slow links, it promised 12% too much for a cut beyond reach.

| Struck 40 s into a cut of 800 | Least cut | Late | Refused | Started twice |
|---|---|---|---|---|
| Half of the tool calls hang for a minute, five seeds | 50 to 311 | 0 | 0 | 0 |
| The tier is 3 times slower for 40 s | 615 | 0 | 0 | 0 |
| 10 times, three seeds | 184 to 339 | 0 | 0 | 0 |
| 100 times | 121 | 1 | 0 | 0 |
| Lost, three seeds | -31 to 120 | 1 in all | 0 | 1 in all |

After a tier is lost, status put the cut up to 340 too low for some seconds, in two of the three. After a tenfold slowing, work waited needlessly.

## What stands in the way

| Goal | Why |
|---|---|
| 1,000 on offer | Both bounds would have to rise by 110 to 130. That needs about 100 fewer instances that are stuck at 10 s, and a hold that is as much deeper |
| 1,150 and 1,300 | 619 instances stay busy, with 69% of their memory in use. In one hold, gates turned down about five proposals of long turns for each that they took, half for memory and half for slack. [No time for a load to fail](gathering-agents.md#the-hold-nothing-helped) is worth 30 kW, and no queue for links 20 |
