# X4306: a later run at an heir hid the sealed one

**Found by** reading the fix to [X4306](X4306-moved-answer-lost-in-restart.md). It was shown in Go tests only, not on real processes.

**How it showed.** An heir has the sealed run and an unsealed one of the same or a later turn, and the registrars have missed the move. A repeat got `answer_failed`, though the text was kept.

**Cause.** A router that asked the heirs named only the key, and each replied with its latest run. The sealed run need not be that.

**Fix.** The claim names the run that it seeks (`Claim.Seeks`), and a gate that has it replies with that one. Only the place of a run is learned this way: which run may be served is still the seal's to say.

**Test.** `TestAnAnswerIsFoundAtAnHeirThatHasALaterRunOfItsKey` (`core/attempt`) and `TestAnHeirNamesTheRunThatIsSoughtThoughItHasALaterOne` (`serve/gate`).

**Cost.** One more optional field in link protocol 4.
