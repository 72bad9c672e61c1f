# X4796: an overload of a large pool begins with needless refusals (open)

All figures are from simulated accelerators.

- **Found by:** the reference runs: `admission/overload-azure` at a tenth of its size, seed 1.
- **How it showed:** From 9.9 s on, 412 of 188,232 requests got a 429 while an instance was under half its limits. 193 fewer were served in all, and none was late. Three seeds each at a fiftieth and a twenty-fifth pass.
- **Cause:** It came with `5177b32`, which [sums the instances' overdue answers](T6-longer-answers-taken-on-trust.md): its parent has none. The sum probably takes this traffic's long tail for answers that have turned longer. That was not traced.
- **Open:** No fix was tried. That change stays, since the bug that it narrows makes hundreds of accepted answers late, and a refusal comes before any work.
- **Test:** `TestAnOverloadOfALargePoolBeginsWithNoRefusalBesideRoom` is expected to fail.
