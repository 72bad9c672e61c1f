# X2902: one request of a higher priority kept dozens of places free

**Found by** the check of the fixes to status and admission. All figures are from simulated accelerators.

**How it showed.** Two instances of 64 places served 104 clients of a normal key. One `high` request every 12 s then got 258 of theirs refused beside room. On instances limited by memory it got 82 refused. Both runs now refuse none.

**Cause.** A [foreseen claim](T5-high-priority-refused-in-waves.md) took one request for a rate of one a second, and each answer for as slow as its target allows.
It was made on any busy instance, and its peak faded over a minute.

**Fix** (`core/admit/ranks.go`).

- The oldest request only starts the clock, and the rate must show in both halves of the time since. One request, two, or a burst claim nothing.
- An answer's time comes from the instance's present speed.
- A claim is foreseen only once lower priorities have taken eight places while none of their answers ended, or the router has just had to refuse.
- It ends with the next answer of a lower priority. Claims that refusals raised fade as before.

**Test.** `TestPlacesAreKeptOnlyForAPriorityThatGoesOnAskingWhileNoneComeFree`, on instances limited by places and by memory.

**Cost.** The high key's refusals in a minute of overload, on one seed:

| Instances, prompt, answer | Before | After |
|---|---|---|
| 6, 20, 400, and three loads of 80 to 100 tokens | 0 | 0 |
| 6, 20, 900 | 77 | 86 |
| 3, 8,000, about 900 and 6, 12,000, about 700, together | 2 | 4 |

**Tried.** A claim that falls with its estimate, even while no answer ends, gave the high key 29 to 59 refusals in the wave of 400 tokens.
Timing answers by their target cut the normal key there from 100% to 70%. Taking a rate only after 1 s, in place of 0.5 s, gave 21 to 81 refusals in the short waves.

**What is left.** A batch that lasts over half a second looks like the start of a stream. If lower keys are filling the instance just then, its places are kept until one of their answers ends, or it has been quiet for 10 s.
