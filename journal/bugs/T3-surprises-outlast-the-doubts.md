# T3: short requests were late behind a prompt of 15 times its apparent size

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `ebbgate lab check scenarios/requests/unforeseen-prompts.yaml --alone --scale 0.09 --seeds 90` had late answers in 4 runs, by up to 0.43 s.

**Cause.** An instance keeps slack for only about three doubtful prompts in 30 s. The large one was its sender's fourth there, and an earlier one had already passed its bound.

**Fix.** Only doubts that came to nothing count toward the three (`core/admit/account.go`). One run of the 90 is left, 0.03 s late, and we did not trace it.
Doubting every prompt of a kind that is denser than any text left two.

**Test.** `TestPromptsOfFifteenTimesTheirApparentSizeMakeNobodyLate` (`lab/virtual`).

**Cost.** While such prompts come, work is spread over more instances. Nobody is refused for it.

## The last runs in a hundred

After later changes of timing, 6 runs of 700 had one or two late answers.

**Fix.** An instance keeps slack for six doubtful prompts, in place of three, if their kind's mean is over twice its estimate (`core/admit/unforeseen.go`). No ordinary text is that dense, so other traffic is placed as before.

| Rule | Runs with a late answer, of 400 from seed 91000 | Changes the `production` drill |
|---|---|---|
| Three prompts | 4 | |
| Slack for 20,480 tokens, in place of 16,384 | 1 | Not run |
| Six, for every kind | 0 | Yes |
| Six, if the kind's bound is over twice its estimate | 0 | Yes, since a young kind's often is |
| **Six, if its mean is** | 0 | No |

None in 400 shows that the rate has fallen, but not that it is zero. The test is now an ordinary one, and its seeds 124 and 286 fail without the change.

**Cost.** None was found. With a cut called among such prompts, ten seeds have 147.7 firm kW before and after, and complete the same requests.
