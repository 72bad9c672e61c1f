# X9303: a gate whose links were reset was said to have lost its texts

- **Found by** the record of clients' requests.
- **How it showed.** A gate's links were reset for 12 s. After 10 s, repeats were told that their text was lost, though a repeat should wait 30 s.
- **Cause.** A gate that refused connections for 10 s, and that the controllers did without, was taken for dead.
- **Fix.** That now needs a link that was closed in order since then, as the host of a gate that has ended does. Otherwise the repeat waits 30 s.
- **Test.** `TestARepeatWaitsForAGateWhoseLinksAreAllReset` failed without the fix.
- **Cost.** A dead gate's repeats get their error after 30 s, not 10, at a router that saw no such close. The router does not note whose link closed, so another gate's end in the same seconds still gives 10 s.

**Lost texts beside gates of 0.6.0.** One record had 11 in about 410 clients, and kept too little to trace them. Its load was played twice more, with four such gates. With kills, 4 of 420 clients lost a text: each key's gate had been killed within about 2 s of the answer's end, while that client's router or proxy was paused or had just woken. With SIGTERM alone, none of 420 did.
