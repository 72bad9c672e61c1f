# X4706: the runbook's rolling restart got callers' keys refused

**Found by** the record of clients' requests, read against the manual.

**How it showed.** The runbook said that restarting a tenth of the gates at once costs no request. But a key needs two of its three registrars, and such a batch holds two for up to 3% of keys.

**Cause.** The advice was from before [seals](../sealing-answers.md), when one registrar was enough.

**Fix.** The runbook restarts one gate at a time, or gates of one rack: a key's registrars are in three racks, if there are three.
These runs were on real processes with mock engines. Each gate was down for about a second, and the next batch began as soon as all were ready. No request without a key failed.

| Gates | Racks | Restarted together | Callers' keys refused | With join tokens |
|---|---|---|---|---|
| 20 | No labels | 2 | **4 of 663** | |
| 12 | No labels | 1 | 0 of 708 | 0 of 2,346 |
| 20 | 10 | A rack | 0 of 660 | 0 of 1,840 |
| 24, or 12 with tokens | 3 | A rack | 0 of 335 | 0 of 718 |
| 12 | 2 | A rack | **9 of 322** | |

The runbook also said nothing of reboots, which leave a gap in a registrar's memory. When three of 8 gates lost their data directories, one straight after another, 838 of 984 keys were refused. With 140 s between them, none of 10,864 was. No host was really rebooted.

**Tests.** Only the manual changed. It rests on `TestAKeysRegistrarsAreInAsManyRacksAsTheyCanBe` (`core/attempt`) and `TestEveryAnswerOutlivesARollingRestartOfEveryGate` (`serve/router`).

**Cost.** A large site with no `rack` labels takes far longer to restart, or accepts those refusals.
