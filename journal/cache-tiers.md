# A cache tier in the simulator

An agent's context pins its instance, because reading it again costs as much as a whole turn. Real sites keep contexts in hosts' memory, and a planner cannot be built for that until the simulator has one.
The figures were given, and all are assumed: 1 TB on each machine, 0.004 ms a token from the host and 0.010 more over a link, one load at a time on each, and 200 W. [The manual](../docs/simulator.md#cache-tiers) has the rules. All results here are from simulated accelerators.

## What to keep of half a billion blocks

A campus has 12,000 machines of 3 million tokens each. In blocks of 64 tokens that is 570 million entries.

| Option | Why, or why not |
|---|---|
| One entry for each block, as in the engine's own prefix cache | About 50 bytes each, so 28 GB, and a thousand lookups for every turn. Counted, not built |
| One entry for each conversation | Small, but not the same physics. A system prompt is shared by conversations, a turn may use only part of what is held, and real processes have no name for a conversation |
| A tree of names | Real processes could use it, but it stores every name, so it is as large as the first |
| **Pieces:** consecutive blocks that were last used together | Exact, and small wherever names count up |

Virtual time already numbers a conversation's blocks in order. So a context folds into one or two spans, and a machine needs one piece for each span, plus one for each tail that a shorter turn left behind.
Using a context makes its first block the newest. So pieces only lose blocks from their ends, and a machine that has a block has all before it. That gives two more savings: one source is always enough, and the longest start that anyone holds is found by a binary search over spans.
Names that are hashes still work, as spans of one block. Real processes therefore run the same store, on blocks of about 256 tokens.

| Check | Result |
|---|---|
| Beside a plain list of single blocks, over 20,000 random writes, losses and partitions, with both kinds of name | The same tokens found and the same bytes held after every step |
| 61,000 tokens from another machine | 0.854 s and 170.8 J. By hand: 61,000 × 0.014 ms, at 200 W |
| The same from the machine's own memory; over links of 0.030; for the small model | 0.244 s and 48.8 J; 2.074 s and 414.8 J; 0.342 s and 27.3 J |
| `BenchmarkCampus`: 12,000 full machines, each turn at a new one | 216 MB, and 14 µs a turn on a busy host, which is 3% of a core at a campus's rate |
| A drill of 0.3 of a unit: no tier; host; shared | 66, 69 and 69 CPU-seconds, and 1.4 GB each |
| A hundredth of a unit's agents in a closed loop, in virtual time and on real processes | 374 turns each. 77% of long turns hit in both, and took 9.4 and 9.5 s |
| One small scenario with six faults, in virtual time and on real processes | 99 and 98% of tokens reused, and 11 and 7% loaded. The kills struck different answers |

The engines' own caches are still kept block by block. By the same count they would take about 8 GB on a campus, so they are the next thing to fold. A campus played its first 145 s, with a tenth of its machines switched off at 70 s, in under 7 CPU-minutes at a memory limit of 10 GiB. Its caches were not yet full, and it was stopped there without a score.

## Where the waiting happens

An engine plans whole runs of steps, and has one time at which something next changes. Loads with timers of their own inside it would have broken that.
So the engine only holds a loading request's KV memory and passes over it in its queue. The store owns both hops and tells the engine when they move and end. It calls back only when it is advanced, since an engine asks for a load in the middle of planning a step.

- **A load starts when its request gets KV memory,** even while an earlier prompt is being read. vLLM starts one only when a step has prompt budget left, which is later behind a long miss. The figures that were given mention no such wait, so none was added.
- **A lane takes the first waiting hop whose other end is free.** Booking both links ahead is simpler, but a link then idles while it waits for its partner, and an abort or a death cannot give the time back.
- **A miss holds no memory while it waits.** So its blocks in KV memory can be pushed out before its turn, and it then asks the tier again.
- **On real processes every request that lacks blocks waits one round trip** to the facility's process, as with vLLM's deferred lookups.

## One link, or one each way?

The rule is "one load at a time on each link", and a load goes "over the links of both". Read as written, a machine cannot send while it receives. That is the default, since it is the harder reading. Real links are duplex, and so were those of the model from which the goals came, so `tier_duplex` gives the other reading.

It matters once contexts move freely. In this trial of the store alone, 4,500 conversations of 25,000 to 105,000 tokens send 160 turns a second, each to a random open machine. It gives a load's time at p50 / p99, in seconds.

| Open machines | 0.010 ms | 0.010, duplex | 0.030 | 0.030, duplex | Turns that find nothing, at 0.010 |
|---|---|---|---|---|---|
| 1,000 | 1.1 / 2.9 | 1.0 / 2.3 | 5.4 / 34 | 3.1 / 12 | 0% |
| 500 | 1.3 / 4.8 | 1.1 / 2.9 | Queues grow without end | 5.2 / 35 | 0.9% |
| 350 | 1.7 / 7.5 | 1.2 / 3.3 | The same | Queues grow without end | 4% |

So a planner cannot treat a move as free. A turn of 61,000 tokens has 10 s for its first token, and a short one far less. At 0.030 most turns must stay on their machines.
Every move also leaves a copy behind, which pushes others out: 350 machines then remember only 100 s.
My first version of this trial did not write a context back after a miss. Lost conversations then stopped loading, which hid the queues.

## What 0.7.0's planner makes of it

These are replays of the recorded sessions at 0.3 of a unit, with no flexible work, in kW for a whole unit. Each is the range of seeds 1 to 3, of about 250,000 requests each. The call is for 1,000, 1,150 and 1,300 kW.

| Tier | Normal draw | Offer | Cut at 10 s | From 300 s | Long turns' hits, before and in the cut | Tokens loaded | Late | Moved with no fault |
|---|---|---|---|---|---|---|---|---|
| None | 6,850 to 6,920 | 0 to 24 | 380 to 410 | 410 to 430 | 78, 79% | | 0 | 0 |
| Host | 6,840 to 6,920 | 0 to 32 | 310 to 390 | 370 to 450 | 78, 79% | 0.3% | 0 | 0 |
| Shared | 6,620 to 6,720 | 0 | 310 to 350 | 410 to 480 | 88, 91% | 8% | 4 to 7 | 4 to 8 |
| Shared, duplex | 6,620 to 6,720 | 0 | 290 to 380 | 390 to 450 | 88, 91% | 8% | 1 to 3 | 0 to 6 |
| Shared, 0.030 | 6,650 to 6,730 | 0 | 270 to 380 | 430 to 440 | 88, 91% | 9% | 239 to 258 | 227 to 250 |
| `spread`, none; host; shared (seed 1) | 6,873; 6,718; 6,503 | | | 10; 37; 512 | 68; 76; 88% before | 0; 6; 12% | 0; 0; 10 | 1; 0; 12 |

- **A tier that nobody plans for deepens no cut.** A shared one saves 3% of normal power, because misses become loads.
- **A host tier goes unused.** Only 0.3% of tokens are loaded, probably because a turn goes elsewhere once its gate thinks that the context has left KV memory. Spreading always sends it back, and loads 6%.
- **With either tier the baseline is padded:** 2.0 and 2.5% over spreading in the site's power, where 1% is allowed. With a shared tier, spreading also cuts deeper.
- **Loads move answers.** I guessed that the watch for hung engines did it. In a run over slow links, all 18 aborts had the cause `engine_slow`: the gate sees a prompt outlast its reading time while it waits for a link.

## What the scorer may assume

A gap is unavoidable only if the tier is too slow too, but no log says what a tier held. Logging that would need a view of the whole site, which machines with a host tier do not have.
So the scorer counts only what logs prove: the tokens that the next run did not read, and the prompt of an answer whose engine died on a machine that lived. With a shared tier that is nearly all that there is. With a host tier, it misses an older copy on another machine, and is then too lenient.
