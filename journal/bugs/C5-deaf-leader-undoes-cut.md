# A new leader that heard nobody undid a cut, and said `holding`

**Found by** the random fault schedules (2000417, 2000443). All figures are from simulated accelerators.

**How it showed.** No report reached the controllers, and the leader changed. The cut fell from 50 kW to 10 in 3 s, while status said `holding`.

**Cause.** The new leader's plan had every instance out, so routers spread their work. Its forecasts were of an empty fleet too, and were kept for a second after reports came back. That returned flexible work to the large pool, and halved the cut again.

**Fix.** A leader that has heard no node sends no plan while a command is in force, unless the record has changed. Nodes keep to their schedule.
A pool that gains or loses a fifth of its instances is forecast anew at once. The virtual drill sent plans that a real controller withholds, and no longer does.

**Test.** `TestANewLeaderThatHearsNobodyLeavesACutAsItIs`.

**Cost.** Such a leader answers a command, or the repeat of one, with an unknown outcome for up to 1.1 s after a change, or until it hears a node. A change that does go out still undoes the cut until then.
