# X1004: under clumped traffic a small cut is too deep (open)

**Found by** `TestASmallCutIsNotTooDeepSoonAfterManyAgentsStart`, in CI. C6's fix caused it. All figures are from simulated accelerators.

**How it shows.** A minute after 100 agents start on a tenth of Larkspur, a cut of 18 kW is held at 47. It is firm, and status is honest.

**Cause.** To stop false offers under bursts from new keys, the forecast's noise is scaled up when prompts come in clumps. Agents' long prompts look as clumped, but wake far fewer instances.

**Tried.** Scaling only some terms of the noise, judged on seeds 1 to 8 of this case and seeds 101 to 130 of `bursty-keys` at a tenth:

| Scaled | Too deep, of 8 | Mean cut on seed 1, kW | False offers, of 30 |
|---|---|---|---|
| Nothing, in 0.4.0 | 0 | 38.5 | 6 |
| Nothing, just before C6's fix | 0 | 39.9 | 3, with only its change to admission |
| Only instances that empty and fill | 1 | 41.2 | 2 |
| Only prefill power | 3 | 44.3 | 1 |
| Both of those | 3 | 45.3 | 1 |
| **All of it, as shipped** | 5 | 47.4 | 0 |

Each trades one fault for the other. A false offer breaks a promise, and a deep cut only misses a target, so C6's fix stays. The next thing to try is a measure of clumping that counts requests, and not tokens.

**Test.** The same test still requires a firm cut and every promise. Its check of depth is expected to fail.
