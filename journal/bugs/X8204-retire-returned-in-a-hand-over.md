# `retire` returned while a gate was still passing its answers on

**Found by** reading the tracker.

**How it showed.** In a test, a retired gate that kept finished answers was silent for 3 s, and no longer counted as retiring. An operator could then switch its machine off.

**Cause.** A gate counted only while it was live.

**Fix.** One that has been heard since its retirement counts until it has been silent for 30 s. One that was dead before is not waited for.

**Test.** `TestARetiredGateThatFallsSilentInItsHandOverIsAwaitedForAWhile` failed before the fix.

**Cost.** `retire` takes 30 s if the gate dies in its hand-over.
