# The job and its number

## The problem

A grid operator pays for load that can be dropped on call. An inference site can drop load by pausing or capping its accelerators, but then its users
wait. We wanted a cut that users do not notice: the only lever is where new requests go, and every accepted request still completes on time.

## The number

We considered three.

| Candidate | Why not alone |
|---|---|
| The deepest cut held | It does not tell designs apart. On the reference run plain spreading holds 2,008 kW after 30 s and prepared lanes 1,987 |
| Seconds to 90% of 1,200 kW | It rewards one size of command. A site bids a size |
| **Firm kW**: the largest command at 90% within 10 s, and whole from 30 s on | Chosen, with the seconds beside it |

Firm kW is what a site could sell, and it separates the designs: about 1,130 kW for spreading, against the same 2,000 kW of depth.

A number like this can be gamed in three ways, so a run counts only if the scorer finds none of them: refusing or delaying requests, burning
more power beforehand to raise the baseline, and slowing answers in normal operation. The scorer reads true power and clients' records, and imports no decision code.

## The target

1,700 firm kW, and 90% of 1,200 kW in 5 s. That needs 1,530 kW gone after 10 s. The small pool's answers last about 3.5 s, so it gives about
760 kW under any design. The other 770 kW must come from about 600 of the 1,000 large instances being empty after 10 s, although their
answers last 9 s on average and up to 19. Spreading empties about 210. The whole design follows from that gap: see [lanes](lanes.md).

## What we guessed wrong

We expected moving flexible work to be the main lever, as it is in Patel et al. (arXiv 2611.05148). On this fleet it adds 27 kW at 10 s (1,517 against 1,490),
because the large instances that it would relieve are still finishing old answers. A 1,200 kW cut needs none of it.
