# T6 (open): the slowest answers can pass `latency_allowance`

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `ebbgate lab check scenarios/workloads/chats.yaml --scale 0.03 --seeds 3` gives the large pool's p99 time a token as 1.50, 1.51 and 1.33 times spreading's. The allowance is 1.5.
Long answers are [just over theirs](../spending-the-allowances.md) in one production run in ten. Every answer keeps its target.

**Cause.** The planner aims a few percent under each allowance, which is less than one run's noise. [A wider margin](../admissions-guesses.md#two-trials-that-look-worth-finishing) kept it on six seeds, and has yet to be run against the other drills.

**Test.** `TestShortChatsKeepTheAllowanceForTheSlowestAnswers` (`lab/virtual`).
