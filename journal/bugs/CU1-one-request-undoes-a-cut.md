# One valid request, or clients that hung up, undid a held cut

**Found by** the check of 0.6.0 under stress.

**How it showed.** One request of 12 KB with `n` of 128 took a cut of 16 kW to under 0 for over 20 s, though its instance could add 2.3 kW. So did one long prompt a second whose client left after 0.1 s.

**Cause.** A gate reported each arrival whole and at once, and the planner takes arrivals for a rate. So it opened instances for 400,000 tokens that one instance would read over half a minute, and for prompts that nobody read.

**Fix.** A gate reports a request with many sequences in parts of a second's reading, as its instance gets to them. Of a request that ends early, it reports only what there was time to read, and the tokens that were made. Clipping outliers in the planner would have lost the mean of steady batches, and only the gate knows when a client leaves.

**Test.** `TestThePlannerIsToldOfNoMoreReadingThanAnInstanceCanDo`. On real processes with simulated accelerators, a cut of 12 kW stayed at 15 to 17 kW through both triggers, one prompt of 90,000 words, 128 long answers, and an abandoned `n` of 128.

**Cost.** None was measured. The offer still falls for a while after such a request, from 18 to 7 kW in that run.

**Left.** A single prompt that is still being read after 2 s is reported whole, so a client that leaves then is overcounted, by at most one context.
