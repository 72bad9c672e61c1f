# K4: a gate that reset one router's connections was taken for dead

**Found by** the record of clients.

**How it showed.** For 8 s a firewall reset one link. When the other client had finished, this one went on with a new run, and the two answers differed.

**Cause.** A refused dial or three resets counted as a lost run, and only a silent gate's answer was guarded.

**Fix.** A run is lost only if its gate says so. A sealed answer is never replaced for another client, whatever became of its gate.

**Tests.** The fault "reject one router" in `TestAKeyHasOneAnswer`.

**Cost.** A repeat of a killed gate's answer gets its error only when that gate is back, or has been down for 10 s. At first the controllers' word was enough, and 18 repeats in the record of clients were told that a gate behind a firewall had lost their answer (`TestAnAnswerIsNotCalledLostAsSoonAsItsGateRefusesEveryone`).
