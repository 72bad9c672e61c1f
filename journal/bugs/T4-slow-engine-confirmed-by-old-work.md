# T4: answers were late on an engine that slowed while it was idle

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `ebbgate lab check scenarios/admission/slow-engines.yaml --alone --scale 0.02 --seed 18` had one small request 0.17 s late.

**Cause.** An answer may leave a slow engine only if it began on trial, while the engine's speed was in doubt. A measurement made mostly of work from before an idle spell counted as confirming that speed,
so the second answer after the spell was not on trial, and stayed.

**Fix.** Only a measurement of recent work ends trials (`core/admit/observer.go`). It has no cost that we measured.

**Test.** `TestWorkFromBeforeAnIdleSpellEndsNoTrial` (`core/admit`).

**A second cause.** That was not the commonest cause. Seeds 101 to 160 had a late request in 3 runs before and in 4 after. Seeds 201 to 300 had 6 before, of up to 0.23 s, and kept them under both changes below.
We traced one. The answer left its slow engine with 0.19 s to spare, and every busy instance refused it, since 0.15 s is kept for delivery. An empty one took it, and had slowed too.

| Tried | Runs with a late request, of those 160 |
|---|---|
| A moved answer's last resort passes over an engine that is known to be too slow | 10 |
| An answer on trial leaves with 0.8 of its first token's time to spare, not 0.5 | 9 |

So an answer that is due within 0.5 s now keeps only 0.03 s for delivery (`core/admit/pace.go`). A busy instance, whose speed is known, then takes it.
Seeds 213 to 242 had four late requests, and now have none. `TestNobodyIsLateInASmallFleetThatSlows` (`lab/virtual`) plays three of them, and one more.

Late answers also show in a surge whose prompts vary in density by 20% or more: up to 4 in 13,000, by at most 0.15 s. We traced three. Each waited behind, or just before, a prompt of 1.2 to 1.8 times its estimate. Two were last resorts, for which a half-empty
instance takes prompts at their likely length. The same runs refuse a few prompts that prove to be 0.5 to 0.7 times their estimate, so a wider bound would trade one promise for the other.
`TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate` marks that.

**A third cause.** On seed 4 an answer began to lag between the last tick and its first token. It then left only once its later tokens had shown the same, with 0.01 s to spare.
The first token is now judged as it comes (`core/run/instance.go`). Seeds 1 to 60 have nobody late, and the test above plays seed 4.
