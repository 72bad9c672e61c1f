# A new leader that did not know its idle instances

All figures are from simulated accelerators in virtual time. The site has 100 large and 400 small instances, saves power, and has jobs that can wait. A cut's ramp ends at 190 s, and its leader dies at 110 and at 200.

## The problem

While the backlog was worked off, power passed 103% of the uncut run's on about a third of all seeds (X10800). The test had one seed, which had passed by chance.

A trace showed that the backlog had only 1 to 7 kW of the 17 that are allowed. At each peak, up to 15 closed instances of the large pool were busy, where an uncut run had 1 to 5.

## A wrong guess

I took those for jobs that had overflowed their lane, and had paced jobs wait rather than go to a closed instance.

| Five seeds | Most over the uncut run, % |
|---|---|
| Before | 3.8, 2.7, 2.6, 2.7, 3.2 |
| A paced job wakes no closed instance | The same, to the digit: none ever had |
| It takes no closed instance, even a busy one | 2.4, 2.7, 1.9, 2.3, 3.2 |
| **A new leader takes idle instances' speeds from their gates** | 1.6, 1.5, 1.3, 1.6, 1.6 |

The third row only changed the dice, and its worst peak was the same. Neither was kept.

## The cause

A list of every change of role showed it. A site that saves keeps [its fastest instances](saving-power.md) awake, and one of them vacant. The planner timed an instance only while it was busy, so a new leader had no figure for the idle ones.
It took each for as fast as the mean of the busy ones, which are the fastest. So when a request filled the vacancy, and that instance turned out slower, the next plan closed it and opened another. That woke up to five instances a second, each for one or two answers.

It had nothing to do with the backlog, which only made the lanes overflow more often. Any site that saves did this after a change of leader, until it had tried every idle instance.

Gates go on reporting an idle engine's last speed, so the planner now starts from that. The leader's memory could have carried the speeds, but that is several bytes for each instance every second, and a leader may have no memory.

## The result

On 18 seeds the most was 1.3 to 2.3%, and the mean over the 70 s after the ramp fell from 1.2% to 0.4. The test asserts the 3% again, on five seeds.

An instance that has never been busy is still tried once in this way.
