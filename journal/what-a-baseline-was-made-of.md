# What a baseline was made of

A cut is the baseline less present power, without any fall that the engines did not make. So it needs the baseline's floor, and not only its total. In 0.6.0 that was only in a cache ([OV1](bugs/OV1-baseline-loses-its-makeup.md)).

| Option | Verdict |
|---|---|
| Never drop the planner's memory | It does nothing for lost disks or another release's memory. A month-old memory would also bring a fixed meter level, so a meter that was mended meanwhile would count as a step or disagree |
| Record each machine that leaves in the ledger's roster | Exact, but the roster would have to know of commands and meters to forget them, and every router is sent it |
| Claim no delivery without a memory | Sound, but an upgrade would end the steering of a cut that is true |
| **Record the floor, the work and the fleet's size with the baseline** | Six numbers, written once |

The last is the rule, and an old memory is turned into the same six numbers, so one piece of code rebuilds a basis. The memory is still needed for standing limits and feeds, which have no baseline, and for a command that gates started with no controller.

Three things were not obvious:

- A new estimator takes a change of the floor's level to mean that the floor has always been so. That is right for a baseline from the config, and wrong for one that a meter gave, so the makeup says which it was.
- Sizes say how much of the fleet is missing, but not how busy it is. Its share of the baseline's work would overstate if the busiest machines had left, as those with another balancer's work do. So it counts at its profiles' peak, up to the baseline's whole work.
- A makeup is needed with no outage too. The ledger lends a baseline for longer than the estimator keeps its basis ([X7003](bugs/X7003-kept-baseline-counts-other-load.md)).

A command of an earlier release has no makeup. If its memory is gone too, the leader forecasts what the present traffic would draw with no command, for 30 s, and puts the rest of the baseline into the floor. We tried no running maximum of that forecast, since any later rise in traffic would bring the overstatement back. Such a leader claims nothing in its first plan, and its cut is too deep if traffic has fallen.
The forecast errs low on a small, lightly loaded site: through an upgrade from 0.5.0 on 24 simulated instances, a cut of 8 kW was held at 17 to 19 kW in three runs, where 0.6.0 held 12 in one.

On 100 instances with no noise and a cut of 30 kW, status stayed within 3 kW above the truth in all 24 mixes of what fell and what the leader knew. In 0.6.0, 13 of them failed.
