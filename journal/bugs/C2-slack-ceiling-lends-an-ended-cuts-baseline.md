# A slack ceiling lent an ended cut's baseline

**Found by** reading the code. All figures are from simulated accelerators.

**How it showed.** A ceiling far above the site began during a cut, and kept its baseline. Traffic fell. A cut just after the first one's release counted from 174.7 kW, where it had 168.2 with no ceiling.

**Cause.** The site counted as held back for 30 s after anything had held it, if a ceiling stood. That wait is meant for a ceiling that has bound.

**Fix.** Only a ceiling that binds begins the wait (`allocate.Hold`).

**Test.** `TestASlackCeilingLendsNoBaselineOfACutThatHasEnded`.

**Cost.** None.
