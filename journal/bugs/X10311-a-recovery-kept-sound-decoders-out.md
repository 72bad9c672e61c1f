# X10311: a recovery kept sound decoders out

- **Found by** the check of 11cd04f7, on vLLM 0.10.2.
- **How it showed.** After a `recover`, a decoder whose gate was upgraded from 0.6.0 stayed out until its engine restarted. On a site that never had a worker, a restarted gate stayed out while controllers were down, even if its engine was newer than the recovery. On simulated engines that took all 24.
- **Cause.** Each recovery added a departed worker with no name, which counted for every model and never returned. A gate with no mark or no plan cannot show that it had no fetch open then.
- **Fix.** That part of 11cd04f7 is taken back. A recovery is an ordinary step, as in a change of the number of controllers, while the leak needs four rare faults at once.
- **The same mistake elsewhere,** by reading. With no plan, an absent gate whose type came from a flag also kept such a site's engines out. It now counts only if the config or the roster shows that the pool has had workers.
- **Tests.** `TestARecoveryAddsNoDepartedWorker` (`feed`) and `TestAnEngineWhosePoolNeverHadAWorkerWaitsForNoAbsentGate` were seen to fail without it.
- **Cost.** A worker that a recovery has forgotten is again an open case of [LK1](LK1-aborted-fetch-writes-into-other-answers.md#still-open).
- **Left.** A gate that is upgraded before every router, against the upgrade's order, needs a controller to clear an engine that has a connector and has aborted a prompt.
