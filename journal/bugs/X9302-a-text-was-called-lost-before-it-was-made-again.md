# X9302: a text was called lost just before it was made again

- **Found by** the record of clients' requests.
- **How it showed.** A key's first client hung up one token short, and the gate was then killed. The second was told that the text was lost. The first client's next try made it again 0.1 s later.
- **Cause.** A finished answer with no text was taken for final, though a later try of the only call that may have had its end can replace it.
- **Fix.** While the record names such a call, other clients wait until 10 s after the end, as they do for a lost run that is not finished.
- **Test.** `TestASecondClientWaitsForTheFirstToHaveALostAnswerMadeAgain` failed without the fix. `TestARepeatIsToldAtOnceOfALostTextThatNoClientCanHaveMadeAgain` has the other side.
- **Cost.** If the first client had its whole answer, the error comes up to 10 s later.
