# X2003: when every engine's `/v1/models` was slow, a cut fell short and status was too low

**Found by** the check of the last fixes to meters and answers. All figures are from simulated accelerators or mock engines.

**How it showed.** 20 s into a cut of 5 kW, every engine's list began to take 1.1 s. The cut then held 3 kW, and `delivered_kw` was 4.9 kW too low.
With the lists of two of three engines hung, first tokens took 11.4 s.

**Cause.** A gate [reads the list](R2-swapped-engine-served-as-large.md) after a run is committed, so the wait counted as work on the accelerator.
Every engine was also [a last resort](X1506-slow-model-list-delays-first-tokens.md), and those go to the emptiest instances, which the cut had closed.

**Fix.** A call waits 50 ms for the list, and then starts beside it. Its events are counted for the account, and nothing is taken from them until the list has come.
In a cut, a slow list turns no work away. An answer moves once its list has taken 1.5 s more than twice the last one, and the engine gets no work until a list comes.
Status is now 0.5 kW out with lists of 1.1 s, and the cut holds. Beside hung lists, first tokens take 1.5 s.

| Tried or considered | |
|---|---|
| Trust a list that came a moment ago | Another model could answer in that moment |
| A last resort waits 10 s for a hung list | 3 of 9 requests waited that long beside a sound engine |
| In a cut, only lists under 1.5 s keep their work | With lists of 3 s the site ran 2.7 kW above its baseline |

**Test.** `TestAnEngineWorksWhileItsSlowListIsAwaited`, `TestAnAnswerLeavesAnEngineWhoseListHangs`, `TestASwappedEngineWhoseListIsSlowServesNothing`.

**Cost.** An engine that was swapped and lists slowly may read a prompt whose answer is thrown away. That request is then past refusing.
In a cut, the first tokens of an engine with a slow list are late, even if another could have woken.
