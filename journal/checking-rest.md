# Checking rest on real processes

An independent check of [resting machines](../docs/resting.md), at `5e39c788`. It found one overstated figure and four other faults. [All have since been mended](mending-rest.md), and the mends have had no independent check.

## What was promised

| Promise | Verdict |
|---|---|
| No machine is switched off with an answer running | Held |
| None is switched off with an answer kept | Held for callers' keys. **Broke for private keys** |
| A rest counts as a cut only as far as the meter shows it | Held for `delivered_kw`, `saved_kw` and the report. **Broke for `own_cut_kw`** |
| No fault leaves more machines off than the reserve allows | Held |
| No fault leaves a machine forgotten | Held under faults. **A cordon leaves one off** |
| With every controller down, machines wake when their command ends | Held for one command. **Broke beside a longer one** |
| A release refuses nobody | Held. **It can break a feed's ceiling** |

## What was run

Each run was `ebbgate up --large 12 --small 12 --machines 6 --rest-machines in_cuts --wake-factor 0.25` on two cores, with a clock scale of 3 to 5. Engines were simulated, and times below are the site's. A command rested three machines, which left 6 instances in each pool for a reserve of 4.

A proxy stood between the real Redfish hook and the simulated switches. It recorded each press, read the machine's engines at each shutdown, and could lie or act late. Status, the true power and each switch's true state were sampled together.
Clients sent 1 to 4 streamed requests a second. In some runs two in five had a caller's key, and were repeated 40 to 95 s later and compared by id and text. A fifth of those first hung up in mid-answer.

## What held

At each of 42 shutdowns, the machine's engines had no request running or waiting. No key got two answers.

| Run | Result |
|---|---|
| The leader is killed as machines stop, the hook is paused for 40 s, and all controllers restart. Then all are killed 70 s before the command ends, and the hook restarts | The first machine was switched on within a second of the end, and the others 49 and 99 s later, at the hook's pace. 1,462 answers and 248 repeats were whole. The 78 refusals were all of callers' keys, for the key table's outages |
| The leader is paused for 45 s as machines close. The cut is released, and another is called while they boot | All 1,871 answers and 754 repeats were whole, and nobody was refused. Every machine came back. In eight samples of the second cut, `delivered_kw` was at most 0.1 kW over the truth |
| One router loses every controller before the cut, and each shutdown acts 100 s late. Then two of the three awake gates hang | No machine had work when its shutdown acted. A wake began 2 s after a pool fell under its reserve. One request of 1,465 was refused, just as the second gate hung |
| Shutdowns hang, and the hook reads the machines as off. Then the meter fails, and all controllers restart | `delivered_kw` was 2.3, 3.1 and 3.3 kW, for true cuts of 2.3, 2.9 and 2.8. `saved_kw` was 0 |

## What broke

**A rest loses the finished answers of private keys.** A gate [keeps those for 2 minutes](../docs/clients.md#resuming-in-your-own-client), but passes on only those of callers' keys, and confirms that it is clear all the same.
Forty clients took half of a finished answer, and resumed with `Last-Event-ID` after 90 s. A cut began meanwhile. Of the 20 that sent no `ebbgate_received`, 10 got a 502 with `answer_failed`. The 20 that sent it got their whole text, and with no cut all 40 did.
Output that cannot be continued should fail even with that field, but that was not run. Passing such an answer on would not be enough, since its handle names the gate. A gate could wait for them to lapse, but that takes longer than the 60 s that it has to clear.

**`own_cut_kw` counted rests that the meter did not show.** With the hung shutdowns, status gave "Engines' cut" as 15.0 kW, for a true cut of 2.3. A machine's expected fall goes into the work, and what the meter does not show goes into the floor, which this figure leaves out.
It now takes off what the floor has risen by since those machines settled, up to their fall. The same run then gave 2.9, 3.7 and 4.3 kW, for true cuts of 2.6, 3.1 and 3.2. The cost is that a rise in other load beside resting machines lowers the figure.

**A long command that needs no rest takes over the time to wake (RS3).** A ceiling of 10 kW for 200 s lay within one of 500 kW for 8 hours, on a site that draws about 35. When the first ended, the machines that were still off got the second's end as their time to wake.
The controllers were killed 25 s later. Two machines were still off after 7 minutes, and the hook had them down for 8 hours. With no long ceiling they woke. `HeldUntil` asks whether the commands that follow need rests, but not whether the one in force does.
The window lasts until the last machine is ordered on, and the last few wait for the others to come back.

**A release wakes machines through a feed's ceiling.** A metered feed of two machines, one of them off, was given a ceiling of 7.5 kW, and drew 4.4. The site's command was released, and 2 s later that machine was switched on, though the reserve did not need it.
The feed then drew 8.9 kW, and its idle power alone was over the ceiling. Status reported the shortfall. Wakes weigh only the site's limits, and no machine rests for a feed's, so nothing would undo it. The feed's meter was a mock that added up its machines.

**A machine that is cordoned while off stays off (RS2).** It was still off 600 s after the release, with `rest_machines: never`, and its rest was still being renewed. Status listed it as off, with a time to wake that kept moving, and gave no warning about it.
It counts no instances, so no pool ever lacks it. That may suit an operator who is mending it, but the manual says only that a cordoned machine is not rested.

## Read, and not run

- A leader whose inherited memory is 15 minutes old drops the reserve's peaks and its record of rises, which is meant to last about 6 hours.
- The reserve counts instances that a feed's ceiling has capped as awake.

## Not tried

`rest_machines: always`, a file of ceilings, peers, waiting work, cache tiers, enrolled gates, a recovery from an old copy, a hook that loses its disk, and a gate that restarts between clearing and shutdown.
Two runs that shared the cores lost their leaders again and again, and refused some callers' keys meanwhile. The table has the repeat of one, and the other was that of the cordon.
The only partitions were a router's from the controllers, and paused processes. The load stayed well under the reserve, so a release on a full site was not tested. Most runs were made once.
