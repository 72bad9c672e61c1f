# X806: a long `allowed_token_ids` got a 413

**Found by** the check of the fixes to dialects and memory.

**How it showed.** 125,000 ids were refused, though the limit on lists says that token ids do not count.

**Cause.** The fix of S5 exempted only the fields of a prompt.

**Fix.** Any top-level list with `token_ids` in its name is exempt too, and `logit_bias` as a list of pairs. Exempting every list of numbers was rejected: as `messages`, one would still be read into records.

**Test.** `TestAnEnginesListsOfTokenIDsAreNoItems`.

**Cost.** None.
