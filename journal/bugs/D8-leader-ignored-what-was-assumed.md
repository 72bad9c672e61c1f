# The leader took a change whose assumptions no longer held

**Found by** a browser check.

**How it showed.** Two tabs postponed one cut, and both new cuts were scheduled. A confirmation that had stood open did something else than it said.

**Cause.** The rules accepted a `replaces` that had ended, and a change had no way to state what it relied on.

**Fix.** From entry format 5, a `replaces` that has ended is refused. A command or a release may carry the `situation` that was shown, and a time `before` which it must be recorded. The state machine checks both.

**Test.** `assumed_test.go` in `control/api`. `release_test.go` in `control/ledger` shows that older entries with such a `replaces` replay as they ran.

**Cost.** A program that always names its last command in `replaces` must leave that out once it has ended. The load generator and the drills did so, and were changed.
