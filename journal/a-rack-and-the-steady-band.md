# Why a busy unit's cut is not steady through a rack

All figures are from simulated accelerators in virtual time. **The goal is missed, and nothing was changed for it.**

## The problem

One southern site of the fleet, with no flexible work and no peers, is called for 90% of its offer: about 1,450 kW. Steady means that every second is from 97 to 105% of that.
[On separate machines](placement-on-separate-machines.md#the-final-code) and in virtual time, the loss of a rack takes it under 97% for a second or two, and then over 105%. It stays firm.

I ran one seed at full size, and killed four of its 20 racks, 15 s apart. Each came back after 10 s. A **point** is 1% of the command, or 14.5 kW. With no fault the cut is about 102.3%, and one second's mean is out by about 0.7.

| Rack | Large contexts read again, million tokens | Of them, over 29,000 tokens | The cut before, % | Least | Most, 3 to 7 s later | The dip's energy, in point-seconds |
|---|---|---|---|---|---|---|
| First | 5.2 | 39 | 102.6 | 93.9 | 106.0 | 15.4 |
| Second | 5.4 | 41 | 100.6 | 96.1 | 106.8 | 7.3 |
| Third | 5.7 | 34 | 103.8 | 95.7 | 106.8 | 12.9 |
| Fourth | 4.2 | 21 | 105.3 | 99.2 | 107.7 | 12.2 |

That is the run with the first option below, which changed nothing. So the dip is 4.5 to 8.7 points, and the whole band is 8.

## The least dip

Every moved answer must go on within 3 s, which leaves about 2.8 s to read them all. For the first rack:

| | kW |
|---|---|
| Reading 5.2 million tokens at [65 mJ each](finding-room.md#the-loss-of-a-rack), evenly | 121 |
| Waking an instance for each long context, which can be on time nowhere else | 49 |
| The dead rack's busy instances, about 42 large and 11 small | -74 |
| The prompts of the waiting work that was running, about half of it | -25 |
| **The least dip** | **71, or 4.9 points** |

The measured energy, spread evenly over that time, gives 5.5 points. So almost no energy is wasted, and the rest of the 8.7 is timing: nine tenths of the answers start within 0.8 s.
From 102.3%, the band has 5.3 points. **So a perfect spread would leave 0.4 to spare, which is under one second's noise.** It would also hold every short answer to the very end of its 3 s.

## The options

| Option | Its gain | Why it is not kept |
|---|---|---|
| Hold all waiting work once power is three deviations over the aim | None. The least cuts were 93.9, 96.1, 95.7 and 99.2%, for 93.5, 96.2, 96.0 and 99.4 without | Routers already charge moved contexts to that work, sooner than any plan could |
| Aim deeper, within the band | By arithmetic, at most 1 point: an aim of 103.3% is 2.5 deviations under the top | The dip needs 3.4 more. Every cut with no fault would be less steady, and the overshoot a point worse |
| Hold short answers longer, to spread the reading | By arithmetic, at most 3.2 points | No request may be slowed to keep a cut, and each run already has one answer just over 3 s |
| Read the contexts elsewhere | [At most a quarter](finding-room.md#the-loss-of-a-rack), measured earlier | Only an empty instance can read a long one in time, and the others already go to busy ones |
| Offer less, so that all waiting work is running and can stand aside | By arithmetic, 25 kW of a dip of 126 | The band narrows with the command |

Only the first was run. Larkspur, whose contexts are short, is steady through a rack.

## The overshoot

It would have to be mended too. Steering answers the dip by closing 150 instances and holding all waiting work, and that takes effect once the reading is over.
From 3 to 5 s after the loss, the estimate of power is also 25 to 45 kW further over the truth than usual. I guessed that it still counted the dead rack, and let steering take half of silent machines' power as gone. That never came into play, so the cause is not known.

The dip also passes for noise. The planner's figure for that went from 17 kW to 25 after one rack, and to over 40 after two, which deepened its aim by about 1.5 points. The cut was then near 105% for the rest of the hold.

## What could close it

Less to read, or more time to read it in: smaller racks, a shared cache tier, or a longer gap for moved answers. None was run on this traffic.
