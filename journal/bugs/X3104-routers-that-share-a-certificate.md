# X3104: routers that shared a certificate gave a key two answers

**Found by** the second check of the fencing of rosters.

**How it showed.** One of the two and the lone gate were cut off, and the gate was replaced. 48 of 48 keys had two answers.

**Cause.** Only one of two routers with one name is listed, so "every router has reminded" left out the other. [X3102](X3102-excuses-that-outlived-their-grounds.md) has the mistake that it shares.

**Fix.** While a twin is heard, and for 3 minutes more, reminders excuse no gate.

**Test.** `TestRemindersExcuseNoGateWhileARouterHasATwin`.

**Cost.** Beside twins, a gate that is replaced with no word stays in the census for longer.
