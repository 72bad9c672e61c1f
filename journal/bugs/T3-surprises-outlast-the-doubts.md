# T3 (mostly fixed): short requests were late behind a prompt of 15 times its apparent size

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `ebbgate lab check scenarios/requests/unforeseen-prompts.yaml --alone --scale 0.09 --seeds 90` had late answers in 4 runs, by up to 0.43 s.

**Cause.** An instance keeps slack for only about three doubtful prompts in 30 s. The large one was its sender's fourth there, and an earlier one had already passed its bound.

**Fix.** Only doubts that came to nothing count toward the three (`core/admit/account.go`). One run of the 90 is left, 0.03 s late, and we did not trace it.
Doubting every prompt of a kind that is denser than any text left two.

**Test.** `TestPromptsOfFifteenTimesTheirApparentSizeMakeNobodyLate` (`lab/virtual`), which also marks that run.

**Cost.** While such prompts come, work is spread over more instances. Nobody is refused for it.

After later changes of timing, seed 250 is the only one of the first 300 with late answers: two, by up to 0.3 s. The test now plays it.
