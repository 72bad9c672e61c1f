# One valid request, or clients that hung up, undid a held cut

**Found by** the check of 0.6.0 under stress.

**How it showed.** One request of 12 KB with `n` of 128 took a cut of 16 kW to under 0 for over 20 s, though its instance could add 2.3 kW. So did one long prompt a second whose client left after 0.1 s.

**Cause.** A gate reported each arrival whole and at once, and the planner takes arrivals for a rate. So it opened instances for 400,000 tokens that one instance would read over half a minute, and for prompts that nobody read.

**Fix.** A gate reports a request with many sequences in parts of a second's reading, as its instance gets to them. Of a request that ends early, it reports only what there was time to read, and the tokens that were made. Clipping outliers in the planner would have lost the mean of steady batches, and only the gate knows when a client leaves.

**Test.** `TestThePlannerIsToldOfNoMoreReadingThanAnInstanceCanDo`. On real processes with simulated accelerators, a cut of 12 kW stayed at 15 to 17 kW through both triggers, one prompt of 90,000 words, 128 long answers, and an abandoned `n` of 128.

**Cost.** None was measured. The offer still falls for a while after such a request, from 18 to 7 kW in that run.

**Clients that leave later.** A prompt that is still being read after 2 s is reported whole. The check of this fix showed that one client that keeps leaving after 2.3 s so took a cut of 16 kW to 7. Two fixes failed:

| Try | The cut, of about 12.5 kW asked | Why it was undone |
|---|---|---|
| No prompt is reported until there has been time to read it | 17.3 kW | The planner hears of real surges up to 7 s later, which `TestOnlyRequestsThatTheEngineTakesAreReportedAsArrivals` forbids. One request of `TestAnOverloadWithWorkersMakesNobodyLate` was also 0.03 s late, which was not traced |
| Only an instance that has seen such a client waits, for five minutes | 8.0, 10.8 and 14.0 kW | Each request can go to another instance |

Now a later report takes back the part that was never read (`report.Unread`), so the planner hears of real surges as soon as before. It corrects its rates, its sample of requests and its measure of bursts. A controller of 0.6.0 ignores that report.

These are metered cuts in kW, of 11.3 to 12.9 asked, on real processes with 48 simulated instances. Each figure is one run, in which one client sends prompts of 90,000 words, one after another.

| The client | Before | Rates corrected | Bursts corrected too |
|---|---|---|---|
| Leaves after 2.3 s | 6.1, 8.0 | 11.9, 12.0, 12.9 | 15.1, 15.6 |
| Leaves after 4 s | 7.5 | 8.4 | 11.2, 12.2 |
| Leaves after 6 s | | | 10.1 |
| Waits for each answer | 12.1 | | 10.9 |

So a client that leaves costs about what one that stays does, or less. Either keeps an instance reading all the time, which the planner takes for long prompts that come at random and may pile up. The offer of so small a site then falls from 18 kW to under 3, and a cut can be 15% short, which status says.

`TestThePlannerIsNotToldOfAWholePromptThatIsLeftAfterSeconds` (`admit`) and `TestAPromptThatIsTakenBackCountsForWhatWasRead` (`planner`) both fail without this fix.
