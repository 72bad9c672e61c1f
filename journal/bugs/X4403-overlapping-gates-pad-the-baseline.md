# X4403: with no meter, two gates of the same engines padded the baseline (open in part)

- **Found by:** the second check of the fixes to status and clocks.
- **How it showed:** Two gates were renamed, the new starting before the old stopped, and a cut of 7 kW was given while both ran. The baseline was 117 kW for a simulated 73. Once the old were retired the true cut was 0.2 kW, and status said `holding` at 14.
- **Cause:** Each gate reports its engines' whole load, the other's requests as foreign, and the planner added the two. When the old gates left, their share passed for a cut.
- **Fix:** A gate declares `Engines`: a digest of its host's boot, its network namespace's cookie and its engines' URLs. Of the gates that share one, the planner counts the power of the first that still reports, idle and work alike. The seeded drills declare none, so they cannot shift.
- **Test:** `TestTwoGatesOfTheSameEnginesPadNoBaseline`. Without the fix its baseline is 30% too high. On real processes the baseline is now 72 kW for 73; the cut of 7 kW runs at 12.4, and status gives 10.8 (11.4 and 10.7 in the control).
- **Cost:** One more optional field in the roster. Forecasts still see an instance for each gate while both run.
- **Still open:** gates in different network namespaces or on different hosts, gates of 0.4.0, and kernels before Linux 5.14, which have no cookie. `TestOverlappingGatesInTwoContainersPadNoBaseline` is expected to fail.
- **Rejected, from reading and not by a run:**
  - Counting once by `Hardware`. Pods on one host share it, so eight would count as one, and a ceiling could be broken while status said `holding`.
  - The namespace's inode in place of its cookie. A new pod can get that of one which has gone.
- **Not tried:** an identity that the engine or its accelerators give, which would cover the rest.
