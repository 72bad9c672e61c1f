# T1: routers passed over a gate that had restarted, and refused requests

**Found by** the check of the operator's tools.

**How it showed.** In a pool of two machines, restarted in turn as the runbook says, 19 to 23 of about 510 requests got a 503 beside an idle gate that was ready.

**Cause.** A router avoids a gate for 3 s once it has said that it is stopping, and until its next ping once it has refused a dial. It asked such a gate only if it had asked no other, so one reply from the next gate to stop was enough for a refusal.
A full pool gave a 429 in the same way.

**Fix.** Every search now ends with up to four of the avoided gates, first those that the plan has at work (`core/place/lastresort.go`). One that was silent may cost a whole wait, so only one is asked, and only if no other gate is up.

Our first version never asked a silent one, and left 3 of 579 requests failing: a ping that meets a gate as it exits counts as silence. Three runs of about 560 requests then had none.

A gate's `/readyz` still looks only at its engines. Waiting for a plan would keep gates unready while the controllers are down, though routers use them.

**Test.** `TestAGateThatHasRestartedIsAskedBeforeARefusal` (`core/attempt`).

**Cost.** In the 3 s after a gate fails, a refusal takes up to four more proposals. A 503 can take one more wait for a silent gate.
