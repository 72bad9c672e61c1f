# X4754: a gate can be excused by an earlier process's last word (partly fixed)

**Found by** reading, and then shown in a history. One try on real processes did not show it.

**How it shows.** A gate with a certificate file stops cleanly, and the leader keeps its last word. It starts again, and a router with a fresh plan reaches it. Both are cut off before the leader has its first report.
The gate is then replaced under its name on another host. The leader takes the old word for that address, and both sides answer keys.

**Cause.** The new process votes once a router shows that a leader has led since its start. That does not show that the leader has heard it.

**Fix.** A first report within 0.6 s of the last word was passed over, since the name was still held. It now voids that word. So the split must begin in the moment before any report gets through, directly or by a detour.

**Why the rest is open.** Plans do not say which processes the leader has heard. Neither of these was built:

- **List each process in the roster, and let it vote only then.** Each restart of a gate would need two revisions, and leave it with no vote for up to a second.
- **Take no last word if a router has since fallen silent.** A clean move of gates beside routers that get new directories would then be [X3100](X3100-keys-wait-for-a-vanished-router.md), which is far more common.

**Tests.** `TestAGatesLastWordIsVoidOnceAnotherProcessIsHeardAtItsAddress` (`control/feed`). `TestAGateIsNotExcusedByTheLastWordOfAnEarlierProcess` (`core/attempt`) is expected to fail.
