# X5402: X4784 refuses every key at a router that has lately restarted (open)

- **Found by:** the last check of keys, on real processes.
- **How it shows:** On a site of 8 gates, 3 minutes old, a router restarted, a gate was retired and returned, and another lost its diary. That router refused 40 new keys of 40, as cdc7b381 did, and the other 2 to 6.
- **Cause, from reading:** A restarted router dates the listed joins from its own start, so it needs a census for every key. With [X4784](X4784-one-lost-diary-and-one-retirement.md) none is proof.
- **Tried:** Nothing, for lack of time.
- **Test:** `TestARouterThatHasLatelyRestartedRefusesNoMoreKeysThanTheOthers` is expected to fail. Its router restarts 130 s after the gates joined, and refuses 100 keys of 100, where another refuses 9. At 180 s it refuses 11, as it does with no restart. At 60 s every router refuses nearly all, with no restart.
