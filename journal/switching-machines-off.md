# Machines that switch off, and clocks that drop

To cut past the idle floor, Ebbgate must switch emptied machines off. This is the physics for that, built before the lever. [The manual](../docs/simulator.md#machines-that-rest) has the figures, which were given and are assumed.

## A rest is not a fault

The quickest way was to play a rest as a `kill` with other watts. It fails in two ways.

- The scorer excuses what a fault strikes. A machine that was switched off with an answer running would have explained that answer's move, and a refusal beside it would not have been needless. Those are the mistakes that the rules are there to catch.
- In virtual time a fault visits every instance and every live request. A campus makes about 30,000 changes in one deep cut, each of which would visit over 27,000 instances.

So a change of power is a record of its own kind, and visits the requests only if its machine has work. The board itself takes 1.1 s to rest and wake 7,000 of 12,000 machines.

## Where the switch lives

A machine must wake with every controller down, and its own processes are dead meanwhile. So the switch is in the simulated facility, and keeps the time to wake. A hook reads only what a management controller shows, which is `powered`. It cannot tell a stuck machine from one that serves.

On real processes the simulator of a resting machine stays alive with dead engines, and only the gate is stopped and started. Its tier can then be read during the shutdown, and the gate can come back before its engines, as a real one does.
In one scenario played both ways, a resting machine's feed drew 2.97, 0.16 and 3.37 kW on real processes, idle, off and booting. Virtual time gave 2.98, 0.16 and 3.38.

## Choices that the figures left open

| Question | Choice |
|---|---|
| When do the engines stop? | At the order, since a machine that shuts down draws idle power. So an answer that runs at the order is a violation, though 60 s remain |
| When does a stuck machine draw 372 W? | After its boot. Until then it looks like any other |
| Does `host_factor` change that? | Yes: it is 72 W and the host's 300, so 270 W at 0.66. The 20 W of a machine that is off do not change |
| A machine with both models? | It serves when the large one has loaded |
| Is a stuck machine room? | No. It is neither resting nor waking |
| What does the scorer know of answers that a gate keeps? | That a client had yet to take one, and on real processes that the gate had not finished stopping when the power went. Virtual time does not model passing on the answers that are kept for a repeat |

## The idle clock

`idle_clock: low` is a linger of 52 W for 2 s, and 150 ms added to the first step after it. Ebbgate's profiles are calibrated on those engines, and [have the wake too](calibrating-a-wake.md).

An earlier trial had seen answers move with no fault, and had blamed the watch for hung engines. On eight large instances with conversations, three runs moved 4 of about 2,800 answers, and none with the clock high.
Each was ended as `cache_missed` after 0.3 to 0.4 s, though its prompt had hit. A gate calls a miss once an engine has read for 0.2 s more than it owed, and the wake takes three quarters of that.
The fix is the product's: calibrate the wake, and owe it when an instance has been idle.

That trial's own case had no prefix cache, and it did not come back: nine drills of 75,000 requests each moved nothing, three of them with profiles of the high clock. So it may have a second cause that is still unknown.
