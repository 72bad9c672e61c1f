# A check of commands, status and limits in 0.6.0

All figures are from simulated accelerators. On real processes, status was read twice a second beside the meter's `/truth`, on 8 machines that draw 45 kW.
Feeds have no `/truth`, so their own meters stood in for it. The machine was busy, and lateness was not judged.

## The promises, and what was seen

| Promise | Trial | Result |
|---|---|---|
| Leaving never adds to a cut | Gates paused, killed and stopped for 90 s, with a meter and without. Three of 12 machines cut off for 80 s. Every gate replaced under a new name, with no meter | Held |
| A passed ceiling is reported | The same, under overlapping feeds and the site's limit | **Broken** with no meter: a feed read 6.7 kW for a true 14.3 |
| Status is right to 10% | Gates return in a metered cut | **Broken**: `short`, and -2 kW for a true 9, for 3 s. The settlement kept that |
| The baseline is the window's mean | A whole site is down, or a paused leader leads again | **Broken**: 317 kW for 215, and 230 for 263 |
| A command outlasts controllers | The leader paused and killed, and all three killed | Held, on the site and on feeds |
| It starts with every controller down | A feed's scheduled ceiling | **Broken**, and still is (C10) |
| The offer is firm | GPUs that two engines share | **Broken**: 37 kW of 47 at 10 s |
| A saving site keeps its commitment | 4 kW, set by a reload | Held. A noticed cut that it had warned of was reported short |
| `situation` changes with any command | A feed's ceiling | **Broken**. The dashboard did not list it either |
| Bad input is refused by name | 13 commands, 12 configs, and a bad reload | Held. One message denied that a feed's command existed |

## What was changed, and why

**A leaver counted only while a command stood on the site.** A feed never has one, and a standing limit is none. It now counts under those too, but for a day, since nothing says when it is switched off.
Letting any joiner stand in for any leaver would need no timer, but hides a machine that is switched on beside a dead gate's. That was not built.

**A baseline fell back to the last 30 s that were watched, however old.** That is both the resumed leader and the dark site. Using only seconds in the window mends the first.
The second also needs the time that nobody saw: a gate that tells of under 30 s has not run for longer, so its engines count as idle. Three fleet schedules now give 213, 264 and 215 kW for 215, 263 and 218.
Each still fails the scorer once, too low at 10 s, as any cut just after a quiet spell can (C5). Machines that were really off drew less than idle, so such a baseline is still high, and is marked as the model's.

**A joining gate was taken for a machine just switched on.** Gates now leave at every clean stop, so a restart did it. Only a fleet larger than any in the last 15 minutes now raises that doubt.

**Steering ignored shared GPUs,** though the offer allowed for them, and woke instances on the way down. Its test had passed by 1 kW, until another change moved it.

On 400 new random schedules (`--scale 0.04 --seed 9700000`), the same 23 fail before and after these changes, in the same words.

## The fleet's other failures

One `holding` at 32 kW of 45 was a status 0.2 s old as a neighbour's clients arrived, and the next said `short`. In the one long gap that was traced, an answer began again 2.5 s after its site died:
its client waits 1.2 s, and the other site, packed for a cut, had all such prompts to read at once (T6).

## Tests and rules that had changed

| Change | Verdict |
|---|---|
| `TestAWaitForALeaderDoesNotRaiseABaseline` | As strict, and more right. In 0.5.0 too the two runs' true baselines differ by 1.2 kW. Both releases are 0.5 to 1.8 kW high just after the jump |
| X4793's row and seed 108 were dropped | Less strict, and both are back. It shows on 1 seed of 60 |
| Overlapping gates now declare ids | Less strict: gates with no common id were covered, and now overstate a cut. The old case is back as C9 |
| The scorer's new rule for ceilings | Laxer than its page: any shortfall on the same machines excused one. Now a lower limit's does not |
| `lab check`'s spreading rival has no commitment | It is what the page says spreading is. For a site with a commitment, that can ease the bound on power and tighten that on latency |
| The other changes to the scorer | They apply only to fleets, waiting work and saving sites |
| The tests of clocks | D9's asserted what no node can know, and is now a stated limit. The others are as strict, or more |
